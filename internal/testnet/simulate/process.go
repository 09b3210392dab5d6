package simulate

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/supervise"
	"pollen.example/pollen/internal/testnet/agent"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/testnet/world"
)

// machine is what outlives a process: its disk.
type machine struct {
	disk *store.MemoryDisk
	// hasOldDisk is set from a restore until the next start, and isDiskFull for the next run.
	hasOldDisk, isDiskFull bool
	// process is nil while the machine is stopped.
	process *process
}

// process is one run of a peer, a client or the supervisor.
type process struct {
	site        link.Site
	uploadLimit int
	lane        *lane
	host        *virtual.Host
	link        *link.Link
	streams     *streams
	// peer and agent are nil in the supervisor.
	peer  *Peer
	agent *agent.Agent
}

func (b *Backend) getMachine(id world.ProcessID) *machine {
	for int(id) >= len(b.machines) {
		b.machines = append(b.machines, &machine{})
	}
	return b.machines[id]
}

// withProcess calls apply unless the process id is stopped.
func (b *Backend) withProcess(id world.ProcessID, apply func(*process)) {
	if p := b.getMachine(id).process; p != nil {
		apply(p)
	}
}

// Start implements world.Backend.
func (b *Backend) Start(spec world.ProcessSpec) {
	m, site := b.getMachine(spec.ID), spec.Profile.Site
	p := &process{
		site: site, uploadLimit: spec.UploadLimit, lane: b.getLane(site),
		host: b.getLane(site).AddHost(fmt.Sprintf("process-%d", spec.ID), site.Address(0)),
		link: link.New(b.topology, spec.Profile, b.driver.Random().Uint64()),
	}
	p.streams = &streams{backend: b, process: p}
	p.host.SetClockOffset(spec.ClockOffset)
	p.link.SetConditions(spec.Conditions)
	m.process, b.bySite[site] = p, p
	if spec.Kind != world.KindClient {
		m.prepareDisk(p.host)
	}
	start := b.startPeer
	if spec.Kind == world.KindSupervisor {
		start = b.startSupervisor
	}
	if err := start(m, spec); err != nil {
		b.Kill(spec.ID)
		b.After(0, func() { b.listener.OnFailure(spec.ID, err) })
		return
	}
	b.applyPreloading(p)
	b.applyAttackPlan(p)
}

func (b *Backend) startPeer(m *machine, spec world.ProcessSpec) (err error) {
	p := m.process
	wrapTransport := func(transport rpc.Transport) rpc.Transport {
		return &sharingTransport{Transport: transport, shared: b.shared, process: p}
	}
	p.peer, err = StartPeer(PeerOptions{
		Node: node.Options{
			Network: b.setup.Network, Streams: p.streams, Routes: agent.DecodeRoutes(spec.Routes),
			IsLocalAddress: spec.Profile.NAT.IsLocalAddress, WrapTransport: wrapTransport,
		},
		Host: p.host, Disk: m.disk, IsColluder: spec.Profile.Role == link.Colluder, Monitor: b.monitor,
	})
	if err != nil {
		return err
	}
	p.agent = agent.New(p.peer.Node, b.setup)
	if m.hasOldDisk {
		m.hasOldDisk = false
		b.monitor.MarkOldDisk(p.peer.ID())
	}
	return nil
}

func (b *Backend) startSupervisor(m *machine, spec world.ProcessSpec) error {
	opened, err := openStore(m.process.host, m.disk)
	if err != nil {
		return err
	}
	if spec.AllowGenesis {
		supervise.AllowGenesis(opened)
	}
	supervisor, err := supervise.New(supervise.Options{
		Env: m.process.host, Streams: m.process.streams, Network: b.setup.Network, Key: identity.NewKey(b.setup.SupervisorSeed), Store: opened,
	})
	if err == nil {
		b.supervisor = supervisor
		m.process.host.SetReceiver(supervisor.Receive)
	}
	return err
}

func (b *Backend) applyPreloading(p *process) {
	p.link.SetBypass(b.isPreloading)
	limit := p.uploadLimit
	if b.isPreloading {
		limit = max(limit, world.PreloadUploadLimit)
	}
	if p.peer != nil {
		p.peer.Node.Transport.SetUploadLimit(limit)
	}
}

func (b *Backend) applyAttackPlan(p *process) {
	if p.peer != nil && p.peer.Colluder != nil {
		p.peer.Colluder.SetPlan(b.attackPlan)
	}
}

// Kill implements world.Backend.
func (b *Backend) Kill(id world.ProcessID) {
	m := b.getMachine(id)
	p := m.process
	if p == nil {
		return
	}
	if p.peer != nil {
		p.peer.Crash()
	} else {
		p.host.Kill()
	}
	m.process = nil
	delete(b.bySite, p.site)
}

// Stop implements world.Backend. The process sends what its upload limit allows at once.
func (b *Backend) Stop(id world.ProcessID) {
	b.withProcess(id, func(p *process) {
		if p.peer != nil {
			p.peer.Node.Leave()
		}
	})
	b.Kill(id)
}

// Pause implements world.Backend. Datagrams are lost meanwhile, as on a suspended machine.
func (b *Backend) Pause(id world.ProcessID, clockStops bool) {
	b.withProcess(id, func(p *process) {
		delete(b.bySite, p.site)
		if p.host.Pause(); clockStops {
			p.host.Suspend()
		}
	})
}

// Resume implements world.Backend.
func (b *Backend) Resume(id world.ProcessID) {
	b.withProcess(id, func(p *process) {
		b.bySite[p.site] = p
		p.host.Resume()
	})
}

// SetConditions implements world.Backend.
func (b *Backend) SetConditions(id world.ProcessID, conditions link.Conditions) {
	b.withProcess(id, func(p *process) { p.link.SetConditions(conditions) })
}

// SetClockOffset implements world.Backend.
func (b *Backend) SetClockOffset(id world.ProcessID, offset time.Duration) {
	b.withProcess(id, func(p *process) { p.host.SetClockOffset(offset) })
}
