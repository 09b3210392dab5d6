package netfile

import (
	"encoding/hex"
	"errors"
	"fmt"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// Resets is the [resets] table, the text of a ring.ResetList.
type Resets struct {
	Signature string  `toml:"signature"`
	List      []Reset `toml:"list"`
}

// Reset is one entry of Resets.
type Reset struct {
	Number          uint32            `toml:"number"`
	LoaderKey       string            `toml:"loader_key"`
	Ranges          []ring.ResetRange `toml:"ranges,inline"`
	MarksForcedOpen bool              `toml:"marks_forced_open,omitempty"`
}

// SetResets replaces the resets of f by a signed list.
func (f *File) SetResets(list *ring.ResetList) {
	f.Resets = &Resets{Signature: hex.EncodeToString(list.Signature[:])}
	for _, reset := range list.Resets {
		f.Resets.List = append(f.Resets.List, Reset{reset.Number, reset.LoaderKey.String(), reset.Ranges, reset.MarksForcedOpen})
	}
}

// convertResets completes network, which has its root key.
func (f *File) convertResets(v *validator, network *ring.Network) {
	if f.Resets == nil {
		return
	}
	list := &ring.ResetList{Signature: parseField(v, "resets.signature", f.Resets.Signature, parseSignature)}
	for _, reset := range f.Resets.List {
		loaderKey := parseField(v, "resets.list.loader_key", reset.LoaderKey, identity.ParseID)
		list.Resets = append(list.Resets, ring.Reset{
			Number: reset.Number, LoaderKey: loaderKey, Ranges: reset.Ranges, MarksForcedOpen: reset.MarksForcedOpen,
		})
	}
	if err := list.Verify(network); err != nil {
		v.err = errors.Join(v.err, fmt.Errorf("resets: %w", err))
	}
	network.Resets = list
}
