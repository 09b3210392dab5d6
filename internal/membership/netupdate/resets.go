package netupdate

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
)

const (
	resetsStateName    = "network/resets"
	stateFormatVersion = 1
	maxClaimants       = 256
)

// fetchRate limits the requests that one source causes by claims of a higher reset count.
var fetchRate = ratelimit.Rate{Interval: 250 * time.Millisecond, Burst: ring.MaxGroupSize / 2}

// GetResetCount implements transport.ResetCounter.
func (s *Service) GetResetCount() int { return len(s.network.Resets.GetResets()) }

// NoteResetCount implements transport.ResetCounter. It asks a sender that is ahead for its list, once per heartbeat.
func (s *Service) NoteResetCount(sender ring.Contact, count int) {
	if count <= s.GetResetCount() {
		return
	}
	now := s.env.Now()
	queriedAt, _ := s.claimants.Peek(sender.ID)
	source := cmp.Or(s.GetLink(sender.ID).Address, sender.Address)
	if !env.IsRecent(queriedAt, now, s.network.Timing.Heartbeat) && s.fetches.Take(now, source, source.IsValid(), fetchRate) {
		s.claimants.Add(sender.ID, max(now, 1))
		// Anybody can claim a reset, so the delay of the reply must not count as load.
		s.sendRevision(sender, rpc.CallOptions{IsNamedByRequester: true, TestsMTU: true}, func() {})
	}
}

// CheckAtStart asks up to three supervisors, a bootstrap peer and a few of candidates for a newer list. Members that restart
// together vote only after the grace period of their catch-up, which leaves time for the answers.
func (s *Service) CheckAtStart(candidates []ring.Contact) {
	for offset := range s.network.GetShardSize() {
		s.compareRevisions(s.network.GetSupervisor(s.bootstrapCursor+offset), func() {})
	}
	for _, contact := range candidates[:min(len(candidates), checkSize)] {
		s.compareRevisions(contact, func() {})
	}
	s.CheckNextBootstrapPeer()
}

// LoadResets gives network the list of resets in s, unless its own includes that one. The store prevails in a
// conflict, because the process has acted on its list. It must run before any configuration is restored.
func LoadResets(s *store.Store, network *ring.Network, logger *slog.Logger) error {
	stored := new(ring.ResetList)
	if err := s.DecodeState(resetsStateName, stateFormatVersion, stored); err != nil {
		return err
	}
	switch {
	case !network.Resets.Includes(stored):
		if !stored.Includes(network.Resets) {
			logConflict(logger, stored, network.Resets)
		}
		network.Resets = stored
	case !stored.Includes(network.Resets):
		s.EncodeState(resetsStateName, stateFormatVersion, network.Resets)
	}
	return nil
}

// applyResets reports whether list, which may be nil, has replaced that of the network.
func (s *Service) applyResets(list *ring.ResetList) bool {
	isChanged, err := s.network.ApplyResets(list)
	if errors.Is(err, ring.ErrResetConflict) && !s.conflict.Includes(list) {
		s.conflict = list
		logConflict(s.env.Logger(), s.network.Resets, list)
	}
	if !isChanged {
		return false
	}
	s.env.Logger().Info("reset received", "number", list.GetLastNumber())
	if s.options.Store != nil {
		s.options.Store.EncodeState(resetsStateName, stateFormatVersion, list)
		s.options.Store.Sync(func() {})
	}
	return true
}

// GetConflict returns a signed list of resets that conflicts with that of the network, or nil.
func (s *Service) GetConflict() *ring.ResetList {
	if s.network.Resets.Includes(s.conflict) {
		return nil
	}
	return s.conflict
}

func logConflict(logger *slog.Logger, held, other *ring.ResetList) {
	_, ranges := held.Merge(other)
	logger.Warn(`two lists of resets conflict: the operator must run "pollen ring reset" for their ranges`,
		"held_reset", held.GetLastNumber(), "other_reset", other.GetLastNumber(), "ranges", ranges)
}
