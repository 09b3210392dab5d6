package recovery

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/membership/gossip"
)

// maxPlans is the number of signed plans that a member can still match with an order. Up to
// maxRequestedPlans of them are kept because they were requested.
const (
	maxPlans          = 8
	maxRequestedPlans = 6
)

// Plan is a successor that the member has signed.
type Plan struct {
	ring.Succession
	// IsRequested is set once enough members have signed it that it may be ordered.
	IsRequested bool
}

// Code implements wire.Value.
func (p *Plan) Code(c *wire.Codec) {
	p.Succession.Code(c)
	c.Flags(&p.IsRequested)
}

// Plans are the plans of one member, the oldest first.
type Plans []*Plan

// Code implements wire.Value.
func (p *Plans) Code(c *wire.Codec) { wire.SliceFunc(c, (*[]*Plan)(p), maxPlans, wire.Ref[Plan]) }

// Find returns the plan whose successor has hash, or nil.
func (p *Plans) Find(hash ring.Hash) *ring.Succession {
	for _, plan := range *p {
		if plan.Config.Hash() == hash {
			return &plan.Succession
		}
	}
	return nil
}

// Add appends plan, and evicts another at the limit.
func (p *Plans) Add(plan *Plan) {
	if len(*p) == maxPlans {
		requested := slices.DeleteFunc(slices.Clone(*p), func(held *Plan) bool { return !held.IsRequested })
		evictsRequested := len(requested) > maxRequestedPlans
		index := slices.IndexFunc(*p, func(held *Plan) bool { return held.IsRequested == evictsRequested })
		*p = slices.Delete(*p, index, index+1)
	}
	*p = append(*p, plan)
}

// SelectBest returns the latest plan that a majority of config has signed in the reports of pool, or
// else the one with the most signers, and their signatures. It returns nil below minSignerCount.
func (p *Plans) SelectBest(config *ring.Config, pool *gossip.Pool, minSignerCount int) (best *Plan, signatures *ring.Certificate) {
	var stalls gossip.Pool
	for statement := range pool.All(ring.ClaimReport) {
		if statement.Report.Stall != nil {
			stalls.Add(statement.Report.Stall)
		}
	}
	for _, plan := range *p {
		claim := ring.Claim{Kind: ring.ClaimStall, Subject: plan.Config.Hash()}
		if count := stalls.ListSigners(claim).Count(); count >= minSignerCount {
			best, signatures, minSignerCount = plan, stalls.Certify(claim, min(count, config.StrictMajority())), min(count, config.Majority())
		}
	}
	return best, signatures
}
