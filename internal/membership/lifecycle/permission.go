package lifecycle

// Conditions are the inputs of GetVotePermission besides the State.
type Conditions struct {
	// AllowsPartialVotes says that no predecessor can save a write: the configuration is a proven recovery, or an
	// ordinary successor whose predecessor has retired. See spec/partial.pml.
	AllowsPartialVotes bool
	// IsLoading says that the loader of a reset has not opened the range.
	IsLoading bool
	// IsListExhausted says that the configuration has no candidates left for its vacancies.
	IsListExhausted bool
	// IsFenced says that the peer holds no write lease for the range. See spec/fence.pml.
	IsFenced bool
	// AwaitsQuorum says that the member has restarted, and gives a quorum time to catch up too.
	AwaitsQuorum bool
	// IsContinuing says that the member counts in a joint quorum, and is neither frozen nor promised in a successor,
	// whose next takeover could else miss the write. See spec/joint.pml.
	IsContinuing bool
}

// Read is the kind of vote that a member may give on a read.
type Read uint8

// The votes on reads.
const (
	ReadNone Read = iota
	// ReadPartial vouches only for the member's own acknowledgements.
	ReadPartial
	// ReadFull vouches for every saved write.
	ReadFull
)

// Write is what a member may do with a write.
type Write uint8

// The treatments of writes.
const (
	WriteNone Write = iota
	// WriteStoreOnly stores the write without a vote, so that the takeover need not copy it.
	WriteStoreOnly
	// WriteLoad acknowledges only the writes of the loader.
	WriteLoad
	// WriteJoint acknowledges on behalf of the successor too.
	WriteJoint
	// WriteOrdinary acknowledges.
	WriteOrdinary
)

// Permission holds the votes that a member may give now.
type Permission struct {
	Read  Read
	Write Write
}

// GetVotePermission is the only rule for votes.
func (s State) GetVotePermission(c Conditions) Permission {
	read := s.GetCoverage(c.AllowsPartialVotes)
	write := s.getWrite(c, read)
	switch {
	case c.IsLoading && write == WriteOrdinary:
		// The loader needs no fence: a later reset refuses its commit.
		return Permission{Write: WriteLoad}
	case c.IsLoading:
		return Permission{}
	case c.IsFenced || c.IsListExhausted:
		return Permission{Read: read}
	default:
		return Permission{read, write}
	}
}

// GetCoverage returns what the member can vouch for, also to other members while its group is loading.
func (s State) GetCoverage(allowsPartialVotes bool) Read {
	switch stage := s.GetStage(); {
	case stage <= StageFrozen && s.Has(CaughtUp):
		return ReadFull
	case s.Has(Joined) && allowsPartialVotes && stage <= StageFrozen:
		return ReadPartial
	default:
		return ReadNone
	}
}

// getWrite lets only a member that votes on reads acknowledge, because a later read must find the write there.
func (s State) getWrite(c Conditions, read Read) Write {
	switch stage := s.GetStage(); {
	case read == ReadNone && stage == StageCatchingUp && s.Has(Activated) && !s.Has(TookOver):
		return WriteStoreOnly
	case read == ReadNone || c.AwaitsQuorum:
		return WriteNone
	case stage == StageActive || stage < StageActive && c.AllowsPartialVotes:
		return WriteOrdinary
	case stage == StageFrozen && read == ReadFull && c.IsContinuing:
		return WriteJoint
	default:
		return WriteNone
	}
}
