package node_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/inbox"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// recorder is a network that keeps every datagram, and the type of every request.
type recorder struct {
	*testNetwork
	packets      []virtual.Packet
	requestTypes map[string]bool
	stores       map[*testPeer]*store.Store
	// firewalled holds the addresses of the peers that detect their reachability, and whether they are behind a firewall.
	firewalled         map[netip.AddrPort]bool
	isSupervisorCutOff bool
}

func (r *recorder) recordType(m message.Message) {
	r.requestTypes[reflect.TypeOf(m).Elem().Name()] = true
}

// recordingTransport records the types that a peer receives and replies with.
type recordingTransport struct {
	rpc.Transport
	recorder *recorder
}

func (t recordingTransport) SetHandler(handler func(*rpc.Request)) {
	t.Transport.SetHandler(func(request *rpc.Request) {
		t.recorder.recordType(request.Message)
		// Some types are both replies and requests.
		sendReply := request.Reply
		request.Reply = func(m message.Message) {
			t.recorder.recordType(m)
			sendReply(m)
		}
		handler(request)
	})
}

// restartPeer replaces the process of peer with a recorded one.
func (r *recorder) restartPeer(peer *testPeer) {
	cluster.CrashPeers([]*testPeer{peer})
	peer.Host = r.AddHost(peer.Host.Name(), peer.Host.Address())
	peer.Disk.SetEnv(peer.Host)
	peerStore, err := store.Open(peer.Disk)
	require.NoError(r.T, err)
	r.stores[peer] = peerStore
	peer.Key = node.LoadKey(peerStore, peer.Host.Random())
	options := node.Options{Env: peer.Host, Network: r.Parameters, Key: peer.Key, Store: peerStore, OnNetworkUpdate: func() {}}
	options.WrapTransport = func(t rpc.Transport) rpc.Transport { return recordingTransport{r.InjectFaults(t, peer), r} }
	if _, isDetected := r.firewalled[peer.Host.Address()]; !isDetected {
		options.PublicAddress = peer.Host.Address()
	}
	peer.Node, err = node.New(options)
	require.NoError(r.T, err)
	peer.Host.SetReceiver(peer.Receive)
}

// startRecording also delivers a duplicate of each datagram, up to a minute later.
func startRecording(n *testNetwork) *recorder {
	r := &recorder{testNetwork: n, requestTypes: map[string]bool{}, stores: map[*testPeer]*store.Store{}, firewalled: map[netip.AddrPort]bool{}}
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		r.recordType(m)
		return false
	}
	contacted := map[[2]netip.AddrPort]bool{}
	n.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		contacted[[2]netip.AddrPort{packet.From, packet.To}] = true
		if r.firewalled[packet.To] && !contacted[[2]netip.AddrPort{packet.To, packet.From}] || r.isSupervisorCutOff && packet.To == n.SupervisorHost.Address() {
			return
		}
		r.packets = append(r.packets, packet)
		n.Deliver(virtual.DefaultDelay, packet)
		n.Deliver(time.Minute>>n.Random().IntN(12), packet)
	})
	for _, peer := range n.Peers {
		r.restartPeer(peer)
	}
	n.WaitUntilHealthy(time.Minute)
	return r
}

// listRequestTypes returns the message types for which a source file that matches pattern has a handler.
func listRequestTypes(t *testing.T, pattern string) (names []string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	handlerPattern := regexp.MustCompile(`(?m)(?:^func (?:\(.*\) )?[a-z]|rpc\.Handle\().*\*rpc\.Request, \w+ \*message\.(\w+)\) \{`)
	for _, path := range paths {
		if isTest, _ := filepath.Match("*_test.go", filepath.Base(path)); !isTest {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			for _, match := range handlerPattern.FindAllSubmatch(source, -1) {
				names = append(names, string(match[1]))
			}
		}
	}
	require.NotEmpty(t, names)
	return names
}

// exerciseLookups watches a key, and reads it from enough new clients to make it hot.
func (r *recorder) exerciseLookups() {
	name, watchedValue := cluster.BuildName(0), ""
	defer r.Peers[0].Client.Watch(cluster.DeriveKey(name), func(result lookup.GetResult) {
		if result.Record != nil {
			watchedValue = string(result.Record.Value)
		}
	})()
	r.ServeFor(time.Second)
	for index := range 600 {
		routes := r.Client.Router.Routes()
		host := r.AddHost("reader", r.MakeAddress(20000+index))
		reader, err := node.New(node.Options{
			Env: host, Network: r.Parameters, Key: identity.GenerateKey(host.Random()), Routes: routes[min(index%4, len(routes)):],
			WrapTransport: func(t rpc.Transport) rpc.Transport { return r.InjectFaults(t, nil) },
		})
		require.NoError(r.T, err)
		host.SetReceiver(reader.Receive)
		reader.Client.Get(cluster.DeriveKey(name), lookup.GetOptions{Timeout: 10 * time.Second}, func(result lookup.GetResult) {
			require.NoError(r.T, result.Err)
			require.Equal(r.T, r.Saved[name], string(result.Record.Value))
			host.Kill()
		})
		r.RunFor(time.Millisecond)
	}
	r.RunFor(10 * time.Second)
	require.Equal(r.T, r.Saved[name], watchedValue)
}

