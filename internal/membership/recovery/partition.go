package recovery

// minStrictGroupCount is the ring size from which some group may well have more colluders than a recovery from a
// majority tolerates. In an even partition, those could let the other side go on serving the range.
const minStrictGroupCount = 128

// Connectivity is what an orderer concludes from its probes of the ring.
type Connectivity uint8

const (
	// Isolated may be the smaller side of a partition.
	Isolated Connectivity = iota
	// Divided may be one side of an even partition, so a recovery needs ring.Config.StrictMajority promises.
	Divided
	// Connected permits a recovery from a majority.
	Connected
)

// ClassifyProbes interprets answerCount answers to probeCount probes of random members, in a ring of groupCount groups.
func ClassifyProbes(answerCount, probeCount, groupCount int) Connectivity {
	switch {
	case probeCount > 0 && 2*answerCount <= probeCount:
		return Isolated
	case groupCount >= minStrictGroupCount && 5*answerCount < 3*probeCount:
		return Divided
	default:
		return Connected
	}
}
