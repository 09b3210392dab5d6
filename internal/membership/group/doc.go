// Package group runs a peer's memberships: failure detection, agreement on the next
// configuration, handoff, splits, merges and recovery.
//
// The code is level-triggered. Messages and timers only add facts to a view; advance and tick
// then take every step that the facts allow. Facts are self-certifying, are pushed through
// collectors, and are pulled from random members while a transition is incomplete.
//
// The file names give the topic, and the rules that need no I/O are in the package on the right:
//
//	vote*        when a member answers a read or acknowledges a write   lifecycle, fence
//	failure_*    what it reports about the other members                detector
//	epoch_*      when the group decides a successor, and which          planner, agreement, candidates
//	handoff*     how the successor takes the records over
//	recovery_*   how a stalled group requests its recovery              planner, recovery
//	order*       how a group orders that of the range before it         recovery
//	reset_*      the old and the new members of a reset                 former
//	gossip*      how statements and configurations spread               gossip
//	contact.go   relays and changed addresses                           contacts
//	supervisor_* announcements and countersignatures
//	state.go     what survives a restart                                stored
//
// docs/membership.md explains the protocol. The rules below are those that it leaves out; f is the
// fault limit.
//
// # Catching up
//
// A member that is too late for the checkpoint merges f + 1 ready members, of which one is honest.
// A restarted member merges a quorum of ready members that have not retired. Frozen members do not
// count unless it is frozen itself, so it must learn their decision first. Members that have not
// caught up count only when too few others run, and an old disk that is counted that way counts
// against f. A member refuses writes for a limited time until it knows that a quorum has caught up,
// so that the stores stay equal while a whole group restarts.
//
// A peer with a copied store takes a new identity, because catching up would restore neither the acknowledgements
// of writes in progress nor its signatures.
//
// # Merges
//
// The lower half copies the upper half and commits to absorb it. The upper half releases its range, which freezes
// it. Each of its members confirms the release unless it has signed a recovery plan in that epoch, and
// signs none until the merge is overdue. Until then, a quorum of confirmations excludes a recovery of the
// upper half alone. The lower half then decides the merged configuration, which is active when both
// have retired.
//
// # Recovery
//
// A plan replaces the stalled configuration and every later one that its signer knows: decided
// successors, the other half of a merge, and earlier orders. A member promises only to an order that
// replaces all of those. Survivors cannot tell whether the missing members of an ordered successor
// have saved writes there, so every later recovery needs its promises and state too. When a plan cannot
// name them all, the latest proven one stands for those that it replaces.
//
// An order can arrive after the handoff that it was to replace. It binds every configuration that it
// names until it is void: one of them has handed its range to a configuration that the order leaves
// out, as f + 1 ready statements there show. That handoff took members that never promise to the
// order, so the order can never be proven, and the next plan lists it as void.
//
// A recovery must outrank everything that its predecessors can have decided, or its members would
// drop it for a merge that never finds its sources. A merge takes the higher generation of its
// halves, so the other half first reserves that generation in an epoch of its own, and a recovery
// takes one above the reservation.
package group
