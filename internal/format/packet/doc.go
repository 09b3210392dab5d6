// Package packet defines the cleartext of all datagrams, and the keys and the encryption that
// protect the rest.
//
// # Keys
//
// Two peers convert their Ed25519 identities to X25519 and compute the shared secret; low-order points
// are rejected. HKDF-SHA-256, salted with the network ID and bound to both identities, yields a
// ChaCha20-Poly1305 key for each direction, the vote key and the link ID. There is no forward secrecy.
//
// # Datagrams
//
// The first byte is the Form. Sizes are in bytes, and integers are little-endian.
//
//	0x60 long      sender 32, exchange 8, nonce 12, ciphertext
//	0x61 short     link ID 6, exchange 8, nonce 12, ciphertext
//	0x62 response  exchange 8, nonce 12, ciphertext
//	0x63 reset     link ID 6, exchange 8
//	0x34 discover  zeros 32, exchange 8
//	0x65 identity  sender 32, exchange 8
//
// A sender uses the short form for a peer that it has heard from recently, and repeats with the long
// form after a reset. Discovery is not authenticated, so what the discovered peer says must certify itself.
//
// The bytes before the nonce are the associated data. The nonce is a truncated HMAC-SHA-256 of them
// and the plaintext, under a secret of the sender. It therefore repeats only with identical content,
// even after a memory snapshot is restored. Package transport defines the plaintext.
package packet
