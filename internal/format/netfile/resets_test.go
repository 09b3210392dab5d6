package netfile_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
)

func TestResetsSurviveTheFileAndLeaveItsUpdateSigned(t *testing.T) {
	rootKey := identity.GenerateKey(rand.New(rand.NewPCG(1, 2)))
	file, err := netfile.Parse([]byte(sample))
	require.NoError(t, err)
	require.NoError(t, file.SetRootKey(rootKey.ID(), nil))
	require.NoError(t, file.Sign(rootKey, time.Unix(100, 0)))
	before, err := file.ParseNetwork()
	require.NoError(t, err)
	ranges := []ring.ResetRange{
		{Prefix: keyspace.Prefix{}.Extend(1, 2), Era: 3},
		{Prefix: keyspace.Prefix{}.Extend(1, 1)},
	}
	list, err := before.Resets.Append(before.ID, rootKey, rootKey.ID(), ranges, time.Unix(200, 0))
	require.NoError(t, err)

	file.SetResets(list)
	text, err := file.Encode()
	require.NoError(t, err)
	file, err = netfile.Parse(text)
	require.NoError(t, err)
	after, err := file.ParseNetwork()
	require.NoError(t, err)
	require.Equal(t, list, after.Resets)
	require.Equal(t, before.Update, after.Update)

	_, err = netfile.Parse([]byte(strings.Replace(string(text), "era = 3", "era = 2", 1)))
	require.ErrorContains(
		t,
		err,
		"resets: verification failed: the reset list that ends with 200 is not signed by the root key",
	)
}