// exerciseWatchChecks watches so many keys that their leases outlast the interval of the checks.
func (r *recorder) exerciseWatchChecks() {
	for index := range 100 {
		defer r.Peers[0].Client.Watch(cluster.DeriveKey(cluster.BuildName(index)), func(result lookup.GetResult) { require.NoError(r.T, result.Err) })()
	}
	r.RunFor(time.Minute)
}

// exerciseBurst has a peer read all keys at once.
func (r *recorder) exerciseBurst() {
	for index := range cluster.RecordCount {
		r.Peers[0].Client.Get(cluster.DeriveKey(cluster.BuildName(index)), lookup.GetOptions{}, func(result lookup.GetResult) { require.NoError(r.T, result.Err) })
	}
	r.RunFor(lookup.DefaultTimeout)
}

// exerciseInbox lists an entry that the reader has to fetch.
func (r *recorder) exerciseInbox() {
	peer, owner := r.Peers[0], cluster.OwnerKey
	inboxes := &inbox.Client{Env: peer.Host, Lookup: peer.Client, NetworkID: r.Parameters.ID}
	inboxes.Create(owner, "inbox", record.InboxLimits{StrangerCapacity: 1}, lookup.WriteOptions{}, func(err error) { require.NoError(r.T, err) })
	r.RunFor(lookup.DefaultTimeout)
	inboxes.Append(inbox.Append{Owner: owner.ID(), Name: "inbox", Sender: owner}, func(_ record.ItemID, err error) { require.NoError(r.T, err) })
	r.RunFor(lookup.DefaultTimeout)
	inboxes.List(owner.ID(), "inbox", 0, func(entries []inbox.Entry, _ error) { require.Len(r.T, entries, 1) })
	r.RunFor(lookup.DefaultTimeout)
}

// exerciseDirectory sends the requests that only the clients of a large ring need.
func (r *recorder) exerciseDirectory() {
	member := ring.Contact{ID: r.Peers[1].Key.ID(), Address: r.Peers[1].Host.Address()}
	for _, m := range []message.Message{new(message.PageRequest), &message.ReferralRequest{Targets: make([]keyspace.Prefix, 1)}} {
		r.Peers[0].Transport.Call(member, m, rpc.CallOptions{Timeout: time.Second}, func(_ message.Message, err error) { require.NoError(r.T, err) })
	}
	r.RunFor(2 * time.Second)
}

// exerciseDivergentHandoff gives each member other unsaved records just before a handoff, enough to be pruned.
func (r *recorder) exerciseDivergentHandoff() {
	config, recordSent := r.WaitUntilHealthy(time.Minute)[0], r.IsWithheld
	r.IsWithheld = func(peer *testPeer, m message.Message) bool {
		if update, _ := m.(*message.Update); update != nil && len(update.Statements) == 1 && update.Statements[0].Kind == ring.ClaimPrevote {
			for index := range 1200 {
				unsaved, err := record.Sign(record.Record{Name: fmt.Sprint(peer.Index, "/", index), Sequence: 1}, r.Parameters.ID, cluster.OwnerKey)
				require.NoError(r.T, err)
				_, err = r.stores[peer].Put(unsaved)
				require.NoError(r.T, err)
			}
		}
		if cluster.FindStatement(m, ring.ClaimReady) != nil {
			// A slower takeover would have announced its progress.
			peer.Transport.Send(config.Contact(0), &message.TakeoverProgress{Tag: m.(*message.Update).Tag})
		}
		return recordSent(peer, m)
	}
	r.WaitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Epoch > config.Epoch })
	r.IsWithheld = recordSent
}

