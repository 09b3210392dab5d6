package routing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// pagedRing has 128 groups, and so two pages. Its 96 peers hold several slots each, and no supervisor runs.
type pagedRing struct {
	*static.Cluster
	peers  []*static.Peer
	proofs []*ring.Proof
}

// startPagedRing gives each peer the routes of its own groups only.
func startPagedRing(t *testing.T) *pagedRing {
	r := &pagedRing{Cluster: static.New(t), proofs: make([]*ring.Proof, 128)}
	r.Parameters.GenesisDepth = 7
	for range 96 {
		r.addPeer()
	}
	for index := range r.proofs {
		r.replaceGroup(index, r.peers[index/64*48:][:48])
	}
	for _, index := range []int{0, 1, 48, 49} {
		r.Parameters.Bootstrap = append(r.Parameters.Bootstrap, ring.Contact{Address: r.peers[index].Address()})
	}
	for _, p := range r.peers {
		p.Router.AddBootstrapPeers(r.Parameters.Bootstrap)
	}
	r.RunFor(10 * time.Minute)
	return r
}

func (r *pagedRing) addPeer() *static.Peer {
	var p *static.Peer
	p = r.AddClient(routing.Options{IsPeer: true, OwnPrefixes: func() (own []keyspace.Prefix) {
		for _, proof := range r.proofs {
			if proof.Config().FindSlot(p.Endpoint.Self()) >= 0 {
				own = append(own, proof.Config().Prefix)
			}
		}
		return own
	}})
	r.peers = append(r.peers, p)
	return p
}

// replaceGroup gives the group with index six random members of candidates. Its former members learn that.
func (r *pagedRing) replaceGroup(index int, candidates []*static.Peer) {
	var members []*static.Peer
	for _, position := range r.Random().Perm(len(candidates))[:6] {
		members = append(members, candidates[position])
	}
	previous, epoch := r.proofs[index], uint64(0)
	if previous != nil {
		epoch = previous.Config().Epoch + 1
	}
	r.proofs[index] = r.Certify(keyspace.Prefix{}.Extend(uint64(index), 7).String(), epoch, members)
	for _, p := range r.peers {
		if slices.Contains(members, p) || previous != nil && previous.Config().FindSlot(p.Endpoint.Self()) >= 0 {
			p.Router.Add(r.proofs[index])
		}
	}
}

// countUsableRows returns the number of groups for which the first three entries of p are members.
func (r *pagedRing) countUsableRows(p *static.Peer) (rowCount int) {
	for _, proof := range r.proofs {
		entries := p.Router.ListEntries(proof.Config().Prefix.FirstKey())
		isUnknownPeer := func(entry routing.Entry) bool { return proof.Config().FindSlot(entry.ID) < 0 }
		if len(entries) >= 3 && !slices.ContainsFunc(entries[:3], isUnknownPeer) {
			rowCount++
		}
	}
	return rowCount
}

func TestDirectoryFollowsAllGroupsWithoutSupervisor(t *testing.T) {
	slowtest.Skip(t)
	r := startPagedRing(t)
	holders, newcomer := slices.Clone(r.peers), r.addPeer()
	r.RunFor(time.Minute)
	require.Equal(t, 128, r.countUsableRows(newcomer))
	require.Less(t, len(newcomer.Router.Routes()), 8)

	for index := range r.proofs {
		r.replaceGroup(index, holders[index/64*48:][:48])
	}
	require.Less(t, r.countUsableRows(newcomer), 8)
	r.RunFor(time.Hour)
	require.GreaterOrEqual(t, r.countUsableRows(newcomer), 125)
}

func TestColludingSourcesSpoilFewRows(t *testing.T) {
	slowtest.Skip(t)
	r := startPagedRing(t)
	for index := 5; index < len(r.peers); index += 6 {
		p := r.peers[index]
		p.Intercept = func(request *rpc.Request) bool {
			m, isPageRequest := request.Message.(*message.PageRequest)
			if reply := request.Reply; isPageRequest {
				request.Reply = func(honest message.Message) {
					reply(adversary.FalsifyPage(m, honest.(*message.PageReply), request.Address.Addr(), 1))
				}
			}
			return false
		}
	}
	var newcomers []*static.Peer
	for range 20 {
		newcomers = append(newcomers, r.addPeer())
	}
	r.RunFor(3 * time.Minute)
	usableCount := 0
	for _, p := range newcomers {
		usableCount += r.countUsableRows(p)
	}
	// One source for each page would leave five sixths.
	require.Greater(t, usableCount, 20*128*95/100)
}

