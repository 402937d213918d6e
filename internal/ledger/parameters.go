package ledger

import (
	"time"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/protocol"
)

// Parameters are the constants that genesis fixes for one ledger. They must not be modified.
type Parameters struct {
	NetworkID      protocol.Hash
	LedgerID       string
	CounterpartyID string
	// Denoms are those of the genesis, by bank.DenomIndex. State.LedgerParameters has the current ones.
	Denoms []genesis.Denom
	// MaxValidityBlocks bounds how far valid_until_height may be above the including block.
	MaxValidityBlocks uint64
	// MaxTimeoutBlocks bounds how far timeout_height may be above the latest verified height, in version 2.
	MaxTimeoutBlocks uint64

	view        genesis.View
	genesisHash protocol.Hash
	// recentBlockCount is the number of counterparty blocks whose batches satisfy IsRecent.
	recentBlockCount uint64
}

// NewParameters returns the parameters of the host of view, which is from a validated genesis.
func NewParameters(view genesis.View) *Parameters {
	counterpartySchedule := protocol.Schedule{BlockInterval: view.Counterparty.BlockInterval.Duration}
	return &Parameters{
		NetworkID:         view.NetworkID,
		LedgerID:          view.Host.ID,
		CounterpartyID:    view.Counterparty.ID,
		Denoms:            view.ListDenoms(),
		MaxValidityBlocks: protocol.GetMaxValidityBlocks(view.Schedule.BlockInterval),
		MaxTimeoutBlocks:  counterpartySchedule.CountBlocks(protocol.MaxTimeout),
		view:              view,
		genesisHash:       view.ComputeHash(),
		recentBlockCount:  counterpartySchedule.CountRecentBlocks(view.Schedule),
	}
}

// BlockInterval returns the time between this ledger's slots.
func (p *Parameters) BlockInterval() time.Duration { return p.view.Schedule.BlockInterval }

// Identity returns the identity by which this ledger's headers verify.
func (p *Parameters) Identity() protocol.LedgerIdentity { return p.view.HostIdentity() }

// CounterpartyIdentity returns the identity by which the counterparty's headers verify.
func (p *Parameters) CounterpartyIdentity() protocol.LedgerIdentity {
	return p.view.CounterpartyIdentity()
}

// Outbound returns the route from this ledger to the counterparty.
func (p *Parameters) Outbound() protocol.Route {
	return protocol.Route{NetworkID: p.NetworkID, SourceID: p.LedgerID, DestinationID: p.CounterpartyID}
}

// Inbound returns the route from the counterparty to this ledger.
func (p *Parameters) Inbound() protocol.Route { return p.Outbound().Reverse() }
