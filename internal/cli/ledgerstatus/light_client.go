package ledgerstatus

import (
	"fmt"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/protocol"
)

// LightClientReport describes the light client that Host keeps of Counterparty.
type LightClientReport struct {
	Host           string        `json:"host"`
	Counterparty   string        `json:"counterparty"`
	Frozen         bool          `json:"frozen"`
	LatestHeight   uint64        `json:"latest_height"`
	ValidatorsHash protocol.Hash `json:"validators_hash"`
	// LagBlocks is the distance to the counterparty's tip, if that was queried.
	LagBlocks *uint64 `json:"lag_blocks,omitempty"`
}

// NewLightClientReport describes the light client in summary, which is a block summary of host.
func NewLightClientReport(host *client.Ledger, summary *protocol.BlockSummary) LightClientReport {
	return LightClientReport{
		Host: host.ID(), Counterparty: host.Counterparty().ID(),
		Frozen: summary.ClientFrozen, LatestHeight: summary.ClientHeight, ValidatorsHash: summary.ClientValidatorsHash,
	}
}

func (r *LightClientReport) setLag(counterpartyHeight uint64) {
	r.LagBlocks = new(max(counterpartyHeight, r.LatestHeight) - r.LatestHeight)
}

// FormatState returns "frozen" or "active".
func (r *LightClientReport) FormatState() string {
	if r.Frozen {
		return "frozen"
	}
	return "active"
}

// CheckNotFrozen returns an error with console.ExitViolation if summary shows that the light client on host is frozen.
func CheckNotFrozen(host *client.Ledger, summary *protocol.BlockSummary) error {
	if summary.ClientFrozen {
		return console.NewExitError(console.ExitViolation, fmt.Errorf("the light client on %s is frozen: %s misbehaved, or governance froze it",
			host.ID(), host.Counterparty().ID()))

	}
	return nil
}