func TestBurstOfNewClientSharesItsReferrals(t *testing.T) {
	slowtest.Skip(t)
	r := startPagedRing(t)
	client, foundCount := r.AddReader(), 0
	r.peers[0].Kill()
	for _, proof := range r.proofs {
		var cancel env.Cancel
		cancel = client.Router.AwaitEntries(proof.Config().Prefix.FirstKey(), nil, func(entries []routing.Entry) {
			require.GreaterOrEqual(t, proof.Config().FindSlot(entries[0].ID), 0)
			foundCount++
			cancel()
		})
	}
	r.RunFor(time.Second)
	require.Equal(t, 128, foundCount)
	require.LessOrEqual(t, int(client.Endpoint.Stats().Sent["referral_request"].Messages), 2*128/message.MaxReferralTargets)
	require.Empty(t, client.Router.Routes())
}

func TestSlowAndLossyNetworkCausesNoMoreRequestsThanACalmOne(t *testing.T) {
	slowtest.Skip(t)
	r := startPagedRing(t)
	// The groups have no voters, so the peers only search, as a lookup does whose route yields no votes.
	measureRate := func(options routing.SearchOptions) float64 {
		countDatagrams := func() (count uint64) {
			for _, name := range []string{"discovery", "referral_request", "route_request", "route_list_request", "page_request"} {
				for _, p := range r.peers {
					count += p.Endpoint.Stats().Sent[name].Datagrams
				}
			}
			return count
		}
		var before uint64
		for step := range 60 {
			if step == 30 {
				before = countDatagrams()
			}
			for _, p := range r.peers {
				key := r.proofs[r.Random().IntN(len(r.proofs))].Config().Prefix.FirstKey()
				p.After(10*time.Second, p.Router.Await(key, options, func(*routing.Route) {}))
				p.After(10*time.Second, p.Router.AwaitEntries(key, nil, func([]routing.Entry) {}))
			}
			r.RunFor(7 * time.Second)
		}
		return float64(countDatagrams()-before) / float64(len(r.peers)*30*7)
	}
	baseline := measureRate(routing.SearchOptions{ConfirmationCount: 1})
	r.LossShare = 0.3
	for _, p := range r.peers {
		p.Delay += time.Second
	}
	slow := measureRate(routing.SearchOptions{Width: routing.MaxWidth, IsSuspect: true})
	t.Logf("requests per peer-second: %.2f calm, %.2f slow", baseline, slow)
	require.LessOrEqual(t, slow, baseline)

	r.LossShare = 0
	for _, p := range r.peers {
		p.Delay -= time.Second
	}
	r.RunFor(20 * time.Second)
	expected := r.proofs[0].Config()
	r.replaceGroup(0, r.peers[:48])
	found, err := resolve(r.Cluster, r.peers[95], expected.Prefix.FirstKey(), true)
	require.NoError(t, err)
	require.Equal(t, expected.Epoch+1, found.Config().Epoch)
}

func TestEntriesComeFromTheSupervisorIfNoPeerRefers(t *testing.T) {
	c := static.New(t)
	proof := c.Certify("*", 1, c.AddMembers(4))
	supervisor := c.AddReader(proof)
	c.Parameters.PreviousSupervisorKeys = append(c.Parameters.PreviousSupervisorKeys, c.Supervisor.ID())
	c.Parameters.Supervisor = ring.Contact{ID: supervisor.Endpoint.Self(), Address: supervisor.Address()}
	entries := static.Await(c, func(onDone func([]routing.Entry)) { c.AddReader().Router.AwaitEntries(keyspace.Key{}, nil, onDone) })
	require.Len(t, entries, 4)
}

func TestReferralsReplaceAFalseRowWithoutBootstrapPeers(t *testing.T) {
	slowtest.Skip(t)
	r := startPagedRing(t)
	newcomer := r.addPeer()
	r.RunFor(time.Minute)
	r.replaceGroup(9, r.peers[4:48])
	r.RunFor(10 * time.Minute)
	static.KillPeers([]*static.Peer{r.peers[0], r.peers[1], r.peers[48], r.peers[49]})
	expected, startedAt := r.proofs[9].Config(), r.Now()
	entries := static.Await(r.Cluster, func(onDone func([]routing.Entry)) {
		newcomer.Router.AwaitReferrals(expected.Prefix.FirstKey(), nil, func(entries []routing.Entry) {
			if expected.FindSlot(entries[0].ID) >= 0 {
				onDone(entries)
			}
		})
	})
	require.NotEmpty(t, entries)
	require.Less(t, r.Now()-startedAt, 300*time.Millisecond)
}
