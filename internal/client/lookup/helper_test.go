package lookup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestFastHelpersThatOmitMembersLoseTheirRank(t *testing.T) {
	slowtest.Skip(t)
	const faultyCount, putCount = 6, 40
	for name, alter := range map[string]func(*rpc.Request) bool{"forged": adversary.ForgeShare, "partial": adversary.ReduceShare} {
		t.Run(name, func(t *testing.T) {
			c, alteredCount := static.New(t), 0
			members := c.AddMembers(64)
			static.PutBehindNAT(members[24:]...)
			for _, p := range members {
				p.Delay = time.Duration(10+c.Random().IntN(60)) * time.Millisecond
			}
			for _, p := range members[ring.MaxMonitors-faultyCount : ring.MaxMonitors] {
				p.Delay, p.Intercept = time.Millisecond, func(request *rpc.Request) bool {
					if alter(request) {
						alteredCount++
					}
					return false
				}
			}
			proof := c.StartGroup("*", 1, members)
			for _, monitor := range members[:ring.MaxMonitors] {
				for slot := range members {
					monitor.Endpoint.Call(proof.Config().Contact(slot), &message.Ping{}, rpc.CallOptions{}, func(message.Message, error) {})
				}
			}
			c.RunFor(time.Second)
			var latencies []time.Duration
			missedCount := 0
			for index := range putCount {
				writer, startedAt := c.AddReader(proof), c.Now()
				writer.Delay = 15 * time.Millisecond
				saved := c.Put(writer, record.Record{Name: fmt.Sprint("put", index), Value: make([]byte, 1000)})
				latencies = append(latencies, c.Now()-startedAt)
				c.RunFor(6 * time.Second)
				writer.Kill()
				missedCount += countMissedCopies(members, saved.Key())
			}
			slices.Sort(latencies)
			t.Log("median, maximum, altered shares and missed copies:", latencies[putCount/2], latencies[putCount-1], alteredCount, missedCount)
			require.Positive(t, alteredCount)
			require.Less(t, latencies[putCount/2], 1500*time.Millisecond)
			require.Less(t, latencies[putCount-1], 2500*time.Millisecond)
			require.Less(t, missedCount, putCount/4)
		})
	}
}
