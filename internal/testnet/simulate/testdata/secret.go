// This file replaces internal/format/packet/secret.go in a build with overlay.json. Its keys depend only on
// two public identities, so they are NOT SECRET. It is only for large simulations, which spend a
// third of their time in X25519 otherwise. See journal/scale.md.

package packet

import "pollen.example/pollen/internal/format/identity"

func (d *KeyDeriver) computeSharedSecret(identity.ID) ([]byte, error) { return d.networkID[:], nil }
