// Package message defines every message that Pollen processes exchange. A message is encoded
// as its Kind byte and its fields; the transport header carries the protocol version.
package message

import (
	"fmt"
	"reflect"

	"pollen.example/pollen/internal/format/wire"
)

// Message is a pointer to one of the structs of this package.
type Message interface {
	wire.Value
}

// Kind is the wire tag of a message type. Each file of this package owns a range of 16 kinds.
type Kind uint8

// Priority selects the share of the upload limit that a message competes for.
type Priority uint8

// The priorities.
const (
	// PriorityMembership is for failure detection, agreement, configurations and registration.
	PriorityMembership Priority = iota
	// PriorityControl is for queries and votes.
	PriorityControl
	// PriorityNormal is for routes, values and writes.
	PriorityNormal
	// PriorityReconcile is for comparing stores and fetching small differences.
	PriorityReconcile
	// PriorityBulk is for state transfer. It has a reserved share and yields otherwise.
	PriorityBulk
)

// Type describes a registered message type.
type Type struct {
	Kind     Kind
	Name     string
	Priority Priority
	create   func() Message
}

var (
	typesByKind   [256]*Type
	typesByGoType = map[reflect.Type]*Type{}
)

func register[T any, P wire.Pointer[T]](kind Kind, name string, priority Priority) {
	if typesByKind[kind] != nil {
		panic(fmt.Sprintf("message kind %d is registered twice", kind))
	}
	typesByKind[kind] = &Type{kind, name, priority, func() Message { return P(new(T)) }}
	typesByGoType[reflect.TypeFor[P]()] = typesByKind[kind]
}

// GetType returns the type of m.
func GetType(m Message) *Type { return typesByGoType[reflect.TypeOf(m)] }

// Encode returns the encoding of m.
func Encode(m Message) []byte {
	return wire.Append([]byte{byte(GetType(m).Kind)}, m)
}

// Decode parses one message. It ignores the fields that a newer build has appended.
func Decode(data []byte) (Message, error) {
	if len(data) == 0 || typesByKind[data[0]] == nil {
		return nil, fmt.Errorf("%w: unknown message kind", wire.ErrMalformed)
	}
	m := typesByKind[data[0]].create()
	if err := wire.DecodePrefix(data[1:], m); err != nil {
		return nil, fmt.Errorf("decode %s: %w", typesByKind[data[0]].Name, err)
	}
	return m, nil
}
