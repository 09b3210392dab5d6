package reader

import (
	"cmp"
	"fmt"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

// verifyReply checks everything in reply except the expiry time, the cheapest part first. known
// is what the request named, or nil.
func verifyReply(network *ring.Network, request *Request, known *knownSigners, reply *message.CertifiedReply) (Answer, error) {
	statement := &reply.Certificate.Statement
	certified, isValid := reply.Path.Verify(statement.Root, statement.Ref.Prefix, request.Key)
	if !isValid {
		return Answer{}, fmt.Errorf("%w: invalid Merkle path for key %.8s in %s", ring.ErrUnproven, request.Key, statement.Ref)
	}
	answer := Answer{cmp.Or(reply.Record, request.Known), statement, reply}
	if err := verifyRecord(network, request, answer.Record, certified); err != nil {
		return Answer{}, err
	}
	if r := reply.Record; r != nil && r.Pruned && statement.IsBefore(r.ExpiresAt) {
		return Answer{}, fmt.Errorf("%w: the value is missing, but expires only at %d", record.ErrInvalid, r.ExpiresAt)
	}
	if reply.Chain != nil {
		if err := reply.Chain.Verify(network); err != nil {
			return Answer{}, err
		}
		return answer, reply.Certificate.Verify(network, reply.Chain.GetHeader())
	}
	if known == nil {
		return Answer{}, fmt.Errorf("%w: the certificate of %s has no header", ring.ErrUnproven, statement.Ref)
	}
	reply.Certificate.Signature.Absent.RestoreKeys(known.absent)
	return answer, reply.Certificate.Verify(network, &known.header)
}

// verifyRecord checks that r, which is nil for an absent key, is authentic and no older than certified.
func verifyRecord(network *ring.Network, request *Request, r *record.Record, certified record.Version) error {
	var version record.Version
	if r != nil {
		version = r.Version()
	}
	switch {
	case version.Compare(certified) < 0:
		return fmt.Errorf("%w: sequence %d is older than the certified sequence %d", ring.ErrUnproven, version.Sequence, certified.Sequence)
	case r == request.Known:
		return nil
	case r.Key() != request.Key:
		return fmt.Errorf("%w: record belongs to key %.8s, expected %.8s", record.ErrInvalid, r.Key(), request.Key)
	}
	return r.Verify(network.ID)
}
