package faultinjection

import "pollen.example/pollen/internal/format/message"

// holdHandoff has a member resign without learning of its replacement, and delays the end of each handoff.
// Writes then get ordinary and joint acknowledgements at once, after the checkpoint.
func (r *run) holdHandoff() bool {
	return r.withHonest(func(m *machine) {
		resigning, withheld := m.peer.Node, stepPrecommit|stepReady|stepRetire|stepConfiguration|stepTransfer
		resigning.SetClientOnly(true)
		m.peer.Host.After(maxFaultLength, func() { resigning.SetClientOnly(false) })
		m.downUntil = r.network.Now() + maxFaultLength
		r.addFilterFor(maxFaultLength, &filter{matches: withheld.matches, receivers: endpointSet(0).With(m.index)})
		r.addFilterFor(maxFaultLength, &filter{matches: stepReady.matches, receivers: allEndpoints, delay: heartbeat})
	})
}

// loseCheckpoints leaves random peers only the late takeover, from the members that are ready.
func (r *run) loseCheckpoints() bool {
	isCheckpoint := func(m message.Message) bool {
		_, matches := m.(*message.Checkpoint)
		return matches
	}
	return r.addFilterFor(maxFaultLength, &filter{matches: isCheckpoint, receivers: endpointSet(r.random.Uint64())})
}
