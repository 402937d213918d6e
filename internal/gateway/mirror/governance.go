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

// GetUpgrade returns the protocol version that is active at minHeight or later, with its first height. It is zero
// before version 3, where a header shows the version.
func (l *Ledger) GetUpgrade(ctx context.Context, minHeight uint64) (protocol.Upgrade, error) {
	state, err := l.proveSharedState(ctx, protocol.BuildVersionKey(), max(minHeight, l.Source.GetTipHeight()))
	if err != nil {
		return protocol.Upgrade{}, err
	}
	return protocol.DecodeUpgrade(state.Value)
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
