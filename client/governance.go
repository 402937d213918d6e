package client

import (
	"context"
	"fmt"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/trust"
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

// GetScheduledUpgrade returns the upgrade that governance has scheduled for a future block, or zero. It has no proof, so it
// fails with ErrUnavailable unless a quorum of endpoints that have reached minGovernanceSequence agrees.
func (l *Ledger) GetScheduledUpgrade(ctx context.Context, minGovernanceSequence uint64) (agreed protocol.Upgrade, err error) {
	type statusClaim struct {
		endpoint *Endpoint
		status   *proofrelayv1.GetStatusResponse
	}
	requestClaim := func(ctx context.Context, endpoint *Endpoint) (statusClaim, error) {
		status, err := getStatusMethod.callAt(ctx, endpoint, new(proofrelayv1.GetStatusRequest))
		return statusClaim{endpoint, status}, err
	}
	agreement := trust.Agreement[protocol.Upgrade]{Roster: l.roster}
	hasQuorum := false
	err = queryQuorum(ctx, l, awaitAll, requestClaim, func(claim statusClaim) quorumAction {
		status := claim.status
		upgrade := protocol.Upgrade{Version: protocol.Version(status.GetNextProtocolVersion()), ActivationHeight: status.GetActivationHeight()}
		if !status.GetReady() || status.GetGovernanceSequence() < minGovernanceSequence || !agreement.AddVote(claim.endpoint.party, upgrade) {
			return awaitAll
		}
		agreed = upgrade
		hasQuorum = true
		return stopWaiting
	})
	if err == nil && !hasQuorum {
		err = fmt.Errorf("%w: no quorum agrees on the scheduled upgrade of ledger %s", ErrUnavailable, l.ID())
	}
	return agreed, err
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
