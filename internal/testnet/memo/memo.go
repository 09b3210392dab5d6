// Package memo lets the peers of a simulation share the results of deterministic cryptography. That changes no
// result, and no virtual time. A process whose real time or processor time is measured must not use it.
package memo

import (
	"sync"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/packet"
)

const entryCount = 1 << 18

// Enable makes this process verify each signature once, and compute the key agreement of each pair of peers once.
var Enable = sync.OnceFunc(func() {
	identity.SetVerifyCacheSize(entryCount)
	packet.EnableSecretCache(entryCount)
})
