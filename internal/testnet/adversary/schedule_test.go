package adversary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestColludersUseOneTacticAtATimeAndEachInTurn(t *testing.T) {
	const periodCount = 100
	network := virtual.New(1)
	var colluders []*Colluder
	for index := range 3 {
		c, host := New(&ring.Network{Timing: ring.DefaultTiming()}), network.AddHost("colluder", virtual.MakeAddress(index))
		c.Wrap(host, identity.GenerateKey(host.Random()), nil)
		c.dispatch = func(request *rpc.Request) {
			request.Reply(&message.VoteReply{Vote: message.Vote{Status: message.VoteSaved}})
		}
		c.SetPlan(Plan{Strategies: []string{"discarded_write", "forged_vote", "drop"}, Seed: 1})
		colluders = append(colluders, c)
	}
	for range periodCount {
		for _, c := range colluders {
			c.handleRequest(&rpc.Request{Message: &message.Write{Records: []*record.Record{{}}}, Reply: func(message.Message) {}})
			require.Equal(t, colluders[0].Counts(), c.Counts())
		}
		network.RunFor(ring.DefaultTiming().Heartbeat / periodsPerHeartbeat)
	}
	for _, name := range []string{"discarded_write", "forged_vote", "drop_reply"} {
		require.Greater(t, colluders[0].Counts()[name], uint64(periodCount/10), name)
	}
}

func TestTacticMustActIfItsCompetitorsOftenDid(t *testing.T) {
	names := []string{"selective_response", "rollback"}
	require.Contains(t, ListRequiredActions(names, map[string]uint64{"short_result": 500}), "filtered_result")
	require.NotContains(t, ListRequiredActions(names, map[string]uint64{"short_result": 5}), "filtered_result")
}
