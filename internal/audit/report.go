package audit

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// Promise names the guarantee that a Violation breaks.
type Promise string

const (
	// PromiseOneOutcome is P2: a packet is credited once or refunded after a proven timeout, never both.
	PromiseOneOutcome Promise = "P2"
	// PromiseBackedSupply is P3: outstanding vouchers never exceed the escrowed funds.
	PromiseBackedSupply Promise = "P3"
	// PromiseOrderedDelivery is P4: an ordered channel credits packets in sequence, with no gap.
	PromiseOrderedDelivery Promise = "P4"
)

// MaxViolations is the most violations that a Report lists.
const MaxViolations = 100

// Violation is a broken promise and the finalized block that shows it.
type Violation struct {
	Promise  Promise `json:"promise"`
	LedgerID string  `json:"ledger_id"`
	Height   uint64  `json:"height"`
	// Evidence names the packet or denom, and the conflicting heights and values.
	Evidence string `json:"evidence"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s is violated at %s height %d: %s", v.Promise, v.LedgerID, v.Height, v.Evidence)
}

// LedgerReport describes the checked blocks of one ledger. The packet counts are of packets that
// this ledger sent.
type LedgerReport struct {
	LedgerID string `json:"ledger_id"`
	// FirstHeight and LastHeight bound the checked blocks. None was checked if FirstHeight is higher.
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`

	SentPackets         int `json:"sent_packets"`
	CreditedPackets     int `json:"credited_packets"`
	AcknowledgedPackets int `json:"acknowledged_packets"`
	RefundedPackets     int `json:"refunded_packets"`
	// PendingPackets were sent in the checked blocks, and are neither acknowledged nor refunded.
	PendingPackets int `json:"pending_packets"`
	// UncheckedPackets were credited or settled in the checked blocks, but part of their history is pruned.
	UncheckedPackets int `json:"unchecked_packets"`

	// Supplies are those at LastHeight.
	Supplies []protocol.DenomSupply `json:"supplies"`
}

// Report is the result of an audit.
type Report struct {
	Ledgers [2]LedgerReport `json:"ledgers"`
	// HistoryPruned means that the audit does not start at genesis, and says nothing about the
	// blocks below each FirstHeight.
	HistoryPruned bool `json:"history_pruned"`
	// Violations lists the first MaxViolations of ViolationCount.
	Violations     []Violation `json:"violations"`
	ViolationCount int         `json:"violation_count"`
}
