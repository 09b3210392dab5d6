package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"pollen.example/pollen/internal/format/ring"
)

// Load reads and validates a scenario file.
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return s, nil
}

// Parse decodes and validates a scenario. An unsupported key or value is an error.
func Parse(data []byte) (*Scenario, error) {
	table := map[string]any{}
	if err := toml.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &table); err != nil {
		if syntaxError, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
			line, _ := syntaxError.Position()
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		return nil, err
	}
	s := newDefaultScenario()
	if err := decodeTable(table, s); err != nil {
		return nil, err
	}
	if err := s.validate(); err != nil {
		return nil, err
	}
	return s, nil
}

func newDefaultScenario() *Scenario {
	timing := ring.DefaultTiming()
	return &Scenario{
		Pollen: Pollen{
			GroupSize: ring.MaxGroupSize, SupervisorCount: 1, ListInterval: timing.ListInterval, Lease: timing.Lease,
			Probation: timing.Probation, ResizeDelay: timing.ResizeDelay, Heartbeat: timing.Heartbeat,
		},
		Records: Records{InitialVersions: 1},
		Load:    Workload{LookupTimeout: 10 * time.Second},
		Churn:   Churn{SessionDistribution: SessionWeibull, SessionShape: 1},
		Attack:  Attack{ShareBasis: BasisInitial, IdentitiesPerAddress: 1},
		Expect:  Expect{AuditTimeout: 2 * time.Minute},
	}
}

// Override applies command-line options. A peerCount of zero and a nil seed keep the file's values.
func (s *Scenario) Override(peerCount int, seed *uint64) error {
	if peerCount != 0 {
		s.Network.Peers = []int{peerCount}
	}
	if seed != nil {
		s.Seed = *seed
	}
	return s.validate()
}
