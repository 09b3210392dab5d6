package collection

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
)

const (
	// A client sends a FailureNotice about one range to noticeReceiverCount members, at most once in noticeInterval.
	noticeReceiverCount = 3
	noticeInterval      = 5 * time.Second
	// maxLinkAge limits the receivers to members for which the client already has a NAT mapping.
	maxLinkAge = 3 * time.Second
)

// reportMissingMembers tells some members that too few others answer for a quorum. They would otherwise notice that
// only when heartbeats are missing.
func (c *Call) reportMissingMembers() {
	e, transport, config := c.collector.env, c.collector.transport, c.target.Config()
	missing, voted := c.target.listUnanswered(), c.target.Voted()
	// A write also lacks votes during each handoff.
	if c.policy.isBroadcast || missing.Count() <= config.FaultLimit() || voted.Count() <= config.FaultLimit() {
		return
	}
	if !env.TryStartInterval(e, &c.collector.openRange(c.target.Route).noticeSentAt, noticeInterval) {
		return
	}
	notice, sentCount := &message.FailureNotice{Tag: message.NewTag(config.Hash()), Overdue: missing}, 0
	for offset := range config.Size() {
		slot := (int(c.nonce[0]) + offset) % config.Size()
		if sentCount < noticeReceiverCount && voted.Has(slot) && env.IsRecent(transport.GetLink(config.Members[slot].ID).LastReceived, e.Now(), maxLinkAge) {
			transport.Send(config.Contact(slot), notice)
			sentCount++
		}
	}
}
