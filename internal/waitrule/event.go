package waitrule

import "time"

// Stage says which ledger's block changes the state of a transaction next.
type Stage int

// Stages, in the order in which a transfer passes them.
const (
	AwaitingInclusion Stage = iota
	AwaitingCredit
	AwaitingSettlement
	Done
)

// Role says which task of a wait an Event comes from.
type Role int

// A wait runs at most one task of each role.
const (
	// RoleQuery is a query of a quorum, or no task.
	RoleQuery Role = iota
	// RolePrimary is the watch that the wallet keeps.
	RolePrimary
	// RoleProbe is a watch at another endpoint, which is asked to answer at once.
	RoleProbe
)

// EventKind says what has happened.
type EventKind int

// Kinds of an Event.
const (
	// EventTimer occurs at Wait.GetWakeTime.
	EventTimer EventKind = iota
	// EventAnswer means that the endpoint of a watch has responded without a new state.
	EventAnswer
	// EventReceipt means that a quorum of operators has signed for the submission.
	EventReceipt
	// EventProgress means that a later Stage is proven.
	EventProgress
	// EventEvidence has a signed header of the ledger that decides the next state.
	EventEvidence
	// EventSilence means that the primary endpoint has missed a ping.
	EventSilence
	// EventFailure, and each kind below it, has ended a watch.
	EventFailure
	// EventOverload means that the endpoint refuses work for now.
	EventOverload
	// EventUnproven means that the endpoint claims a state without a proof, such as a rejection.
	EventUnproven
	// EventUnconfirmed means that the endpoint has a proof, but no quorum could be asked for the validator set.
	EventUnconfirmed
)

// Event is an input of Wait.HandleEvent.
type Event struct {
	Kind EventKind
	Role Role
	Time time.Time
	// Jitter is a random number in [0, 1).
	Jitter float64

	// IsValidator, with EventAnswer, means that the endpoint does not resend the transaction, as a gateway does.
	IsValidator bool
	// IsPastLastHeight, with EventAnswer, means that the endpoint claims a height at which the transaction has expired or timed out.
	IsPastLastHeight bool
	// Stage goes with EventProgress.
	Stage Stage
	// BlockTime is that of the block that has started Stage, if it is known, or that of the evidence's header.
	BlockTime time.Time
	// SignedTime, with EventEvidence, is when a quorum of operators had no later block, or zero.
	SignedTime time.Time
	// ProvesAbsence, with EventEvidence, means that no block up to that header has the next state.
	ProvesAbsence bool
}

// Actions is the output of Wait.HandleEvent. The caller performs them in the order of the fields.
type Actions struct {
	// PromoteProbe ends the primary watch, and makes the probe the primary.
	PromoteProbe bool
	// CancelProbe ends the probe.
	CancelProbe bool
	// StartProbe ends any probe, and starts one at the next endpoint.
	StartProbe bool
	// SendCopy submits the transaction to another operator, without a watch.
	SendCopy bool
	// SendPing tests the connection of the primary watch.
	SendPing bool
	// StartQuery asks a quorum for the status, unless a query is running.
	StartQuery bool
	// ReportOutage means that no watch is left for a transaction that is not included.
	ReportOutage bool
}
