package rpc

import "pollen.example/pollen/internal/format/ring"

// GetSender returns the contact of the sender, for a call back. It has no address that is only a claim.
func (r *Request) GetSender() ring.Contact {
	if r.Verified {
		return ring.Contact{ID: r.From, Address: r.Address}
	}
	return ring.Contact{ID: r.From}
}
