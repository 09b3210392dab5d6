package daemon

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"pollen.example/pollen/internal/format/keyspace"
)

// maxHandledEntries limits the entries that a Daemon remembers between their handler and their acknowledgement.
const maxHandledEntries = 4096

// EntryKey names one entry of one inbox.
type EntryKey struct {
	Inbox keyspace.Key
	ID    [16]byte
}

// HandledEntries holds the entries that an application has handled, and whose acknowledgement has not succeeded. It is safe
// for concurrent use.
type HandledEntries = lru.Cache[EntryKey, struct{}]

// NewHandledEntries returns an empty HandledEntries.
func NewHandledEntries() *HandledEntries {
	entries, _ := lru.New[EntryKey, struct{}](maxHandledEntries) // It fails only without a positive capacity.
	return entries
}

// GetHandledEntries returns the HandledEntries of d.
func (d *Daemon) GetHandledEntries() *HandledEntries { return d.handledEntries }
