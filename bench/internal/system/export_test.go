package system

import "pollen.example/pollen/bench/internal/workload"

// CountColluderActions returns how often the Pollen colluders in nodes have applied strategy.
func CountColluderActions(nodes []workload.Node, strategy string) (count uint64) {
	for _, node := range nodes {
		n := node.(*pollenNode)
		_ = n.loop.Do(func() { count += n.colluder.Counts()[strategy] })
	}
	return count
}
