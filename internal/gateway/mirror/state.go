package mirror

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// heightTimeout is how long a request waits for a height that its client saw at another gateway.
	heightTimeout = time.Second
	// refreshTimeout is how long a wallet waits for the parameters of a new block before it gets older ones. It
	// exceeds a round trip to another site, because a wallet that gets an old tip asks for the new one again.
	refreshTimeout = 200 * time.Millisecond
	// maxParameterLag is how many blocks old those may be.
	maxParameterLag = 1
)

// WaitForHeight returns the height that proofs of state must have, which is at least minHeight and 1.
func (l *Ledger) WaitForHeight(ctx context.Context, minHeight uint64) (uint64, error) {
	if l.Source.GetTipHeight() < minHeight {
		l.Follower.WaitForHeight(ctx, minHeight, heightTimeout)
	}
	height := l.Source.GetTipHeight()
	return height, checkHeight(height, max(minHeight, 1))
}

// WaitForIndex returns nil once the block at height is indexed, or pending.
func (l *Ledger) WaitForIndex(ctx context.Context, height uint64) error {
	if height <= l.Follower.GetIndexedHeight() {
		return nil
	}
	return checkHeight(l.Follower.WaitForHeight(ctx, height, heightTimeout).Height, height)
}

func checkHeight(latestHeight, height uint64) error {
	if latestHeight < height {
		return connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("height %d is not finalized on this gateway, whose latest height is %d", height, latestHeight))
	}
	return nil
}

// CheckCopied gives a retryable error if some of heights are pending. After nil, a height that the index lacks has expired
// by this gateway's retention, or is in a gap from before protocol version 4.
func (l *Ledger) CheckCopied(heights eventlog.HeightRange) error {
	return l.describePending(l.Follower.ListPendingHeights().Intersect(heights))
}

// CheckBatchesCopied is CheckCopied for a read that also needs the settled batches that heights sent.
func (l *Ledger) CheckBatchesCopied(heights eventlog.HeightRange) error {
	return l.describePending(l.Follower.ListPendingHeights().Merge(l.Follower.ListPendingBatchHeights()).Intersect(heights))
}

func (l *Ledger) describePending(pending eventlog.Ranges) error {
	if len(pending) > 0 {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the gateway is still copying heights %s of ledger %s", pending, l.ID()))
	}
	return nil
}

// Parameters is the proven parameters of one height. It is immutable. At version 1, Value is nil.
type Parameters struct {
	*upstream.StateProof
	// Decoded comes from the network file at version 1.
	Decoded *protocol.LedgerParameters
	// Hash is the SHA-256 of Value, or nil without one.
	Hash []byte
}

// GetRecentParameters is GetParameters for a caller that prefers those of the previous block to a delay.
func (l *Ledger) GetRecentParameters(ctx context.Context) (*Parameters, error) {
	tipHeight := l.Source.GetTipHeight()
	cached := l.parameters.Load()
	if cached == nil || cached.Header.Height() >= tipHeight || cached.Header.Height()+maxParameterLag < tipHeight {
		return l.GetParameters(ctx, tipHeight)
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	if fresh, err := l.GetParameters(ctx, tipHeight); err == nil {
		return fresh, nil
	}
	return cached, nil
}

// GetCachedParameters returns the parameters of the tip or of the block before it, or nil. It sends no query.
func (l *Ledger) GetCachedParameters() *Parameters {
	if cached := l.parameters.Load(); cached != nil && cached.Header.Height()+maxParameterLag >= l.Source.GetTipHeight() {
		return cached
	}
	return nil
}

// EstimateFeeClass returns the estimate that came with the parameters of a recent block, or 0.
func (l *Ledger) EstimateFeeClass() protocol.FeeClass {
	if cached := l.GetCachedParameters(); cached != nil {
		return cached.FeeClass
	}
	return 0
}

// GetMinimumFee implements submit.Chain.
func (l *Ledger) GetMinimumFee(denom string) (minimumFee protocol.Amount, isKnown bool) {
	if cached := l.parameters.Load(); cached != nil {
		if listed := cached.Decoded.FindDenom(denom); listed != nil {
			return listed.MinimumFee, true
		}
	}
	return minimumFee, false
}

// HasTipParameters reports whether GetRecentParameters would return without a query.
func (l *Ledger) HasTipParameters() bool {
	cached := l.parameters.Load()
	return cached != nil && cached.Header.Height() >= l.Source.GetTipHeight()
}

// GetParameters returns the parameters at minHeight, which must be finalized, or later.
func (l *Ledger) GetParameters(ctx context.Context, minHeight uint64) (*Parameters, error) {
	if cached := l.parameters.Load(); cached != nil && cached.Header.Height() >= minHeight {
		return cached, nil
	}
	if err := checkHeight(minHeight, 1); err != nil {
		return nil, err
	}
	// There is one such query per block, so no client's quota pays for it.
	proven, err := l.Source.ProveState(caller.NewContext(ctx, caller.Identity{}), protocol.BuildParametersKey(), minHeight)
	if err != nil {
		return nil, err
	}
	parameters := &Parameters{StateProof: proven, Decoded: new(protocol.LedgerParameters)}
	if proven.Value == nil {
		for _, denom := range l.Source.Config().Denoms {
			parameters.Decoded.Denoms = append(
				parameters.Decoded.Denoms,
				protocol.DenomParameters{Name: denom.Name, MinimumFee: denom.MinimumFee},
			)
		}
	} else if parameters.Decoded, err = protocol.DecodeLedgerParameters(proven.Value); err != nil {
		return nil, err
	}
	if proven.Value != nil {
		hash := sha256.Sum256(proven.Value)
		parameters.Hash = hash[:]
	}
	l.parameters.Store(parameters)
	return parameters, nil
}
