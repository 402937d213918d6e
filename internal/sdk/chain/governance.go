package chain

import (
	"context"
	"fmt"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetProtocolVersion returns the proven protocol version of the ledger's latest block. A header alone does not
// show it, because versions 2 and 3 have the same trailer.
func (l *Ledger) GetProtocolVersion(ctx context.Context) (protocol.Version, error) {
	entry, err := l.QueryStateEntry(ctx, protocol.BuildVersionKey())
	if err != nil {
		return 0, err
	}
	upgrade, err := protocol.DecodeUpgrade(entry.Value.Encoded)
	return max(upgrade.Version, entry.Header.Trailer.Version()), err
}

// GetScheduledUpgrade returns the upgrade that governance has scheduled for a future block, or zero. It has no proof, so it
// fails with ErrUnavailable unless a quorum of endpoints that have reached minGovernanceSequence agrees.
func (l *Ledger) GetScheduledUpgrade(ctx context.Context, minGovernanceSequence uint64) (agreed protocol.Upgrade, err error) {
	type statusClaim struct {
		endpoint *remote.Endpoint
		status   *proofrelayv1.GetStatusResponse
	}
	requestClaim := func(ctx context.Context, endpoint *remote.Endpoint) (statusClaim, error) {
		status, err := remote.GetStatusMethod.CallAt(ctx, endpoint, new(proofrelayv1.GetStatusRequest))
		return statusClaim{endpoint, status}, err
	}
	agreement := trust.Agreement[protocol.Upgrade]{Roster: l.Roster}
	hasQuorum := false
	err = remote.QueryQuorum(ctx, l.Group, remote.AwaitAll, requestClaim, func(claim statusClaim) remote.QuorumAction {
		status := claim.status
		upgrade := protocol.Upgrade{Version: protocol.Version(status.GetNextProtocolVersion()), ActivationHeight: status.GetActivationHeight()}
		if !status.GetReady() || status.GetGovernanceSequence() < minGovernanceSequence || !agreement.AddVote(claim.endpoint.Party, upgrade) {
			return remote.AwaitAll
		}
		agreed = upgrade
		hasQuorum = true
		return remote.StopWaiting
	})
	if err == nil && !hasQuorum {
		err = fmt.Errorf("%w: no quorum agrees on the scheduled upgrade of ledger %s", sdkerr.ErrUnavailable, l.ID())
	}
	return agreed, err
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
