package trust

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// RejectionTally finds what a quorum of Roster says of one rejected transaction, so that no minority chooses any part
// of a rejection.
type RejectionTally struct {
	Roster Roster
	// Confirmed is nil until a quorum has given one code and field. It has a value only if a quorum has given that too.
	Confirmed *protocol.Rejection
	// HasText means that a quorum has given exactly Confirmed. Honest texts can differ, for example in a height.
	HasText bool

	fields Agreement[protocol.Rejection]
	values Agreement[protocol.Rejection]
	texts  Agreement[protocol.Rejection]
}

// AddRejection counts the answer of party.
func (t *RejectionTally) AddRejection(party Party, rejection *protocol.Rejection) {
	t.fields.Roster = t.Roster
	t.values.Roster = t.Roster
	t.texts.Roster = t.Roster
	withoutReason := *rejection
	withoutReason.Reason = fmt.Sprintf("the endpoints agree on the code %s, but not on its details", rejection.Code)
	withoutValue := withoutReason
	withoutValue.Value = ""
	switch {
	case t.HasText:
	case t.texts.AddVote(party, *rejection):
		t.Confirmed = rejection
		t.HasText = true
	case t.values.AddVote(party, withoutReason):
		t.Confirmed = &withoutReason
	case t.Confirmed == nil && t.fields.AddVote(party, withoutValue):
		t.Confirmed = &withoutValue
	}
}
