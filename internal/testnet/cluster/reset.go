package cluster

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/testnet/virtual"
)

// RootKey signs the resets of a network whose Options name it.
var RootKey = identity.NewKey(identity.Seed{5})

// Loader takes the steps of one reset of one range one by one, so that a test can act between them.
type Loader struct {
	*Cluster
	Driver *reset.Driver
	Host   *virtual.Host
	Node   *node.Node
	// Resets end with the loader's own.
	Resets *ring.ResetList
	Prefix keyspace.Prefix
	// Starts are the supervisor's routes at the time of signing, and what Publish has added.
	Starts  []*ring.Proof
	Sources reset.Sources
	Records []*record.Record
	// First is the result of StartGroup.
	First *ring.Proof
}

// SignReset returns the loader of a reset that follows those in previous. No other process knows it yet.
func (c *Cluster) SignReset(previous *ring.ResetList, prefix keyspace.Prefix, era uint16) *Loader {
	return c.SignResetAt(c.WallTime(), previous, prefix, era)
}

// SignResetAt is SignReset with a clock that shows now.
func (c *Cluster) SignResetAt(now time.Time, previous *ring.ResetList, prefix keyspace.Prefix, era uint16) *Loader {
	c.loaderCount++
	host := c.AddHost("loader", c.MakeAddress(20000+c.loaderCount))
	key, network := identity.GenerateKey(host.Random()), c.loadParameters()
	resets, err := previous.Append(network.ID, RootKey, key.ID(), []ring.ResetRange{{Prefix: prefix, Era: era}}, now)
	require.NoError(c.T, err)
	network.Resets = resets
	l := &Loader{Cluster: c, Host: host, Resets: resets, Prefix: prefix, Starts: c.Supervisor.Proofs()}
	l.Node = c.StartNode(host, node.Options{Key: key, Network: network})
	l.Driver = reset.NewDriver(host, l.Node.Transport, network, key)
	return l
}

// Reset replaces the group of prefix by one with the records of its sealed members, whatever their number.
func (c *Cluster) Reset(previous *ring.ResetList, prefix keyspace.Prefix, era uint16) *Loader {
	c.T.Helper()
	l := c.SignReset(previous, prefix, era)
	l.Publish()
	l.Seal()
	l.Finish()
	return l
}

// Finish takes the steps after Seal.
func (l *Loader) Finish() {
	l.T.Helper()
	l.StartGroup()
	l.Load()
	l.Commit()
	l.Open()
}

// runStep runs start and the network, until start has called finish.
func (l *Loader) runStep(start func(finish func())) {
	l.T.Helper()
	isDone := false
	start(func() { isDone = true })
	require.True(l.T, l.RunUntil(5*time.Minute, func() bool { return isDone }))
}

// TryPublish makes one attempt to give the reset to the supervisor.
func (l *Loader) TryPublish() (err error) {
	l.runStep(func(finish func()) {
		l.Driver.Publish(l.Prefix, true, func(sealed []*ring.Proof, result error) {
			l.Starts, err = append(l.Starts, sealed...), result
			finish()
		})
	})
	return err
}

// Publish gives the reset to the supervisor.
func (l *Loader) Publish() {
	l.T.Helper()
	require.NoError(l.T, l.TryPublish())
}

// Seal sets Sources, and takes Records from the stores of their sealed members. It returns their lowest number in a
// group.
func (l *Loader) Seal() (sealedCount int) {
	l.runStep(func(finish func()) {
		l.Driver.Seal(l.Prefix, l.Starts, func(sources reset.Sources) {
			l.Sources = sources
			finish()
		})
	})
	for _, source := range l.Sources.Groups {
		for _, peer := range l.Peers {
			if slot := source.Config.FindSlot(peer.Key.ID()); slot >= 0 && source.Sealed.Has(slot) {
				l.ExportRecords(peer)
			}
		}
	}
	return countSealed(l.Sources)
}

// ExportRecords adds the records of peer to Records.
func (l *Loader) ExportRecords(peer *Peer) {
	for entry := range peer.Groups.Store().Entries(l.Prefix) {
		isEntry := func(r *record.Record) bool { return r.Key() == entry.Key && r.Version() == entry.Version }
		if !slices.ContainsFunc(l.Records, isEntry) {
			r, err := peer.Groups.Store().Get(entry.Key)
			require.NoError(l.T, err)
			l.Records = append(l.Records, r)
		}
	}
}

func countSealed(sources reset.Sources) int {
	if !sources.IsComplete {
		return 0
	}
	count := ring.MaxGroupSize
	for _, source := range sources.Groups {
		count = min(count, source.Sealed.Count())
	}
	return count
}

// TrySample makes one attempt to obtain a draft.
func (l *Loader) TrySample() (draft *ring.Config, err error) {
	l.runStep(func(finish func()) {
		l.Driver.SampleGroup(l.Prefix, func(config *ring.Config, result error) {
			draft, err = config, result
			finish()
		})
	})
	return draft, err
}

// TryStart makes one attempt to start the group of draft, and sets First if that succeeds.
func (l *Loader) TryStart(draft *ring.Config) (err error) {
	l.runStep(func(finish func()) {
		l.Driver.StartGroup(draft, func(proof *ring.Proof, result error) {
			err = result
			if err == nil {
				l.First = proof
			}
			finish()
		})
	})
	return err
}

// StartGroup starts the new group, as soon as the supervisor can sample one.
func (l *Loader) StartGroup() {
	l.T.Helper()
	draft, err := l.TrySample()
	for deadline := l.Now() + 2*l.Parameters.Timing.Lease; err != nil && l.Now() < deadline; {
		l.RunFor(l.Parameters.Timing.Heartbeat / 2)
		draft, err = l.TrySample()
	}
	require.NoError(l.T, err)
	require.NoError(l.T, l.TryStart(draft))
}

// FindRoute returns the newest configuration of the new group that the loader can find.
func (l *Loader) FindRoute() *ring.Config {
	l.Node.Router.Add(l.First)
	l.runStep(func(finish func()) {
		l.Node.Router.Resolve(l.Prefix.FirstKey(), true, func(*ring.Proof, error) { finish() })
	})
	return l.Node.Router.Find(l.Prefix.FirstKey()).Config()
}

// TryLoad makes one attempt to save records, and reports whether it has succeeded.
func (l *Loader) TryLoad(records []*record.Record) (isSaved bool) {
	config := l.FindRoute()
	l.runStep(func(finish func()) {
		l.Driver.Load(config, records, func(stored ring.Slots) {
			isSaved = stored.Count() >= config.Quorum()
			finish()
		})
	})
	return isSaved
}

// Load saves Records in the new group.
func (l *Loader) Load() {
	l.T.Helper()
	for batch := range slices.Chunk(l.Records, message.MaxBatchRecords) {
		l.WaitUntil(5*time.Minute, func() bool { return l.TryLoad(batch) })
	}
}

// Commit returns the lowest number of members of a source that have stored First.
func (l *Loader) Commit() (committedCount int) {
	l.runStep(func(finish func()) {
		l.Driver.Commit(l.Sources, []*ring.Proof{l.First}, func(sources reset.Sources) {
			committedCount = countSealed(sources)
			finish()
		})
	})
	return committedCount
}

// Open runs until the new group has a route that is not loading.
func (l *Loader) Open() {
	l.T.Helper()
	l.WaitUntil(5*time.Minute, func() bool {
		config := l.FindRoute()
		l.Driver.Open(config)
		return !config.IsLoading()
	})
}
