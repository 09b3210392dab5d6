package transport

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
)

// loadReportLifetime covers one lost heartbeat.
const loadReportLifetime = 45 * time.Second

// loadReport is a utilization that a peer has sent.
type loadReport struct {
	percent    uint8
	receivedAt time.Duration
}

// getPercent returns zero once the report has expired.
func (r loadReport) getPercent(now time.Duration) uint8 {
	if !env.IsRecent(r.receivedAt, now, loadReportLifetime) {
		return 0
	}
	return r.percent
}

func (r *loadReport) setPercent(percent uint8, now time.Duration) {
	if percent != 0 {
		*r = loadReport{min(percent, 100), now}
	}
}

// storeLoadReport keeps the utilization in m, which is from peer, for Endpoint.GetLink.
func (peer *link) storeLoadReport(m message.Message, now time.Duration) {
	switch m := m.(type) {
	case *message.Heartbeat:
		peer.processorReport.setPercent(m.ProcessorPercent, now)
	case *message.RoundReply:
		peer.processorReport.setPercent(m.ProcessorPercent, now)
	case *message.Round:
		peer.referenceReport.setPercent(m.ReferencePercent, now)
	}
}
