package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/scenario"
)

// Digest is the mergeable form of the Measurements of one or more machines. Its size does not
// grow with the number of operations.
type Digest struct {
	Counters
	// Intervals has an entry for each selection that the report of the scenario reads.
	Intervals map[selection]Interval
	Polls     map[time.Duration]Poll
	// Machines has the samples of each machine, by index.
	Machines map[int][]Usage
	// The process histograms are in MB and in percent of a core.
	Memory, OneSlotMemory, CPU Histogram
}

// NewDigest condenses m.
func NewDigest(s *scenario.Scenario, m *Measurements, machineIndex int) *Digest {
	d := &Digest{
		Counters: m.Counters, Intervals: map[selection]Interval{}, Polls: map[time.Duration]Poll{},
		Machines: map[int][]Usage{}, Memory: Histogram{}, OneSlotMemory: Histogram{}, CPU: Histogram{},
	}
	for _, selected := range listSelections(s) {
		d.Intervals[selected] = m.measureInterval(selected)
	}
	for _, usage := range m.Machine {
		index := machineIndex + usage.SimulatedIndex
		d.Machines[index] = append(d.Machines[index], usage)
	}
	for _, poll := range m.Polls {
		d.Polls[poll.Time] = poll
	}
	for _, resources := range m.Resources {
		d.Memory.Add(float64(resources.MemoryBytes) / bytesPerMB)
		d.CPU.Add(resources.CPUShare * 100)
		if resources.SlotCount == 1 {
			d.OneSlotMemory.Add(float64(resources.MemoryBytes) / bytesPerMB)
		}
	}
	return d
}

// summarizeKeys describes the lookups of selected that the filter named keys accepts.
func (d *Digest) summarizeKeys(selected selection, keys string) Latency {
	return NewLatency(d.Intervals[selected.restrictKeys(keys)].Lookups)
}

func (d *Digest) summarizeClients(selected selection, clients string) Latency {
	return NewLatency(d.Intervals[selected.restrictClients(clients)].Lookups)
}

// computeLookupRates returns the rates per second of all lookups that started in selected, and of those that succeeded.
func (d *Digest) computeLookupRates(selected selection) (offered, goodput Number) {
	lookups, seconds := NewLatency(d.Intervals[selected].Lookups), (selected.To - selected.From).Seconds()
	return Number(float64(lookups.Count) / seconds), Number(lookups.countSuccesses() / seconds)
}

func listSelections(s *scenario.Scenario) []selection {
	all := selection{To: s.Duration}
	selections := []selection{all.restrictKeys(scenario.KeysAbsent), all.restrictClients(scenario.ClientsCold), all.restrictClients(scenario.ClientsWatch)}
	for _, selected := range append(splitTimeline(s), all) {
		selections = append(selections, selected, selected.restrictKeys(scenario.KeysPopular), selected.restrictKeys(scenario.KeysUnpopular))
	}
	for index := range s.Expect.Windows {
		selections = append(selections, splitWindow(&s.Expect.Windows[index])...)
	}
	return selections
}

// Merge adds the digest of other machines. Both must come from one scenario, and d from NewDigest.
func (d *Digest) Merge(other *Digest) {
	d.merge(&other.Counters)
	for selected, interval := range d.Intervals {
		interval.merge(other.Intervals[selected])
		d.Intervals[selected] = interval
	}
	for at, poll := range other.Polls {
		merged := d.Polls[at]
		merged.merge(poll)
		d.Polls[at] = merged
	}
	maps.Copy(d.Machines, other.Machines)
	AddCounts(d.Memory, other.Memory)
	AddCounts(d.OneSlotMemory, other.OneSlotMemory)
	AddCounts(d.CPU, other.CPU)
}

// merge keeps the receiver's Backend and Ring.
func (c *Counters) merge(other *Counters) {
	c.Setup.GenesisSeconds = max(c.Setup.GenesisSeconds, other.Setup.GenesisSeconds)
	c.Setup.PreloadSeconds = max(c.Setup.PreloadSeconds, other.Setup.PreloadSeconds)
	c.Setup.PreloadedVersions += other.Setup.PreloadedVersions
	c.Produced.merge(&other.Produced)
	c.Population.add(other.Population)
	c.Messages.Merge(other.Messages)
	c.GCPercent = cmp.Or(c.GCPercent, other.GCPercent)
	c.AttackActions = AddCounts(c.AttackActions, other.AttackActions)
	for _, cause := range slices.Sorted(maps.Keys(other.Errors)) {
		c.addErrors(cause, other.Errors[cause])
	}
	c.PeakNATMappings = max(c.PeakNATMappings, other.PeakNATMappings)
	c.PeakStoredBytes = max(c.PeakStoredBytes, other.PeakStoredBytes)
	c.AuditedKeys += other.AuditedKeys
	c.UnreadableKeys = append(c.UnreadableKeys, other.UnreadableKeys...)
	c.Supervisor = append(c.Supervisor, other.Supervisor...)
	c.ProcessFailures = append(c.ProcessFailures, other.ProcessFailures...)
	c.PausedSeconds = AddCounts(c.PausedSeconds, other.PausedSeconds)
	c.RestartedMachines = append(c.RestartedMachines, other.RestartedMachines...)
	for _, note := range other.Notes {
		if len(c.Notes) < maxNotes && !slices.Contains(c.Notes, note) {
			c.Notes = append(c.Notes, note)
		}
	}
}

func (p *Population) add(other Population) {
	p.Departures += other.Departures
	p.NewPeers += other.NewPeers
	p.Returns += other.Returns
	p.AddressChanges += other.AddressChanges
	p.DiskFaults += other.DiskFaults
	p.DiskFaultExits += other.DiskFaultExits
}

// replayPolls returns the health at each poll of the measurement, and the ring at its end.
func (d *Digest) replayPolls() (series []Health, r Ring) {
	r = Ring{RingParameters: d.Ring}
	for _, at := range slices.Sorted(maps.Keys(d.Polls)) {
		if d.Polls[at].IsAudit {
			break
		}
		if health := r.Observe(d.Polls[at]); at >= 0 {
			series = append(series, health)
		}
	}
	return series, r
}
