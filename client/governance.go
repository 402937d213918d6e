package client

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// GetProtocolVersion returns the proven protocol version of the ledger's latest block. A header alone does not
// show it, because versions 2 and 3 have the same trailer.
func (l *Ledger) GetProtocolVersion(ctx context.Context) (protocol.Version, error) {
	entry, err := l.queryStateEntry(ctx, protocol.BuildVersionKey())
	if err != nil {
		return 0, err
	}
	upgrade, err := protocol.DecodeUpgrade(entry.value.encoded)
	return max(upgrade.Version, entry.header.Trailer.Version()), err
}

// GetProposalExpiry returns the protocol.Governance.ValidUntilHeight of a proposal that can execute for validity,
// which is at most protocol.MaxProposalValidity. It is 0 before protocol version 3, whose proposals have no expiry.
func (l *Ledger) GetProposalExpiry(ctx context.Context, validity time.Duration) (uint64, error) {
	blockCount, err := l.countValidityBlocks(validity, protocol.MaxProposalValidity)
	if err != nil {
		return 0, err
	}
	entry, err := l.GetStateEntry(ctx, protocol.BuildVersionKey())
	if err != nil || entry.Value == nil {
		return 0, err
	}
	return entry.Height + blockCount, nil
}

// DescribeDenoms returns the proven parameters of each denom, with what remains of its flow limits.
func (l *Ledger) DescribeDenoms(ctx context.Context) ([]protocol.DenomStatus, error) {
	parameters, err := l.GetParameters(ctx)
	if err != nil {
		return nil, err
	}
	usage, err := protocol.LoadFlowUsage(parameters.Denoms, func(key []byte) ([]byte, error) {
		entry, err := l.GetStateEntry(ctx, key)
		if err != nil {
			return nil, err
		}
		return entry.Value, nil
	})
	if err != nil {
		return nil, err
	}
	return usage.DescribeDenoms(parameters.Denoms), nil
}
