package adversary

import (
	"time"

	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
)

// The tactics in this file attack the readers of certificates, as a server or as a source of time.

func init() {
	const occasion = "certified read"
	registerTactic(tactic{strategy: "rollback", name: "old_certificate", occasion: occasion, onReply: alterAnswer(replayAnswer)})
	registerTactic(tactic{strategy: "rollback", name: "old_certified_record", occasion: "certified update", onReply: alterAnswer(attachOldRecord)})
	registerTactic(tactic{strategy: "forge", name: "extended_certificate", occasion: occasion, onReply: alterAnswer(extendCertificate)})
	registerTactic(tactic{strategy: "deny_existence", name: "certified_absence", occasion: occasion, onReply: alterAnswer(proveOtherAbsence)})
	registerTactic(tactic{strategy: "record_substitution", name: "certified_substitute", occasion: occasion, onReply: alterAnswer(attachOtherRecord)})
	registerTactic(tactic{strategy: "false_time", name: "pruned_answer", occasion: "certified read with an expiry", onReply: alterAnswer(pruneRecord)})
	registerTactic(tactic{strategy: "selective_response", name: "false_refusal", occasion: occasion, onReply: refuseCertifiedRead})
	registerTactic(tactic{strategy: "false_time", name: "false_bounds", occasion: "clock request", onReply: shiftBounds})
}

// alterAnswer returns a hook that passes alter a complete answer to a certified read, and sends it if alter returns true.
func alterAnswer(alter func(*Colluder, *message.CertifiedRead, *message.CertifiedReply) bool) replyHook {
	return func(c *Colluder, request *rpc.Request, _ message.Message) bool {
		read, isRead := request.Message.(*message.CertifiedRead)
		if !isRead {
			return false
		}
		answer, hasAnswer := c.askOwnNode(&message.CertifiedRead{Key: read.Key}).(*message.CertifiedReply)
		if !hasAnswer || !alter(c, read, answer) {
			return false
		}
		request.Reply(answer)
		return true
	}
}

// replayAnswer substitutes the previous answer for the key. Once the version has changed, it keeps
// the last answer before that, whose certificate is the newest that could roll the key back.
func replayAnswer(c *Colluder, read *message.CertifiedRead, answer *message.CertifiedReply) bool {
	old, found := c.oldAnswers.Get(read.Key)
	if !found || getSequence(old.Record) >= getSequence(answer.Record) {
		c.oldAnswers.Add(read.Key, new(*answer))
	}
	if found {
		*answer = *old
	}
	return found
}

func getSequence(r *record.Record) uint64 {
	if r == nil {
		return 0
	}
	return r.Sequence
}

// extendCertificate gives an old answer a later expiry time. Only the signature check can reject that.
func extendCertificate(c *Colluder, read *message.CertifiedRead, answer *message.CertifiedReply) bool {
	current := answer.Certificate.Claim
	replayAnswer(c, read, answer)
	answer.Certificate.Origin, answer.Certificate.ExpiresAt = current.Origin, current.ExpiresAt+time.Millisecond
	return true
}

func attachOldRecord(c *Colluder, read *message.CertifiedRead, answer *message.CertifiedReply) bool {
	current := answer.Record
	answer.Record, _ = c.oldRecords.Get(read.Key)
	return answer.Record != nil && answer.Record.Sequence < getSequence(current)
}

func attachOtherRecord(c *Colluder, read *message.CertifiedRead, answer *message.CertifiedReply) bool {
	answer.Record = c.lastRecord
	return c.lastRecord != nil && c.lastRecord.Key() != read.Key
}

// pruneRecord drops a live value. The signature and the proof remain valid, but only a quorum read could return the value.
func pruneRecord(_ *Colluder, _ *message.CertifiedRead, answer *message.CertifiedReply) bool {
	if answer.Record == nil || answer.Record.ExpiresAt == 0 {
		return false
	}
	answer.Record = answer.Record.Prune()
	return true
}

// refuseCertifiedRead claims that the group has no certificate, or is overloaded.
func refuseCertifiedRead(_ *Colluder, request *rpc.Request, reply message.Message) bool {
	_, isAnswer := reply.(*message.CertifiedReply)
	if isAnswer {
		request.Reply(&message.Ack{})
	}
	return isAnswer
}

// proveOtherAbsence sends the valid proof that a nearby key is absent.
func proveOtherAbsence(c *Colluder, read *message.CertifiedRead, answer *message.CertifiedReply) bool {
	key := read.Key
	depth := int(answer.Certificate.Ref.Prefix.Length) + c.env.Random().IntN(16)
	key[depth/8] ^= 0x80 >> (depth % 8)
	other, hasAnswer := c.askOwnNode(&message.CertifiedRead{Key: key}).(*message.CertifiedReply)
	if !hasAnswer || answer.Record == nil {
		return false
	}
	*answer = *other
	return true
}

// shiftBounds reports a wrong time, as a witness or in a survey. An early time confirms expired
// certificates, and a late one objects to valid ones. Small shifts are the hardest to tell from delay.
func shiftBounds(c *Colluder, request *rpc.Request, reply message.Message) bool {
	honest, isClock := reply.(*message.ClockReply)
	if !isClock {
		return false
	}
	shifts := []time.Duration{-time.Hour, -2 * time.Second, 2 * time.Second, time.Hour}
	shift := shifts[c.chooseShared(len(shifts), honest.Nonce[:])]
	shifted := &message.ClockReply{Nonce: honest.Nonce, WallTime: uint32(c.env.WallTime().Add(shift).Unix())}
	for _, bounds := range honest.Reading {
		age := max(0, bounds.Earliest+shift)
		shifted.Reading = append(shifted.Reading, timebound.Bounds{Origin: bounds.Origin, Earliest: age, Latest: age})
	}
	request.Reply(shifted)
	return true
}
