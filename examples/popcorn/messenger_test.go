package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

func TestMessageWithAMissingFileDoesNotBlockTheInbox(t *testing.T) {
	slowtest.Skip(t)
	ctx, s := t.Context(), &story{network: pollentest.New(t, pollentest.Options{}), aliceRoot: pollen.GenerateKey()}
	require.NoError(t, s.createAccounts(ctx))
	require.NoError(t, s.bob.send(ctx, s.phone.account, message{File: &pollen.BlobAddress{Owner: s.bob.key.Owner()}}))
	require.NoError(t, s.phone.receive(ctx, func(m message) error {
		_, err := s.phone.openFile(ctx, m)
		return err
	}))
	entries, err := s.phone.client.ListEntries(ctx, s.phone.getInbox())
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestUnreadMessagesOutlastNewSecrets(t *testing.T) {
	slowtest.Skip(t)
	ctx, s := t.Context(), &story{network: pollentest.New(t, pollentest.Options{PeerCount: 1}), aliceRoot: pollen.GenerateKey()}
	require.NoError(t, s.createAccounts(ctx))
	expected := []string{"first", "second"}
	for _, text := range expected {
		require.NoError(t, s.bob.send(ctx, s.phone.account, message{Text: text}))
		require.NoError(t, s.phone.replaceSecret(ctx))
	}
	var received []string
	for range 2 {
		require.NoError(t, s.phone.receive(ctx, func(m message) error {
			received = append(received, m.Text)
			return nil
		}))
	}
	require.Equal(t, expected, received)
}

func TestUnavailablePresenceIsNotOffline(t *testing.T) {
	require.Equal(t, "unknown", new(device).readPresence(pollen.Result{Err: pollen.ErrUnavailable}))
	require.Equal(t, "offline", new(device).readPresence(pollen.Result{Err: pollen.ErrExpired}))
}
