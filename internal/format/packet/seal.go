package packet

import (
	"crypto/cipher"
	"hash"

	"golang.org/x/crypto/chacha20poly1305"
)

const sealOverhead = chacha20poly1305.NonceSize + chacha20poly1305.Overhead

// Sealer encrypts datagrams. Pair keys are permanent, and a restored memory snapshot repeats any
// counter or generator. So the nonce is a MAC of the datagram: it repeats only if all else does.
type Sealer struct {
	nonceMAC hash.Hash
	buffer   []byte
}

// Seal returns the datagram that carries plaintext. It is valid until the next call.
func (s *Sealer) Seal(keys *Keys, h *Header, plaintext []byte) []byte {
	header := h.AppendTo(s.buffer[:0])
	s.nonceMAC.Reset()
	s.nonceMAC.Write(header)
	s.nonceMAC.Write(plaintext)
	prefix := s.nonceMAC.Sum(header)[:len(header)+chacha20poly1305.NonceSize]
	s.buffer = newAEAD(&keys.send).Seal(prefix, prefix[len(header):], plaintext, header)
	return s.buffer
}

// Open authenticates and decrypts a sealed datagram that ParseHeader has accepted. The result does
// not alias it.
func Open(keys *Keys, datagram []byte) ([]byte, error) {
	nonceStart := Form(datagram[0]).GetOverhead() - sealOverhead
	nonceEnd := nonceStart + chacha20poly1305.NonceSize
	return newAEAD(&keys.receive).Open(nil, datagram[nonceStart:nonceEnd], datagram[nonceEnd:], datagram[:nonceStart])
}

func newAEAD(key *[keySize]byte) cipher.AEAD {
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // The key size is constant.
	}
	return aead
}
