package node

import (
	"cmp"

	"pollen.example/pollen/internal/network/transport"
)

// SetUploadLimit changes Options.UploadLimit.
func (n *Node) SetUploadLimit(bytesPerSecond int) {
	n.uploadLimit = cmp.Or(max(bytesPerSecond, 0), transport.DefaultUploadLimit)
	n.Transport.SetUploadLimit(n.uploadLimit)
	if n.setAggregationLimit != nil {
		n.setAggregationLimit(n.uploadLimit)
	}
}

// SetClientOnly changes Options.ClientOnly of a node with a store.
func (n *Node) SetClientOnly(isClientOnly bool) {
	n.isClientOnly = isClientOnly
	n.Groups.SetWithdrawing(isClientOnly)
	n.enrollment.SetPaused(isClientOnly)
	if n.monitor == nil && (!isClientOnly || len(n.Groups.Statuses()) > 0) {
		n.monitor = n.startMonitor()
	}
}
