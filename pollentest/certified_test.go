package pollentest_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/pollentest"
)

func TestCertificateAnswersOverRealSockets(t *testing.T) {
	t.Parallel()
	network := pollentest.New(t, pollentest.Options{CommitWait: 2 * time.Second})
	saved, err := network.NewClient().Put(t.Context(), pollen.GenerateKey(), "name", []byte("value"))
	require.NoError(t, err)
	reader := network.NewClient()
	isCertified := func(ctx context.Context) bool {
		var hasCertificate atomic.Bool
		found, err := reader.Get(pollen.WithTrace(ctx, func(event pollen.TraceEvent) {
			hasCertificate.Store(strings.Contains(event.Detail, "has certified"))
		}), saved.Address())
		require.NoError(t, err)
		require.Equal(t, "value", string(found.Value))
		return hasCertificate.Load()
	}
	for deadline := time.Now().Add(time.Minute); !isCertified(t.Context()); {
		require.True(t, time.Now().Before(deadline), "no read was answered by a certificate")
	}
	require.False(t, isCertified(pollen.WithQuorum(t.Context())))
}
