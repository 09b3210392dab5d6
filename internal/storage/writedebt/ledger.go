// Package writedebt makes the sender of incomplete writes pay for the copies that members must make for it.
//
// A record that a sender gives to only a third of a group cannot be told from a saved one, so the members complete it
// at their own cost. A member therefore remembers who sent its new records, and checks them against the random partner of
// its next anti-entropy session. A sender whose records are missing too often runs into debt, and its further writes need
// proof of work. A sender that reaches the whole group pays nothing, at any rate of writes.
//
// Debt only decides whether a write is stored. No record, promise or fence that a member holds depends on it.
package writedebt

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

// Debts and sizes are in bytes.
const (
	// sessionWeight limits what one partner decides, because it may lag or lie.
	sessionWeight = 4 << 10
	// minDebtorDebt is more than a few failed writes or one lagging partner cause.
	minDebtorDebt = sessionWeight + 1
	// freeDebt needs no work, and maxDebt the most.
	freeDebt = 3 * sessionWeight
	maxDebt  = 2 * freeDebt
	// Records that a partner holds cancel one in creditDivisor of their size, up to that share of sessionWeight. So it takes
	// a fifth of the members, omitted or lying, to put a sender into debt.
	creditDivisor = 4
	// minCredit lets a debt expire within hours. Each byte of it is worth up to 60 to a sender of unique records.
	minCredit = 32
	// One in lossDivisor of a sender's bytes may be missing, because the network loses some.
	lossDivisor = 16
	// headerSize is about the size of a record without its value.
	headerSize = 128
)

const (
	// deliveryTimeout is the time in which a write reaches all running members.
	deliveryTimeout = 5 * time.Second
	// maxMissCount limits the sessions that one record is charged for.
	maxMissCount = 2
	// maxSampleCount limits the records that await a session, and maxAccountCount the senders in debt.
	maxSampleCount  = 256
	maxAccountCount = 256
)

// Account names a sender in one range. Identities are free, so all senders but members count by their address.
type Account struct {
	prefix keyspace.Prefix
	member identity.ID
	source netip.Prefix
	// isForwarded separates what a member forwards from what it pushes in anti-entropy, which other members lack by nature.
	isForwarded bool
}

// NewAccount returns the account of sender in config. Other peers than members share one if address is zero, as behind a relay.
func NewAccount(config *ring.Config, sender identity.ID, address netip.AddrPort, isForwarded bool) Account {
	if config.FindSlot(sender) >= 0 {
		return Account{prefix: config.Prefix, member: sender, isForwarded: isForwarded}
	}
	return Account{prefix: config.Prefix, source: ratelimit.GetSource(address)}
}

// Ledger holds the debts that one peer has observed. A nil Ledger observes none.
type Ledger struct {
	env     env.Env
	samples []sample
	debts   []debt
}

type sample struct {
	account         Account
	entry           message.EntrySummary
	size, missCount int
	storedAt        time.Duration
}

type debt struct {
	account Account
	size    int
	// heldSize and missingSize are the results of the session that is being settled.
	heldSize, missingSize int
}

// NewLedger returns a Ledger without debts.
func NewLedger(e env.Env) *Ledger { return &Ledger{env: e} }

// AddRecords remembers the records that a write of account has added. An honest writer sends promises to little more than a quorum.
func (l *Ledger) AddRecords(account Account, records []*record.Record) {
	for _, r := range records {
		if l == nil || r.Role != record.RoleRecord {
			continue
		}
		added := sample{account: account, entry: message.EntrySummary{Key: r.Key(), Version: r.Version()}, size: headerSize + len(r.Value), storedAt: l.env.Now()}
		if len(l.samples) < maxSampleCount {
			l.samples = append(l.samples, added)
		} else {
			l.samples[l.env.Random().IntN(maxSampleCount)] = added
		}
	}
}

// Settle charges the senders of prefix for a session that started at startedAt. lacks reports whether its partner lacks an entry.
func (l *Ledger) Settle(prefix keyspace.Prefix, startedAt time.Duration, lacks func(message.EntrySummary) bool) {
	kept := l.samples[:0]
	for _, s := range l.samples {
		switch {
		case s.account.prefix != prefix || s.storedAt > startedAt-deliveryTimeout:
			kept = append(kept, s)
		case lacks(s.entry):
			l.openDebt(s.account).missingSize += s.size
			// The fewer members hold a record, the more sessions miss it, and the more copies it needs.
			s.missCount++
			if s.missCount < maxMissCount {
				kept = append(kept, s)
			}
		default:
			l.openDebt(s.account).heldSize += s.size
		}
	}
	l.samples = kept
	for index := range l.debts {
		if l.debts[index].account.prefix == prefix {
			l.debts[index].settle()
		}
	}
	l.debts = slices.DeleteFunc(l.debts, func(d debt) bool { return d.size == 0 })
	slices.SortStableFunc(l.debts, func(a, b debt) int { return b.size - a.size })
	l.debts = l.debts[:min(len(l.debts), maxAccountCount)]
}

func (d *debt) settle() {
	charge := min(max(d.missingSize-(d.heldSize+d.missingSize)/lossDivisor, 0), sessionWeight)
	credit := max(min(d.heldSize, sessionWeight-charge)/creditDivisor, minCredit)
	*d = debt{account: d.account, size: min(max(d.size+charge-credit, 0), maxDebt)}
}

func (l *Ledger) findDebt(account Account) int {
	return slices.IndexFunc(l.debts, func(d debt) bool { return d.account == account })
}

func (l *Ledger) openDebt(account Account) *debt {
	index := l.findDebt(account)
	if index < 0 {
		index, l.debts = len(l.debts), append(l.debts, debt{account: account})
	}
	return &l.debts[index]
}

// IsDebtor reports whether account has missed more members than failed writes explain. It may still write for free.
func (l *Ledger) IsDebtor(account Account) bool { return l.getDebt(account) >= minDebtorDebt }

// HasDebtor reports whether a sender in prefix is a debtor. Members then neither send nor
// accept the pushes of anti-entropy, which would spread any record that a single member has accepted from that sender.
func (l *Ledger) HasDebtor(prefix keyspace.Prefix) bool {
	return l != nil && slices.ContainsFunc(l.debts, func(d debt) bool { return d.account.prefix == prefix && d.size >= minDebtorDebt })
}

// GetPressure returns zero while account may write for free, and one at the highest debt.
func (l *Ledger) GetPressure(account Account) float64 {
	return float64(max(l.getDebt(account)-freeDebt, 0)) / (maxDebt - freeDebt)
}

func (l *Ledger) getDebt(account Account) int {
	if l == nil || l.findDebt(account) < 0 {
		return 0
	}
	return l.debts[l.findDebt(account)].size
}
