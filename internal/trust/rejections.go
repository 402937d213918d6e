package trust

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// RejectionTally finds what a quorum of Roster says of one rejected transaction, so that no minority chooses a
// rejection's code or text.
type RejectionTally struct {
	Roster Roster
	// Confirmed is nil until a quorum has given one code.
	Confirmed *protocol.Rejection
	// HasText means that a quorum has given exactly Confirmed. Honest texts can differ, for example in a height.
	HasText bool

	codes Agreement[protocol.Code]
	texts Agreement[protocol.Rejection]
}

// AddRejection counts the answer of party.
func (t *RejectionTally) AddRejection(party Party, rejection *protocol.Rejection) {
	t.codes.Roster = t.Roster
	t.texts.Roster = t.Roster
	switch {
	case t.HasText:
	case t.texts.AddVote(party, *rejection):
		t.Confirmed = rejection
		t.HasText = true
	case t.codes.AddVote(party, rejection.Code):
		reason := fmt.Sprintf("the endpoints agree on the code %s, but not on its details", rejection.Code)
		t.Confirmed = &protocol.Rejection{Code: rejection.Code, Reason: reason}
	}
}
