package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// sampledRing is the transport and the router of an arbiter. It knows no route, so a sample probes the arbiter's own group.
type sampledRing struct {
	rpc.Transport
	env       env.Env
	isCutOff  bool
	pingCount int
}

func (*sampledRing) GetLink(identity.ID) rpc.Link  { return rpc.Link{} }
func (*sampledRing) Find(keyspace.Key) *ring.Proof { return nil }

func (r *sampledRing) Resolve(_ keyspace.Key, _ bool, onDone func(*ring.Proof, error)) env.Cancel {
	return r.env.After(0, func() { onDone(nil, rpc.ErrTimeout) })
}

func (r *sampledRing) Call(_ ring.Contact, _ message.Message, _ rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	r.pingCount++
	return r.env.After(time.Millisecond, func() {
		if !r.isCutOff {
			onReply(&message.Pong{}, nil)
		}
	})
}

func TestArbiterRepeatsAPassedSampleRarelyAndSamplesAnewForANewRequest(t *testing.T) {
	network := virtual.New(1)
	peers := &sampledRing{env: network.AddHost("member", virtual.MakeAddress(0))}
	config := &ring.Config{Members: []ring.Member{{ID: identity.ID{1}, Address: virtual.MakeAddress(1)}}}
	a := NewArbiter(ArbiterOptions{
		Env: peers.env, Transport: peers, Router: peers, Config: config, RequestLifetime: time.Hour, SampleInterval: 5 * time.Second,
		IsPartitioned: func() bool { return false }, OnChange: func() {},
	})
	a.request = &message.OrderRequest{RecoveryRequest: ring.RecoveryRequest{Stalled: &ring.Proof{Base: &ring.Config{}}}}
	runTicks := func(secondCount int) {
		for range secondCount {
			a.SampleConnectivity()
			network.RunFor(time.Second)
		}
	}
	network.RunFor(time.Second)
	runTicks(46)
	assert.Equal(t, 3, peers.pingCount, "after 0, 20 and 40 s")
	assert.True(t, a.AllowsOrder(false, false))

	peers.isCutOff, peers.pingCount, a.receivedAt = true, 0, peers.env.Now()
	runTicks(1)
	assert.False(t, a.AllowsOrder(false, false))
	runTicks(10)
	assert.Equal(t, 3, peers.pingCount, "a failed sample is repeated after 5 s")
}
