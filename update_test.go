package pollen_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func requireValue(t *testing.T, client *pollen.Client, key *pollen.Key, expected string) {
	t.Helper()
	found, err := client.Get(t.Context(), pollen.Address{Owner: key.Owner(), Name: "a"})
	require.NoError(t, err)
	require.Equal(t, expected, string(found.Value))
}

func requirePreconditionFailure(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, pollen.ErrPreconditionFailed)
	require.NotErrorIs(t, err, pollen.ErrOutcomeUnknown)
	require.NotErrorIs(t, err, pollen.ErrUnavailable)
}

func TestPreconditionsOfPutsAndDeletions(t *testing.T) {
	ctx, key := t.Context(), pollen.GenerateKey()
	laptop, phone := sharedNetwork().NewClient(), sharedNetwork().NewClient()
	_, err := laptop.Put(ctx, key, "a", nil, pollen.IfVersion(pollen.Hash{}))
	requirePreconditionFailure(t, err)
	first, err := laptop.Put(ctx, key, "a", []byte("first"), pollen.IfAbsent())
	require.NoError(t, err)
	_, err = phone.Put(ctx, key, "a", nil, pollen.IfAbsent())
	requirePreconditionFailure(t, err)
	second, err := phone.Put(ctx, key, "a", []byte("second"), pollen.IfVersion(first.Hash()))
	require.NoError(t, err)
	_, err = laptop.Delete(ctx, key, "a", pollen.IfVersion(first.Hash()))
	requirePreconditionFailure(t, err)
	require.ErrorContains(t, err, second.Hash().String())
	_, err = laptop.Revoke(ctx, key, "a", pollen.IfVersion(first.Hash()))
	requirePreconditionFailure(t, err)
	_, err = laptop.Put(ctx, key, "a", nil, pollen.IfVersion(second.Hash()), pollen.IfAbsent())
	requirePreconditionFailure(t, err)
	requireValue(t, laptop, key, "second")

	tombstone, err := laptop.Delete(ctx, key, "a", pollen.IfVersion(second.Hash()))
	require.NoError(t, err)
	_, err = phone.Put(ctx, key, "a", nil, pollen.IfVersion(tombstone.Hash()))
	requirePreconditionFailure(t, err)
	expired, err := phone.Put(ctx, key, "a", nil, pollen.IfAbsent(), pollen.WithExpiry(time.Unix(1000, 0)))
	require.NoError(t, err)
	_, err = phone.Put(ctx, key, "a", nil, pollen.IfVersion(expired.Hash()))
	requirePreconditionFailure(t, err)
	_, err = laptop.Revoke(ctx, key, "a", pollen.IfAbsent())
	require.NoError(t, err)
	_, err = laptop.Put(ctx, key, "a", nil, pollen.IfVersion(first.Hash()))
	require.ErrorIs(t, err, pollen.ErrRevoked)
	require.NotErrorIs(t, err, pollen.ErrPreconditionFailed)
	_, err = phone.Put(ctx, key, "a", nil, pollen.IfAbsent())
	require.ErrorIs(t, err, pollen.ErrRevoked)
}

func TestPreconditionOfASignedRecord(t *testing.T) {
	client, key := sharedNetwork().NewClient(), pollen.GenerateKey()
	base := putValue(t, client, key, "a", "base")
	putSigned := func(value string) error {
		sequence, ballot, err := client.ProposeSequence(t.Context(), base.Address())
		require.NoError(t, err)
		require.Nil(t, ballot)
		signed := signDraft(t, sharedNetwork().Network, key, pollen.Record{Name: "a", Sequence: sequence, Value: []byte(value)})
		_, err = client.StartPutSigned(t.Context(), signed, pollen.IfVersion(base.Hash())).Saved()
		return err
	}
	require.NoError(t, putSigned("first"))
	requirePreconditionFailure(t, putSigned("second"))
	requireValue(t, client, key, "first")
}

func TestWriteRefusesAnOptionThatItCannotObey(t *testing.T) {
	ctx, client, key := t.Context(), sharedNetwork().NewClient(), pollen.GenerateKey()
	signed := signDraft(t, sharedNetwork().Network, key, pollen.Record{Name: "a", Sequence: 1})
	for _, pending := range []*pollen.PendingWrite{
		client.StartPutBlob(ctx, key, nil, pollen.IfAbsent()),
		client.StartDelete(ctx, key, "a", pollen.WithLifetime(time.Hour)),
		client.StartPut(ctx, key, "a", nil, pollen.FailIfNewer()),
		client.StartPutSigned(ctx, signed, pollen.WithLifetime(time.Hour)),
	} {
		_, err := pending.Saved()
		require.ErrorIs(t, err, pollen.ErrInvalid)
	}
	_, err := client.Update(ctx, key, "a", increment, pollen.IfAbsent())
	require.ErrorIs(t, err, pollen.ErrInvalid)
	_, err = client.Get(ctx, signed.Address())
	require.ErrorIs(t, err, pollen.ErrNotFound)
}

