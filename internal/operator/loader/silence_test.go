package loader_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

var discardRequest = loader.Request{Prefixes: wholeRing, MembersGone: true, DiscardRecords: true}

// cutUplink separates peers from the loader, the supervisor and all other peers.
func (o *operator) cutUplink(peers []*cluster.Peer) {
	isRemote := cluster.CollectAddresses(peers)
	o.DropPackets(func(from, to netip.AddrPort) bool { return isRemote[from] != isRemote[to] })
}

// blockLoader separates peers from the loader alone. A relay forwards at the arrival of a datagram, so the time identifies its copy.
func (o *operator) blockLoader(peers []*cluster.Peer) {
	isBlocked, address := cluster.CollectAddresses(peers), o.MakeAddress(o.hostIndex)
	type arrival struct {
		relay netip.AddrPort
		at    time.Duration
	}
	isFromLoader := map[arrival]bool{}
	o.DropPackets(func(from, to netip.AddrPort) bool {
		if from == address {
			isFromLoader[arrival{to, o.Now() + virtual.DefaultDelay}] = true
		}
		return (from == address || isFromLoader[arrival{from, o.Now()}]) && isBlocked[to] || to == address && isBlocked[from]
	})
}

func (o *operator) scheduleEndOfOutage() {
	o.SupervisorHost.After(3*o.Parameters.Timing.GetFenceWait(), o.EndPartition)
}

func TestOutageDuringARerunWithASavedDraftDiscardsNoRecord(t *testing.T) {
	o := startOperator(t, 24, 0, shortenHeartbeat)
	o.killReset(discardRequest, string(loader.StepLoad), 0)
	o.cutUplink(o.Peers)
	o.scheduleEndOfOutage()
	o.requireReset(discardRequest, loader.OutcomeComplete)
	o.RequireAllSaved()
}

func TestFirewallOfTheLoaderLosesNoRecord(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct {
		listBlocked func(*operator) []*cluster.Peer
		hint        string
	}{
		"all peers":    {func(o *operator) []*cluster.Peer { return o.Peers }, "the command reaches 0 sampled peers, expected 6"},
		"all members":  {func(o *operator) []*cluster.Peer { return o.listMembers(0) }, "the supervisor reaches 10 members"},
		"most members": {func(o *operator) []*cluster.Peer { return o.listMembers(0)[3:] }, "the supervisor reaches 7 members"},
	} {
		t.Run(name, func(t *testing.T) {
			o := startOperator(t, 60, 0, shortenHeartbeat)
			request := discardRequest
			request.Archive, request.AcceptRollback = o.exportNetwork(), name == "all members"
			o.WriteAll()
			blocked := test.listBlocked(o)
			o.runAtStep(loader.StepSign, func() { o.blockLoader(blocked) })
			err := o.runReset(request)
			require.ErrorIs(t, err, loader.ErrUnavailable)
			require.ErrorContains(t, err, test.hint)
			o.EndPartition()
			o.requireReset(request, loader.OutcomeComplete)
			o.RequireAllSaved()
		})
	}
}

// One member of the only group runs beside the supervisor and the command, and would be the whole new group.
func TestOutageOfAClosedNetworkDiscardsNoRecord(t *testing.T) {
	o := startOperator(t, groupSize, 0, shortenHeartbeat)
	o.cutUplink(o.Peers[1:])
	o.scheduleEndOfOutage()
	o.requireReset(discardRequest, loader.OutcomeComplete)
	o.RequireAllSaved()
}

func TestClosedNetworkDiscardsOnceAMajorityOfItsSizeRuns(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, groupSize, 0, shortenHeartbeat)
	cluster.CrashPeers(o.Peers[1:])
	o.AddPeers(groupSize/2 - 1)
	require.ErrorContains(t, o.runReset(discardRequest), "reaches 5 sampled peers, expected 6")
	o.AddPeers(1)
	o.requireReset(discardRequest, loader.OutcomeDiscarded)
	o.WriteAll()
}

// The uplink works whenever the supervisor samples, and fails again at the step.
func TestIntermittentUplinkDiscardsNoRecord(t *testing.T) {
	slowtest.Skip(t)
	for _, step := range []loader.Step{loader.StepSeal, loader.StepExport} {
		t.Run(string(step), func(t *testing.T) {
			o := startOperator(t, 24, 0, shortenHeartbeat)
			o.onEvent = func(event string) {
				switch event {
				case string(step):
					o.cutUplink(o.Peers)
				case string(loader.StepWait):
					o.EndPartition()
				}
			}
			o.SupervisorHost.After(5*time.Minute, func() {
				o.onEvent = nil
				o.EndPartition()
			})
			o.requireReset(discardRequest, loader.OutcomeComplete)
			o.RequireAllSaved()
		})
	}
}

