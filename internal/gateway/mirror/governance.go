package mirror

import (
	"cmp"
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// sharedStateTimeout bounds the wait for state that only adds detail to an answer.
const sharedStateTimeout = 2 * time.Second

// GetBlockVersion returns the protocol version of the block at height, if that is at least 2, or 0 if the ledger's state no longer
// shows it. A header distinguishes only version 1 from the later ones.
func (l *Ledger) GetBlockVersion(ctx context.Context, height uint64) (protocol.Version, error) {
	stateHeight := max(height, l.Source.GetTipHeight())
	state, err := l.proveSharedState(ctx, protocol.BuildVersionKey(), stateHeight)
	if err != nil {
		return 0, err
	}
	switch active, err := protocol.DecodeUpgrade(state.Value); {
	case err != nil:
		return 0, err
	case height >= active.ActivationHeight:
		return max(active.Version, protocol.Version2), nil
	case active.Version == protocol.Version3:
		return protocol.Version2, nil
	}
	// Version 4 has replaced the first height of version 3. The inbound history starts there, until it is truncated.
	if state, err = l.proveSharedState(ctx, protocol.BuildInboundHistoryKey(), stateHeight); err != nil {
		return 0, err
	}
	switch histories, err := protocol.DecodeInboundHistory(state.Value); {
	case err != nil || len(histories) == 0:
		return 0, err
	case height >= histories[0].Changes[0].FirstHeight:
		return protocol.Version3, nil
	case len(histories[0].Changes) < protocol.MaxInboundChanges:
		return protocol.Version2, nil
	default:
		return 0, nil
	}
}

// DescribeDenoms returns the proven parameters of each denom, with what remains of its flow limits.
func (l *Ledger) DescribeDenoms(ctx context.Context) ([]protocol.DenomStatus, error) {
	parameters, err := l.GetRecentParameters(ctx)
	if err != nil {
		return nil, err
	}
	return l.describeDenoms(ctx, parameters)
}

// DescribeLatestDenoms is DescribeDenoms with the parameters of height, which is indexed and not below the tip.
func (l *Ledger) DescribeLatestDenoms(ctx context.Context) (_ []protocol.DenomStatus, height uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, sharedStateTimeout)
	defer cancel()
	parameters, err := l.GetParameters(ctx, l.Source.GetTipHeight())
	if err != nil {
		return nil, 0, err
	}
	height = parameters.Header.Height()
	denoms, err := l.describeDenoms(ctx, parameters)
	return denoms, height, cmp.Or(err, l.WaitForIndex(ctx, height))
}

func (l *Ledger) describeDenoms(ctx context.Context, parameters *Parameters) ([]protocol.DenomStatus, error) {
	usage, err := protocol.LoadFlowUsage(parameters.Decoded.Denoms, func(key []byte) ([]byte, error) {
		state, err := l.proveSharedState(ctx, key, parameters.Header.Height())
		if err != nil {
			return nil, err
		}
		return state.Value, nil
	})
	return usage.DescribeDenoms(parameters.Decoded.Denoms), err
}

// proveSharedState charges no client's quota, because all clients share one query of key per block.
func (l *Ledger) proveSharedState(ctx context.Context, key []byte, minHeight uint64) (*upstream.StateProof, error) {
	ctx, cancel := context.WithTimeout(ctx, sharedStateTimeout)
	defer cancel()
	return l.Source.ProveState(caller.NewContext(ctx, caller.Identity{}), key, minHeight)
}