func increment(current *pollen.Record) ([]byte, error) {
	if current == nil {
		return []byte("1"), nil
	}
	count, err := strconv.Atoi(string(current.Value))
	return []byte(strconv.Itoa(count + 1)), err
}

func TestUpdateStartsAgainAfterAnotherWrite(t *testing.T) {
	key, laptop, phone := pollen.GenerateKey(), sharedNetwork().NewClient(), sharedNetwork().NewClient()
	attemptCount := 0
	saved, err := laptop.Update(t.Context(), key, "a", func(current *pollen.Record) ([]byte, error) {
		attemptCount++
		if attemptCount < 3 {
			putValue(t, phone, key, "a", strconv.Itoa(10*attemptCount))
		}
		return increment(current)
	}, pollen.WithLifetime(time.Hour))
	require.NoError(t, err)
	require.NotZero(t, saved.ExpiresAt)
	requireValue(t, phone, key, "21")
}

func TestFailedUpdateHasNoEffect(t *testing.T) {
	key, laptop, phone := pollen.GenerateKey(), sharedNetwork().NewClient(), sharedNetwork().NewClient()
	putValue(t, phone, key, "a", "no number")
	_, err := laptop.Update(t.Context(), key, "a", increment)
	require.ErrorIs(t, err, strconv.ErrSyntax)

	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err = laptop.Update(ctx, key, "a", func(*pollen.Record) ([]byte, error) {
		putValue(t, phone, key, "a", "phone")
		return []byte("laptop"), nil
	})
	require.ErrorIs(t, err, pollen.ErrUnavailable)
	require.NotErrorIs(t, err, pollen.ErrPreconditionFailed)
	requireValue(t, laptop, key, "phone")
}

func TestConcurrentUpdatesOfOneClientNeedOneAttemptEach(t *testing.T) {
	client, key, attemptCount := sharedNetwork().NewClient(), pollen.GenerateKey(), 0
	var updates sync.WaitGroup
	for range 20 {
		updates.Go(func() {
			_, err := client.Update(t.Context(), key, "a", func(current *pollen.Record) ([]byte, error) {
				attemptCount++
				return increment(current)
			})
			assert.NoError(t, err)
		})
	}
	updates.Wait()
	requireValue(t, client, key, "20")
	require.Equal(t, 20, attemptCount)
}

// Each device adds to its own byte of the value, so the result shows how often its changes were applied.
func TestUpdatesOfSeveralDevicesAreAppliedAsReported(t *testing.T) {
	slowtest.Skip(t)
	const deviceCount, updateCount = 4, 15
	for _, isIdempotent := range []bool{false, true} {
		key := pollen.GenerateKey()
		var savedCounts, unknownCounts [deviceCount]byte
		var devices sync.WaitGroup
		for device := range deviceCount {
			client := sharedNetwork().NewClient()
			devices.Go(func() {
				for number := range byte(updateCount) {
					err := addToCounter(t.Context(), client, key, device, number, isIdempotent)
					if errors.Is(err, pollen.ErrOutcomeUnknown) && !isIdempotent {
						unknownCounts[device]++
					} else if assert.NoError(t, err) {
						savedCounts[device]++
					}
				}
			})
		}
		devices.Wait()
		found, err := sharedNetwork().NewClient().Get(t.Context(), pollen.Address{Owner: key.Owner(), Name: "counters"})
		require.NoError(t, err)
		for device, count := range found.Value[:deviceCount] {
			require.GreaterOrEqual(t, count, savedCounts[device], "an update was lost")
			require.LessOrEqual(t, count, savedCounts[device]+unknownCounts[device], "an update was applied twice")
		}
	}
}

// addToCounter makes the update of device that has the zero-based number.
func addToCounter(ctx context.Context, client *pollen.Client, key *pollen.Key, device int, number byte, isIdempotent bool) error {
	var options []pollen.WriteOption
	if isIdempotent {
		options = append(options, pollen.Idempotent())
	}
	_, err := client.Update(ctx, key, "counters", func(current *pollen.Record) ([]byte, error) {
		counters := make([]byte, 8)
		if current != nil {
			copy(counters, current.Value)
		}
		if !isIdempotent || counters[device] == number {
			counters[device]++
		}
		return counters, nil
	}, options...)
	return err
}