// The survivors answer pings and the seal, but no large datagram of theirs reaches the loader.
func TestSurvivorsWhoseRecordsDoNotArriveBlockALoss(t *testing.T) {
	slowtest.Skip(t)
	const maxPayloadSize = 400
	for _, survivorCount := range []int{1, minPromises - 1} {
		t.Run(fmt.Sprint(survivorCount), func(t *testing.T) {
			o := startOperator(t, 40, 0, shortenHeartbeat)
			request, members := buildRestore(o.exportNetwork()), o.listMembers(0)
			o.StoreRecords(members, 10, 2*maxPayloadSize)
			o.WriteAll()
			cluster.CrashPeers(members[survivorCount:])
			isSurvivor := cluster.CollectAddresses(members[:survivorCount])
			o.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
				if !isSurvivor[sender.Address()] || len(packet.Payload) <= maxPayloadSize {
					o.Deliver(virtual.DefaultDelay, packet)
				}
			})
			require.ErrorContains(t, o.runReset(request), "have not supplied their records", "%+v", &o.results)
			o.EndPartition()
			o.requireReset(request, loader.OutcomeRollback)
			o.RequireAllSaved()
		})
	}
}

// Colluders may answer the supervisor and ignore the loader.
func TestFewMembersThatIgnoreTheLoaderBlockNoRollbackOnceTheyAreDeclaredFaulty(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	members := o.listMembers(0)
	cluster.CrashPeers(members[5:])
	o.blockLoader(members[:2])
	request := loader.Request{Prefixes: wholeRing, MembersGone: true, AcceptRollback: true}
	require.ErrorContains(t, o.runReset(request), "pass "+loader.MembersFaultyFlag)
	request.MembersFaulty = true
	o.requireReset(request, loader.OutcomeRollback)
	o.RequireAllSaved()
}

func TestGroupBehindAPartialPartitionIsNotDiscarded(t *testing.T) {
	slowtest.Skip(t)
	for _, kind := range []string{"one direction", "only the operator's site"} {
		t.Run(kind, func(t *testing.T) {
			o := startOperator(t, 2*groupSize, 0)
			isMember, isPeer := cluster.CollectAddresses(o.listMembers(0)), cluster.CollectAddresses(o.Peers)
			o.RunFor(time.Minute)
			o.DropPackets(func(from, to netip.AddrPort) bool {
				if kind == "one direction" {
					return isMember[to] && !isMember[from]
				}
				return isMember[from] && !isPeer[to] || isMember[to] && !isPeer[from]
			})
			o.startReset(discardRequest)
			o.RunUntil(10*time.Minute, func() bool { return o.isDone })
			o.EndPartition()
			o.WaitUntil(runTimeout, func() bool { return o.isDone })
			o.requireOutcomes(loader.OutcomeComplete)
			o.RequireAllSaved()
		})
	}
}

// Colluders at the fault limit look like honest members that only the loader cannot read.
func TestMembersThatWithholdTheirRecordsBlockARollbackUntilTheyAreDeclaredFaulty(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 40, 0, shortenHeartbeat)
	members := o.listMembers(0)
	cluster.CrashPeers(members[5:])
	request := loader.Request{Prefixes: wholeRing, MembersGone: true, AcceptRollback: true, MembersFaulty: true}
	o.runAtStep(loader.StepSign, func() { o.blockLoader(members[:minPromises]) })
	err := o.runReset(request)
	require.ErrorContains(t, err, "reaches 4 members", "more members than the fault limit")
	require.NotContains(t, err.Error(), loader.MembersFaultyFlag)

	members[0].Host.Kill()
	request.MembersFaulty = false
	require.ErrorContains(t, o.runReset(request), "pass "+loader.MembersFaultyFlag)
	request.MembersFaulty = true
	o.requireReset(request, loader.OutcomeRollback)
	o.EndPartition()
	o.RequireAllSaved()
}

func TestMembersWithFullDisksDoNotCountAsGone(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 3*groupSize, 0, shortenHeartbeat)
	request, members := buildRestore(o.exportNetwork()), o.listMembers(0)
	o.WriteAll()
	for _, member := range members {
		member.Disk.Capacity = 1
	}
	require.Error(t, o.Put("refused"))
	require.ErrorContains(t, o.runReset(request), "check their disks")
	for _, member := range members {
		member.Disk.Capacity = 0
	}
	o.requireReset(request, loader.OutcomeComplete)
	o.RequireAllSaved()
}

// No datagram crosses the partition, so the operator's side sees exactly what it would after the loss of the members.
func TestKnownBugCompletePartitionPassesForALoss(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 2*groupSize, 0, shortenHeartbeat)
	o.cutUplink(o.listMembers(0))
	err := o.runReset(discardRequest)
	knownbug.ExpectFailure(t, "was discarded", func(t require.TestingT) {
		require.Error(t, err, "a running group was discarded")
	}, func() { o.requireOutcomes(loader.OutcomeDiscarded) })
}
