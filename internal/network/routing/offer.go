package routing

import (
	"slices"

	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// offerWidth is the number of neighbours, and of bootstrap peers, that receive one offer.
const offerWidth = 4

// OfferRoute names the cached route ref to random peers that searches for its range ask: members of the closest
// other group, and bootstrap peers if the ring is so small that those keep a route to every range.
func (r *Router) OfferRoute(ref ring.Ref) {
	offer, random := &message.RouteOffer{Ref: ref}, r.env.Random()
	neighbour := r.table.findBest(func(other *Route) int {
		if other.Config.Prefix.Overlaps(ref.Prefix) {
			return -1
		}
		return int(other.Config.Prefix.CommonLength(ref.Prefix))
	})
	if neighbour != nil {
		slots := slices.Collect(neighbour.Monitors.All())
		for _, index := range random.Perm(len(slots))[:min(offerWidth, len(slots))] {
			r.transport.Send(neighbour.Contact(slots[index]), offer)
		}
	}
	if !directory.Layout(ref.Prefix.Length).HasOnePage() {
		return
	}
	for _, index := range random.Perm(len(r.bootstrap.peers))[:min(offerWidth, len(r.bootstrap.peers))] {
		// A known ID is obsolete if the bootstrap peer has lost its disk.
		r.discoverBootstrapID(index, func(err error) {
			if err == nil {
				r.transport.Send(r.bootstrap.peers[index].Contact, offer)
			}
		})
	}
}

// handleRouteOffer accepts only routes of the held pages. Elsewhere the peer could not tell a retired one from the current one.
func (r *Router) handleRouteOffer(request *rpc.Request, offer *message.RouteOffer) {
	heldPages, _ := r.listHeldPages()
	isNew := r.table.findRef(offer.Ref) == nil && !r.table.isSuperseded(offer.Ref)
	if isNew && slices.ContainsFunc(heldPages, offer.Ref.Prefix.Overlaps) && request.Admit(overload.Work{Class: overload.ClassRead, Bytes: proofReplySize}) {
		options := rpc.CallOptions{Timeout: routeTimeout, OnBehalfOf: request, IsNamedByRequester: true}
		r.requestRoute(ring.Contact{ID: request.From}, offer.Ref.Prefix.FirstKey(), &offer.Ref, options, func(*Route, error) {})
	}
}
