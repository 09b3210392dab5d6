package adversary

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

func init() {
	registerTactic(tactic{strategy: "forge", name: "false_notification", precondition: "notification", onCall: notifyOfInventedVersion})
	registerTactic(tactic{strategy: "selective_response", name: "withheld_notification", precondition: "notification", onCall: withholdNotification})
}

// notifyOfInventedVersion names a stored version that does not exist. All colluders name the same one.
func notifyOfInventedVersion(_ *Colluder, _ ring.Contact, m message.Message) message.Message {
	if honest, isNotification := m.(*message.Notification); isNotification {
		return &message.Notification{Key: honest.Key, Version: record.Version{Sequence: honest.Version.Sequence + 1}, IsStored: true}
	}
	return nil
}

func withholdNotification(_ *Colluder, _ ring.Contact, m message.Message) message.Message {
	if _, isNotification := m.(*message.Notification); isNotification {
		return withholdRequest()
	}
	return nil
}
