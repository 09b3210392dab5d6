package routing

import (
	"time"

	"pollen.example/pollen/internal/format/ring"
)

const (
	// budgetCapacity is the number of requests that may be unanswered at once. Background work leaves half of it.
	budgetCapacity = 64
	// A process whose requests all fail sends one each peerRefillInterval, which is less than a calm peer sends. Of those, one
	// each centralRefillInterval goes to a bootstrap peer or a supervisor, which all peers share.
	peerRefillInterval    = 8 * time.Second
	centralRefillInterval = 20 * time.Second
	// newRefillInterval replaces both until the process has a route, since it then has nobody else to ask.
	newRefillInterval = 2 * time.Second
	// timelyReplyTime separates the replies that earn a further request from those that return lateRefund of their own.
	timelyReplyTime = 2 * pathTimeout
	lateRefund      = 0.25
)

// requestBudget limits the requests for routes, rows and IDs by their success. Hedges and searches would otherwise
// multiply when all peers are slow, and keep them slow.
type requestBudget struct {
	// spent is the number of requests that the budget lacks of its capacity at updatedAt.
	spent     float64
	updatedAt time.Duration
}

func (b *requestBudget) add(now, refillInterval time.Duration, cost float64) {
	b.spent = max(max(b.spent-float64(now-b.updatedAt)/float64(refillInterval), 0)+cost, 0)
	b.updatedAt = now
}

// addCost charges the budgets, or refunds a negative cost.
func (r *Router) addCost(cost float64, isCentral bool) {
	now, peerInterval, centralInterval, centralCost := r.env.Now(), peerRefillInterval, centralRefillInterval, 0.0
	if len(r.table.routes) == 0 {
		peerInterval, centralInterval = newRefillInterval, newRefillInterval
	}
	if isCentral {
		centralCost = cost
	}
	r.peerBudget.add(now, peerInterval, cost)
	r.centralBudget.add(now, centralInterval, centralCost)
}

// hasBudget reports whether one more request may go to a bootstrap peer or supervisor if isCentral, or else to another peer.
func (r *Router) hasBudget(isCentral, isBackground bool) bool {
	r.addCost(0, false)
	limit := float64(budgetCapacity)
	if isBackground {
		limit /= 2
	}
	return r.peerBudget.spent+1 <= limit && (!isCentral || r.centralBudget.spent+1 <= limit)
}

// chargeRequest charges a request to the peer to. The caller passes its outcome to the result.
func (r *Router) chargeRequest(to ring.Contact) (recordOutcome func(isAnswered bool)) {
	startedAt, isCentral := r.env.Now(), r.isCentral(to)
	r.addCost(1, isCentral)
	return func(isAnswered bool) {
		switch {
		case !isAnswered:
		case r.env.Now()-startedAt <= timelyReplyTime:
			r.addCost(-2, isCentral)
		default:
			r.addCost(-lateRefund, isCentral)
		}
	}
}

func (r *Router) isCentral(peer ring.Contact) bool {
	for _, bootstrap := range r.bootstrap.peers {
		if bootstrap.Address == peer.Address {
			return true
		}
	}
	return r.network.IsSupervisor(peer.ID)
}
