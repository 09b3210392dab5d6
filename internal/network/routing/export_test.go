package routing

import "pollen.example/pollen/internal/format/keyspace"

// HasConfirmedRow reports whether a lookup of key needs no referral.
func (r *Router) HasConfirmedRow(key keyspace.Key) bool {
	row := r.findOwnRow(key)
	return row.Prefix.Contains(key) && row.IsConfirmed
}
