package trust

import "slices"

// Party is one unit of a quorum: a listed validator, or a gateway operator with all of its processes.
type Party struct {
	IsOperator bool
	// Index is the position of the party among those of its kind.
	Index int
}

// Tally is a set of parties. The zero value is empty.
type Tally struct {
	parties        []Party
	ValidatorCount int
	OperatorCount  int
}

// Add counts party, unless t already has it.
func (t *Tally) Add(party Party) {
	if slices.Contains(t.parties, party) {
		return
	}
	t.parties = append(t.parties, party)
	t.countParty(party)
}

// countParty is Add for a caller that passes no party twice.
func (t *Tally) countParty(party Party) {
	if party.IsOperator {
		t.OperatorCount++
	} else {
		t.ValidatorCount++
	}
}

// CountParties returns the number of parties of both kinds.
func (t *Tally) CountParties() int { return t.ValidatorCount + t.OperatorCount }

// Roster describes the parties that are listed for one ledger.
type Roster struct {
	ValidatorCount int
	OperatorCount  int
	// HasSingleMember means that the pinned validator set has one member.
	HasSingleMember bool
}

// CountParties returns the number of parties of both kinds.
func (r Roster) CountParties() int { return r.ValidatorCount + r.OperatorCount }

// ComputeQuorumSize returns how many of listedCount parties of one kind make a quorum.
func ComputeQuorumSize(listedCount int) int { return max(2, listedCount/3+1) }

// IsQuorum reports whether tally is assumed to include an honest party. The two kinds never add up: the
// assumption bounds the dishonest share of each kind, so one dishonest party of each is within it.
func (r Roster) IsQuorum(tally Tally) bool {
	switch {
	case tally.ValidatorCount >= ComputeQuorumSize(r.ValidatorCount), tally.OperatorCount >= ComputeQuorumSize(r.OperatorCount):
		return true
	case r.HasSingleMember && r.ValidatorCount == 1 && tally.ValidatorCount == 1:
		// The only validator of a ledger can finalize anything, so a second party would add no guarantee.
		return true
	default:
		// A roster with at most one party of each kind has nobody else to ask.
		return tally.CountParties() > 0 && tally.CountParties() == r.CountParties()
	}
}

// Agreement finds a value that a quorum of Roster gives.
type Agreement[V comparable] struct {
	Roster  Roster
	tallies map[V]Tally
}

// AddVote records that party gave value, and reports whether a quorum has now given it.
func (a *Agreement[V]) AddVote(party Party, value V) (hasQuorum bool) {
	if a.tallies == nil {
		a.tallies = make(map[V]Tally)
	}
	tally := a.tallies[value]
	tally.Add(party)
	a.tallies[value] = tally
	return a.Roster.IsQuorum(tally)
}