// exerciseMembership has peers join behind firewalls, a group recover, and a member leave and return.
func (r *recorder) exerciseMembership() {
	for index := range 4 {
		r.firewalled[r.MakeAddress(2+len(r.Peers))] = index > 0
		r.AddPeers(1)
		r.restartPeer(r.Peers[len(r.Peers)-1])
	}
	r.RunFor(5 * time.Minute)
	stalled := r.WaitUntilHealthy(time.Minute)[1]
	// Only a restored supervisor asks for this. The recovery outdates the proof.
	proofOffer := &message.ProofOffer{Proof: r.Supervisor.Proofs()[1]}
	r.recordType(proofOffer)
	r.ListMembers(stalled)[0].Transport.Send(r.Parameters.Supervisor, proofOffer)
	// Members send this only if their probes happen to be overdue together.
	for slot := range stalled.Members {
		notice := &message.FailureNotice{Tag: message.NewTag(stalled.Hash()), Overdue: stalled.AllSlots()}
		r.ListMembers(stalled)[stalled.Size()-1].Transport.Send(stalled.Contact(slot), notice)
	}
	cluster.CrashPeers(r.ListMembers(stalled)[:stalled.FaultLimit()+1])
	for range 200 {
		r.Supervisor.Recover(stalled.Prefix, 0, func(ring.Ref, error) {})
		r.RunFor(250 * time.Millisecond)
	}
	returning := r.ListMembers(r.WaitUntilHealthy(3 * time.Minute)[0])[0]
	// Only a group with few reachable members sends this.
	returning.Transport.Send(r.Peers[len(r.Peers)-4].Status().Contact, &message.RouteOffer{Ref: stalled.Ref})
	// Only the victims of a faulty leader send these.
	returning.Transport.Send(r.Peers[len(r.Peers)-4].Status().Contact, &message.Accusation{Ref: stalled.Ref, Leaders: 1})
	returning.Transport.Send(r.Peers[len(r.Peers)-4].Status().Contact, new(message.Disclosure))
	// Only a member with a slow disk sends this.
	returning.Transport.Send(r.Peers[len(r.Peers)-4].Status().Contact, &message.SlowDisk{DelayMillis: 2000})
	// Only a restored supervisor sends this, and only to the last range.
	offer := &message.OrdererOffer{Tag: message.NewTag(stalled.Hash()), Store: ring.StoreID{1}}
	r.Supervisor.Transport.Send(returning.Status().Contact, offer)
	returning.Leave()
	r.RunFor(virtual.DefaultDelay / 2)
	r.restartPeer(returning)
	r.RunFor(5 * time.Minute)
	r.ServeFor(time.Second)
}

// describeState returns what no replay may change.
func (r *recorder) describeState() (lines []string) {
	for _, config := range r.WaitUntilHealthy(time.Minute) {
		lines = append(lines, config.String())
	}
	for _, peer := range r.Peers {
		status := peer.Status()
		lines = append(lines, fmt.Sprint(peer.Index, status.Contact.Address, status.Registered, status.Counters))
	}
	return append(lines, fmt.Sprint("leases: ", r.Supervisor.Status().LeaseCount))
}

func TestDelayedDuplicatesOfEveryRequestChangeNothing(t *testing.T) {
	slowtest.Skip(t)
	r := startRecording(startNetwork(t, 40, 10, 2, func(timing *ring.Timing) {
		timing.ListInterval, timing.ResizeDelay = 4*time.Minute, 24*time.Hour
	}))
	r.exerciseLookups()
	r.exerciseBurst()
	r.exerciseInbox()
	r.exerciseDirectory()
	r.exerciseWatchChecks()
	r.exerciseDivergentHandoff()
	r.exerciseMembership()
	// TestReplayedRequestsOfALoaderChangeNothing in package reset and the next test have these.
	otherTypes := []string{"ResetRequest", "Seal", "Load", "Open", "SupervisorStatusRequest", "SampleRequest"}
	// The pattern leaves out testnet, whose colluders have handlers too.
	r.replayRequests(slices.DeleteFunc(listRequestTypes(t, "../../[^t]*/*/*.go"), func(name string) bool { return slices.Contains(otherTypes, name) }))
}

// Four supervisors shard the registry, so each list takes their polls and their parts of a sample.
func TestDelayedDuplicatesAmongSupervisorsChangeNothing(t *testing.T) {
	slowtest.Skip(t)
	shortenLists := func(timing *ring.Timing) { timing.ListInterval = 4 * time.Minute }
	r := startRecording(&testNetwork{cluster.Start(t, cluster.Options{
		PeerCount: 40, GroupSize: 10, SupervisorCount: 4, AdjustTiming: []func(*ring.Timing){cluster.DisableResizes, shortenLists},
	})})
	firstEpoch := r.WaitUntilHealthy(time.Minute)[0].Epoch
	r.WaitUntilHealthy(20*time.Minute, func(configs []*ring.Config) bool { return configs[0].Epoch > firstEpoch+1 })
	r.replayRequests(nil)
}

// replayRequests delivers every recorded datagram again. They must include a request of each of expectedTypes.
func (r *recorder) replayRequests(expectedTypes []string) {
	t := r.T
	for _, name := range expectedTypes {
		assert.True(t, r.requestTypes[name], "no %s was sent: extend an exercise method of this test so that one is", name)
	}

	r.Parameters.Timing.ListInterval = 24 * time.Hour
	r.RunFor(r.Parameters.Timing.Lease)
	expected := r.describeState()
	for index, packet := range r.packets {
		r.Deliver(time.Duration(index)*200*time.Microsecond, packet)
	}
	for range 30 + len(r.packets)/5000 {
		r.RunFor(time.Second)
		require.Equal(t, expected, r.describeState())
	}
	r.ServeFor(time.Second)
}
