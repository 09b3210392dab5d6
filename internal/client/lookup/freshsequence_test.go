package lookup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

var signedPutOptions = lookup.WriteOptions{AllowsNewer: true}

func TestSignedPutSucceedsBelowAHigherWriteOnlyWithAFreshSequence(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	writer, other := c.AddReader(proof), c.AddReader(proof)
	for _, testCase := range []struct {
		name     string
		sign     func(name string) *record.Record
		delay    time.Duration
		expected error
	}{
		{"fresh", func(name string) *record.Record { return signNext(c, writer, name) }, 0, nil},
		{"rounded up", func(name string) *record.Record { return c.SignValue(name, signNext(c, writer, name).Sequence|1023+1) }, 0, nil},
		{"own counter", func(name string) *record.Record { return c.SignValue(name, 7) }, 0, lookup.ErrSuperseded},
		{"plus 1", func(name string) *record.Record { return c.SignValue(name, signNext(c, writer, name).Sequence+1) }, 0, lookup.ErrSuperseded},
		{"of another client", func(name string) *record.Record { return signNext(c, other, name) }, 0, lookup.ErrSuperseded},
		{"old", func(name string) *record.Record { return signNext(c, writer, name) }, time.Hour, lookup.ErrSuperseded},
	} {
		signed := testCase.sign(testCase.name)
		c.RunFor(time.Second + testCase.delay)
		saved := c.Put(other, record.Record{Name: testCase.name})
		err := writeWith(c, writer, signedPutOptions, signed)
		require.ErrorIs(t, err, testCase.expected, testCase.name)
		require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown, testCase.name)
		c.RequireRecord(writer, saved)
	}
}

func TestSignedPutsWithOneSequenceAreNeverBothSaved(t *testing.T) {
	c := static.New(t)
	writer := c.AddReader(c.StartGroup("*", 1, c.AddMembers(4)))
	for index, options := range [][2]lookup.WriteOptions{{signedPutOptions, signedPutOptions}, {signedPutOptions, {}}, {{}, signedPutOptions}} {
		for _, isIssued := range []bool{true, false} {
			for valueIndex := range byte(8) {
				name, sequence := fmt.Sprint(index, isIssued, valueIndex), uint64(7)
				if isIssued {
					sequence = signNext(c, writer, name).Sequence
				}
				savedCount := 0
				for callIndex := range byte(2) {
					signed := c.Sign(record.Record{Name: name, Sequence: sequence, Value: []byte{callIndex}})
					writer.Client.Write([]*record.Record{signed}, options[callIndex], func(err error) {
						if err == nil {
							savedCount++
						}
					})
				}
				c.RunFor(lookup.DefaultTimeout)
				require.Equal(t, 1, savedCount, name)
			}
		}
	}
}

// With the lower hash, no read would return the second record. A higher promise must not hide the first.
func TestSequenceThatWasUsedThroughAnotherClientIsRefused(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	issuer, other := c.AddReader(proof), c.AddReader(proof)
	for firstIndex := range 2 {
		for _, hasHigherPromise := range []bool{false, true} {
			name := fmt.Sprint(firstIndex, hasHigherPromise)
			signed := signNext(c, issuer, name)
			tied := []*record.Record{signed, c.Sign(record.Record{Name: name, Sequence: signed.Sequence})}
			slices.SortFunc(tied, compareVersions)
			require.NoError(t, writeWith(c, other, signedPutOptions, tied[firstIndex]))
			if hasHigherPromise {
				promise, err := c.SignValue(name, signed.Sequence+1).BuildPromise(c.Parameters.ID, record.RolePromise, 0)
				require.NoError(t, err)
				c.StoreRecord(promise, members)
			}
			err := writeWith(c, issuer, signedPutOptions, tied[1-firstIndex])
			require.ErrorIs(t, err, lookup.ErrSuperseded, name)
			require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown, name)
			c.RequireRecord(issuer, tied[firstIndex])
		}
	}
}

func TestSignedPutThatWasSavedThroughAnotherClientSucceedsAgain(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	issuer, other := c.AddReader(proof), c.AddReader(proof)
	signed := signNext(c, issuer, "pointer")
	require.NoError(t, writeWith(c, other, signedPutOptions, signed))
	require.NoError(t, writeWith(c, issuer, signedPutOptions, signed))
}

// A publication with the same sequence and a higher hash has stored its promise after the fence.
func TestConditionalRecordWithoutAFreshSequenceFailsBelowAPromise(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	tied := []*record.Record{c.SignValue("pointer", 7), c.Sign(record.Record{Name: "pointer", Sequence: 7})}
	slices.SortFunc(tied, compareVersions)
	promise, err := tied[1].BuildPromise(c.Parameters.ID, record.RolePromise, 0)
	require.NoError(t, err)
	options := lookup.WriteOptions{AllowsNewer: true, Condition: acceptAnyVersion, OnAttempt: func(*record.Record) { c.StoreRecord(promise, members) }}
	require.ErrorIs(t, writeWith(c, writer, options, tied[0]), lookup.ErrOutcomeUnknown)
}
