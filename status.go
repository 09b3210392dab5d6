package pollen

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"net/netip"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/transport"
)

// Status is a snapshot of a client or peer.
type Status struct {
	// Role is "client" or "peer".
	Role      string `json:"role"`
	NetworkID string `json:"network_id"`
	// ID identifies this node to other peers. It is unrelated to any Owner.
	ID string `json:"id"`
	// Reachability is "public" (declared or confirmed), "relayed" (behind NAT, or untested) or "unknown" (without a relay).
	Reachability string `json:"reachability"`
	// Address is what the peer publishes. Unless Reachability is "public", it is untested or missing.
	Address netip.AddrPort `json:"address,omitzero"`
	// Registered reports whether the peer holds a lease, without which it gets no new slots.
	Registered bool `json:"registered"`
	// RegistrationError says why a peer is not registered.
	RegistrationError string `json:"registration_error,omitzero"`
	// RouteCount is the number of cached group configurations.
	RouteCount int     `json:"route_count"`
	Slots      []Slot  `json:"slots"`
	Storage    Storage `json:"storage"`
	Upload     Upload  `json:"upload"`
	// Lookups counts the reads of Get, GetBatch and GetBlob since the start, by outcome: "ok",
	// "not_found", "deleted", "revoked", "expired", "unavailable", or "cancelled" by the caller.
	Lookups map[string]Histogram `json:"lookups"`
	// HandoffCount counts the reconfigurations since the start, RecoveryCount included.
	HandoffCount  uint64 `json:"handoff_count"`
	RecoveryCount uint64 `json:"recovery_count"`
}

// Slot is a peer's membership in one configuration of a group.
type Slot struct {
	// Prefix is the range of the group, such as "01*".
	Prefix string `json:"prefix"`
	// Reset is the number of the latest reset in the history of the group, or 0.
	Reset      uint32 `json:"reset"`
	Generation uint32 `json:"generation"`
	Epoch      uint64 `json:"epoch"`
	// State is "catching_up", "ready", "active", "frozen", "retired" or "promised".
	State string `json:"state"`
	// Size is the number of members, and SuspectCount the number that do not answer.
	Size         int `json:"size"`
	SuspectCount int `json:"suspect_count"`
	// Stalled reports that the group cannot form a quorum.
	Stalled bool `json:"stalled"`
}

// Storage describes the records that a peer holds.
type Storage struct {
	RecordCount uint64 `json:"record_count"`
	ByteCount   uint64 `json:"byte_count"`
	// Error is set while writes to the disk fail.
	Error string `json:"error,omitzero"`
}

// Upload counts the traffic sent since the start, at the IP layer.
type Upload struct {
	// Limit is in bytes per second.
	Limit          int               `json:"limit"`
	ByteCount      uint64            `json:"byte_count"`
	DatagramCount  uint64            `json:"datagram_count"`
	BytesByMessage map[string]uint64 `json:"bytes_by_message"`
}

// Status returns the local state without using the network. Its only error is ErrClosed.
func (c *Client) Status() (status Status, err error) {
	d, err := c.getDaemon(), ErrClosed
	d.Do(func(n *node.Node) {
		status, err = describeNode(n), nil
		if storeErr := d.StoreError(); storeErr != nil {
			status.Storage.Error = storeErr.Error()
		}
	})
	status.NetworkID = hex.EncodeToString(d.Network().ID[:])
	status.Lookups = describeLookups(d.GetLookupStats().CopyHistograms())
	return status, err
}

// Ping returns nil if a quorum answers a lookup of a random key. That shows that the network is
// reachable, but not that every range is available.
func (c *Client) Ping(ctx context.Context) error {
	var key keyspace.Key
	_, _ = rand.Read(key[:]) // It never returns an error.
	if _, err := c.read(ctx, key, lookup.GetOptions{}); !isAnswered(err) {
		return wrapError("look up", "a random key", err)
	}
	return nil
}

func describeNode(n *node.Node) Status {
	local := n.Status()
	status := Status{
		Role: "client", ID: local.ID.String(), Reachability: describeReachability(local.Contact), Address: local.Contact.Address,
		Registered: local.Registered, RouteCount: local.RouteCount, Slots: []Slot{},
		Storage: Storage{RecordCount: local.RecordCount, ByteCount: local.ByteCount}, Upload: describeUpload(n.Transport.Stats()),
		HandoffCount: local.Counters.Handoffs, RecoveryCount: local.Counters.Recoveries,
	}
	status.Upload.Limit = local.UploadLimit
	if !local.IsClientOnly {
		status.Role = "peer"
	}
	if local.RegistrationErr != nil {
		status.RegistrationError = local.RegistrationErr.Error()
	}
	for _, m := range local.Memberships {
		status.Slots = append(status.Slots, Slot{
			Prefix: m.Config.Prefix.String(), Reset: m.Config.ResetNumber(),
			Generation: uint32(m.Config.Generation), Epoch: m.Config.Epoch,
			State: m.State, Size: m.Config.Size(), SuspectCount: m.Suspects.Count(), Stalled: m.Stalled,
		})
	}
	return status
}

func describeReachability(contact ring.Contact) string {
	switch {
	case contact.IsReachable():
		return "public"
	case len(contact.Relays) > 0:
		return "relayed"
	default:
		return "unknown"
	}
}

func describeUpload(stats transport.Stats) Upload {
	total := stats.TotalSent()
	upload := Upload{ByteCount: total.Bytes, DatagramCount: total.Datagrams, BytesByMessage: make(map[string]uint64, len(stats.Sent))}
	for messageType, traffic := range stats.Sent {
		upload.BytesByMessage[messageType] = traffic.Bytes
	}
	return upload
}
