package cluster

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/virtual"
)

// firstExtraSupervisorIndex selects the address of the second supervisor.
const firstExtraSupervisorIndex = 30000

// Supervisor is a supervisor after the first, and the process that last ran as it.
type Supervisor struct {
	*coordinator.Supervisor
	Contact ring.Contact
	Key     *identity.Key
	Host    *virtual.Host
	// Disk may be set to nil while the process is down, which erases it.
	Disk *store.MemoryDisk
}

// NewSupervisor adds a supervisor to ExtraSupervisors. It has not started, and Parameters do not list it.
func (c *Cluster) NewSupervisor() *Supervisor {
	index := len(c.ExtraSupervisors)
	key := identity.NewKey(identity.Seed{1, byte(1 + index)})
	s := &Supervisor{Key: key, Contact: ring.Contact{ID: key.ID(), Address: c.MakeAddress(firstExtraSupervisorIndex + index)}}
	c.ExtraSupervisors = append(c.ExtraSupervisors, s)
	return s
}

// StartSupervisor ends the process of s, if it has one, and starts another.
func (c *Cluster) StartSupervisor(s *Supervisor) {
	if s.Host != nil {
		s.Host.Kill()
	}
	s.Host = c.AddHost(fmt.Sprint("supervisor", 1+slices.Index(c.ExtraSupervisors, s)), s.Contact.Address)
	if s.Disk == nil {
		s.Disk = store.NewMemoryDisk(s.Host)
	}
	s.Disk.Crash()
	s.Disk.SetEnv(s.Host)
	s.Supervisor = c.startCoordinator(s.Host, s.Key, c.OpenStore(s.Disk))
}

func (c *Cluster) startSupervisor(supervisorStore *store.Store) {
	c.Supervisor = c.startCoordinator(c.SupervisorHost, c.SupervisorKey, supervisorStore)
}

func (c *Cluster) startCoordinator(host *virtual.Host, key *identity.Key, supervisorStore *store.Store) *coordinator.Supervisor {
	started, err := coordinator.New(coordinator.Options{
		Env: host, Network: c.loadParameters(), Key: key, Store: supervisorStore, OnNetworkUpdate: c.getUpdateCallback(),
	})
	require.NoError(c.T, err)
	host.SetReceiver(started.Receive)
	return started
}

// RestartSupervisor starts a new supervisor process on the disk that the previous one has left.
func (c *Cluster) RestartSupervisor() {
	c.SupervisorHost.Kill()
	c.SupervisorDisk.Crash()
	c.SupervisorHost = c.AddHost("supervisor", c.Parameters.Supervisor.Address)
	c.SupervisorDisk.SetEnv(c.SupervisorHost)
	c.startSupervisor(c.OpenStore(c.SupervisorDisk))
}

// RestartSupervisorWithKey sets SupervisorKey and restarts the supervisor.
func (c *Cluster) RestartSupervisorWithKey(key *identity.Key) {
	c.SupervisorKey = key
	c.RestartSupervisor()
}

// RestoreSupervisor restarts the supervisor on a new disk that holds snapshot.
func (c *Cluster) RestoreSupervisor(snapshot store.Snapshot) {
	c.SupervisorDisk = store.NewMemoryDisk(c.SupervisorHost)
	c.SupervisorDisk.Restore(snapshot)
	c.RestartSupervisor()
}
