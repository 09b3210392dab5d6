package adversary

import (
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

func (c *Colluder) buildRecognitionTag(id identity.ID) message.Tag {
	return message.NewTag(c.hashShared(id[:]))
}

// recognize reports whether contact is known to collude. On the first call for a peer it asks
// that peer to describe a secret tag, which an honest peer answers with Ack. So colluders in
// separate processes need no channel besides the protocol.
func (c *Colluder) recognize(contact ring.Contact) bool {
	if _, isQueried := c.colludes.Get(contact.ID); !isQueried && len(c.tactics) > 0 {
		c.colludes.Add(contact.ID, false)
		request := &message.Describe{Tag: c.buildRecognitionTag(c.key.ID())}
		options := rpc.CallOptions{Timeout: c.network.Timing.Heartbeat}
		rpc.Call(c.transport, contact, request, options, func(_ *message.LearnerStatus, err error) {
			if err == nil {
				c.colludes.Add(contact.ID, true)
			}
		})
	}
	return c.isColluder(contact.ID)
}

// answerRecognition handles request if it comes from recognize.
func (c *Colluder) answerRecognition(request *rpc.Request) bool {
	describe, isDescribe := request.Message.(*message.Describe)
	if !isDescribe || len(c.tactics) == 0 || describe.Tag != c.buildRecognitionTag(request.From) {
		return false
	}
	c.colludes.Add(request.From, true)
	request.Reply(&message.LearnerStatus{})
	return true
}

func (c *Colluder) isColluder(id identity.ID) bool {
	colludes, _ := c.colludes.Peek(id)
	return colludes || id == c.key.ID()
}

// listColluders returns the slots of config whose members are known to collude.
func (c *Colluder) listColluders(config *ring.Config) (slots ring.Slots) {
	for slot, member := range config.Members {
		if c.isColluder(member.ID) {
			slots = slots.With(slot)
		}
	}
	return slots
}

func (c *Colluder) recognizeMembers() {
	for _, s := range c.memberships {
		for slot := range s.config.Members {
			if s.isOpen && !c.colludes.Contains(s.config.Members[slot].ID) {
				c.recognize(s.config.Contact(slot))
			}
		}
	}
}
