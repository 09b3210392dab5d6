package fanout

import (
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// The excess level of a member rises from 0 to 1 over excessRange, from minExcessUtilization or from excessMargin above the reference.
const minExcessUtilization, excessMargin, excessRange = 0.75, 0.05, 0.08

// ComputeReferenceUtilization returns the processor utilization that at most config.FaultLimit() members exceed, or zero
// if it is unknown. False reports cannot move it beyond the honest ones.
// Only a monitor gets enough reports.
func ComputeReferenceUtilization(e env.Env, t rpc.Transport, config *ring.Config) float64 {
	percents := make([]uint8, 0, ring.MaxGroupSize)
	for _, member := range config.Members {
		link := t.GetLink(member.ID)
		if member.ID == t.Self() {
			link.ProcessorPercent = rpc.MeasureProcessorPercent(e)
		}
		if link.ProcessorPercent != 0 {
			percents = append(percents, link.ProcessorPercent)
		}
	}
	if len(percents) < config.Quorum() {
		return 0
	}
	slices.Sort(percents)
	return float64(percents[len(percents)-1-config.FaultLimit()]) / 100
}

// ComputeExcessLevel returns the share, from 0 to 1, of its optional work that a member with utilization should leave to the
// other members. reference is the result of ComputeReferenceUtilization, so a general overload gives zero.
func ComputeExcessLevel(utilization, reference float64) float64 {
	if reference == 0 {
		return 0
	}
	return min(max((utilization-max(minExcessUtilization, reference+excessMargin))/excessRange, 0), 1)
}

// ComputeOwnExcessLevel returns the ComputeExcessLevel of the local peer in config. It takes the highest reference that a
// leader has sent, because heartbeats lag behind a general rise of the load, and reach only monitors.
func ComputeOwnExcessLevel(e env.Env, t rpc.Transport, config *ring.Config) float64 {
	utilization := e.GetProcessorUtilization()
	if utilization <= minExcessUtilization {
		return 0
	}
	reference := ComputeReferenceUtilization(e, t, config)
	for _, member := range config.Members {
		reference = max(reference, float64(t.GetLink(member.ID).ReferencePercent)/100)
	}
	return ComputeExcessLevel(utilization, reference)
}

// ListOverloadedMembers returns the members of config with an excess level of at least a half. They are at most
// config.FaultLimit(), but members that have failed can make a quorum need them.
func ListOverloadedMembers(e env.Env, t rpc.Transport, config *ring.Config) (overloaded ring.Slots) {
	reference := ComputeReferenceUtilization(e, t, config)
	for slot, member := range config.Members {
		utilization := float64(t.GetLink(member.ID).ProcessorPercent) / 100
		if member.ID == t.Self() {
			utilization = e.GetProcessorUtilization()
		}
		if ComputeExcessLevel(utilization, reference) >= 0.5 {
			overloaded = overloaded.With(slot)
		}
	}
	return overloaded
}
