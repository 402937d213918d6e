package ledger

import (
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

// Parameters are the constants that genesis fixes for one ledger. They must not be modified.
type Parameters struct {
	NetworkID      protocol.Hash
	LedgerID       string
	CounterpartyID string
	// Denoms is indexed by bank.DenomIndex: the native denoms, then the vouchers.
	Denoms []genesis.Denom
	// MaxValidityBlocks bounds how far valid_until_height may be above the including block.
	MaxValidityBlocks uint64

	view        genesis.View
	genesisHash protocol.Hash
	// recentBlockCount is the number of counterparty blocks whose batches satisfy IsRecent.
	recentBlockCount uint64
	// denomIndexes is keyed by a denom's name here, and inboundDenomIndexes by its name on the
	// counterparty.
	denomIndexes        map[string]bank.DenomIndex
	inboundDenomIndexes map[string]bank.DenomIndex
}

// NewParameters returns the parameters of the host of view, which is from a validated genesis.
func NewParameters(view genesis.View) *Parameters {
	parameters := &Parameters{
		NetworkID:           view.NetworkID,
		LedgerID:            view.Host.ID,
		CounterpartyID:      view.Counterparty.ID,
		Denoms:              view.ListDenoms(),
		MaxValidityBlocks:   protocol.GetMaxValidityBlocks(view.Schedule.BlockInterval),
		view:                view,
		genesisHash:         view.ComputeHash(),
		recentBlockCount:    protocol.Schedule{BlockInterval: view.Counterparty.BlockInterval.Duration}.CountRecentBlocks(view.Schedule),
		denomIndexes:        map[string]bank.DenomIndex{},
		inboundDenomIndexes: map[string]bank.DenomIndex{},
	}
	for index, denom := range parameters.Denoms {
		parameters.denomIndexes[denom.Name] = bank.DenomIndex(index)
		parameters.inboundDenomIndexes[parameters.Outbound().ConvertDenom(denom.Name)] = bank.DenomIndex(index)
	}
	return parameters
}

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

func (p *Parameters) countNativeDenoms() int { return len(p.view.Host.Denoms) }

func (p *Parameters) isNative(denom bank.DenomIndex) bool { return int(denom) < p.countNativeDenoms() }
