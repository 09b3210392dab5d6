package ring

import (
	"crypto/sha256"
	"fmt"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/wire"
)

const reservationDomain = "pollen order reservation v1\x00"

// Reservation tells the arbiter of a range which recovery the supervisor is about to order. It is no order itself.
type Reservation struct {
	RecoveryRequest
	// Serial increases with each reservation. The supervisor replaces one only if it has not ordered it, or
	// with a recovery that can follow it.
	Serial uint64
	// Strict is that of the arbiter's Order.
	Strict    bool
	Signature identity.Signature
}

// SignReservation reserves the order for the verified request.
func SignReservation(supervisorKey *identity.Key, request *RecoveryRequest, serial uint64, isStrict bool) *Reservation {
	r := &Reservation{RecoveryRequest: *request, Serial: serial, Strict: isStrict}
	r.Signature = signHash(supervisorKey, reservationDomain, r.hash())
	return r
}

// Verify checks the supervisor's signature.
func (r *Reservation) Verify(network *Network) error {
	if r.Config.NetworkID != network.ID || !network.verifySupervisor(reservationDomain, r.hash(), r.Signature) {
		return fmt.Errorf("%w: invalid supervisor signature on the reservation of %s", ErrUnproven, r.Config.Ref)
	}
	return nil
}

func (r *Reservation) hash() Hash { return sha256.Sum256(wire.Encode(wire.Func(r.codeContent))) }

func (r *Reservation) codeContent(c *wire.Codec) {
	r.RecoveryRequest.Code(c)
	wire.Uint(c, &r.Serial)
	c.Flags(&r.Strict)
}

// Code implements wire.Value.
func (r *Reservation) Code(c *wire.Codec) {
	r.codeContent(c)
	r.Signature.Code(c)
}

// IsRivalOf reports whether the successors of r and of order, which may be nil, could both survive.
func (r *RecoveryRequest) IsRivalOf(order *Order) bool {
	return !r.CanFollow(order) && order.SuccessorHash != r.Config.Hash()
}
