package writedebt_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/writedebt"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

var config = &ring.Config{Members: []ring.Member{{ID: identity.ID{1}}, {ID: identity.ID{2}}}}

type fixture struct {
	*virtual.Network
	*writedebt.Ledger
	sender   writedebt.Account
	sequence uint64
}

func newFixture(t *testing.T) *fixture {
	network := virtual.New(testseed.Get(t, 1))
	ledger := writedebt.NewLedger(network.AddHost("member", virtual.MakeAddress(1)))
	return &fixture{Network: network, Ledger: ledger, sender: writedebt.NewAccount(config, identity.ID{1}, netip.AddrPort{}, true)}
}

func (f *fixture) addRecords(recordCount int, role record.Role) {
	for range recordCount {
		f.sequence++
		f.AddRecords(f.sender, []*record.Record{{Role: role, Sequence: f.sequence, Value: make([]byte, 1000)}})
	}
}

// runSession adds recordCount records, of which the next partner lacks missingShare. It returns the sender's pressure.
func (f *fixture) runSession(recordCount int, missingShare float64) float64 {
	f.addRecords(recordCount, record.RoleRecord)
	f.RunFor(30 * time.Second)
	f.Settle(config.Prefix, f.Now(), func(message.EntrySummary) bool { return f.Random().Float64() < missingShare })
	return f.GetPressure(f.sender)
}

func TestOnlyASenderThatOmitsManyMembersPays(t *testing.T) {
	for _, recordCount := range []int{8, 24, 1000} {
		for missingShare, needsWork := range map[float64]bool{0: false, 0.02: false, 0.25: true, 0.7: true} {
			f, maxPressure := newFixture(t), 0.0
			for range 100 {
				maxPressure = max(maxPressure, f.runSession(recordCount, missingShare))
			}
			assert.Equal(t, needsWork, maxPressure > 0, "%d records for each session, missing share %v", recordCount, missingShare)
			assert.Zero(t, f.GetPressure(writedebt.NewAccount(config, identity.ID{2}, netip.AddrPort{}, true)))
		}
	}
}

func TestLyingPartnersRarelyPutABusySenderIntoDebt(t *testing.T) {
	const sessionCount, faultyShare = 2000, 6.0 / 64
	f, chargedCount := newFixture(t), 0
	for range sessionCount {
		missingShare := 0.0
		if f.Random().Float64() < faultyShare {
			missingShare = 1
		}
		if f.runSession(100, missingShare) > 0 {
			chargedCount++
		}
	}
	require.Less(t, chargedCount, sessionCount/50)
}

func TestCompleteWritesRepayADebtSoonerThanSilence(t *testing.T) {
	for recordCount, expectedSessionCount := range map[int]int{4: 12, 0: 384} {
		f, sessionCount := newFixture(t), 0
		for range 20 {
			f.runSession(100, 1)
		}
		for ; sessionCount < 1000 && f.GetPressure(f.sender) > 0; sessionCount++ {
			f.runSession(recordCount, 0)
		}
		assert.InEpsilon(t, expectedSessionCount, sessionCount, 0.1, "%d records for each session", recordCount)
	}
}

func TestPromisesAndWritesInFlightAreNotCharged(t *testing.T) {
	f := newFixture(t)
	f.addRecords(100, record.RolePromise)
	f.RunFor(time.Minute)
	f.addRecords(100, record.RoleRecord)
	f.Settle(config.Prefix, f.Now()+time.Second, func(entry message.EntrySummary) bool {
		require.Fail(t, "the entry was checked", "sequence %d", entry.Version.Sequence)
		return true
	})
}

func TestNewIdentityAtTheSameAddressKeepsItsDebt(t *testing.T) {
	first, second := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.1:2")
	require.Equal(t, writedebt.NewAccount(config, identity.ID{3}, first, true), writedebt.NewAccount(config, identity.ID{4}, second, true))
	require.NotEqual(t, writedebt.NewAccount(config, identity.ID{1}, first, true), writedebt.NewAccount(config, identity.ID{4}, first, true))
}
