package workload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
)

// ValueSize is the size of every value, in bytes.
const ValueSize = 900

type outcome uint8

const (
	outcomeCorrect outcome = iota
	outcomeFailed
	outcomeStale
	outcomeMissing
	outcomeWrong
)

// keyState is what the writers of one key know. Versions start at 1.
type keyState struct {
	// attemptedVersion may be stored even if its write failed.
	attemptedVersion, savedVersion int
	writerIndex                    int
}

// buildValue returns version as 8 bytes, followed by bytes that depend on keyIndex and version.
func buildValue(keyIndex, version int) []byte {
	seed := DeriveOwnerSeed(keyIndex)
	binary.BigEndian.PutUint64(seed[:], uint64(version))
	value := make([]byte, ValueSize)
	_, _ = rand.NewChaCha8(seed).Read(value) // It never returns an error.
	binary.BigEndian.PutUint64(value, uint64(version))
	return value
}

// checkAnswer classifies the result of a lookup that started after all writes of its key ended.
func checkAnswer(keyIndex int, state keyState, value []byte, err error) outcome {
	switch {
	case errors.Is(err, ErrNotFound) && state.savedVersion == 0:
		return outcomeCorrect
	case errors.Is(err, ErrNotFound):
		return outcomeMissing
	case err != nil:
		return outcomeFailed
	case len(value) != ValueSize:
		return outcomeWrong
	}
	switch version := int(binary.BigEndian.Uint64(value)); {
	case version < 1 || version > state.attemptedVersion || !bytes.Equal(value, buildValue(keyIndex, version)):
		return outcomeWrong
	case version < state.savedVersion:
		return outcomeStale
	}
	return outcomeCorrect
}
