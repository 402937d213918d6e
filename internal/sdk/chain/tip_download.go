package chain

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// newSigningTipRequest returns a request for a header with the proof of its parameters.
func (l *Ledger) newSigningTipRequest(cutoff bootclock.Time) remote.Request[SigningTip] {
	return func(ctx context.Context, endpoint *remote.Endpoint) (SigningTip, error) {
		answer, err := l.downloadTip(ctx, endpoint, cutoff)
		if err != nil {
			return SigningTip{}, err
		}
		return l.verifyTip(ctx, endpoint, answer)
	}
}

func (l *Ledger) downloadTip(ctx context.Context, endpoint *remote.Endpoint, cutoff bootclock.Time) (*remote.TipAnswer, error) {
	if endpoint.IsGateway() {
		query := new(proofrelayv1.GetTipsRequest)
		if l.needsUpgradeProof.Load() {
			query.UpgradeLedgerId = l.ID()
		}
		return l.downloadGatewayTip(ctx, endpoint, cutoff, query)
	}
	requestTime := bootclock.Now()
	answer, err := remote.GetStateProofMethod.CallAt(ctx, endpoint, &proofrelayv1.GetStateProofRequest{Key: protocol.BuildParametersKey()})
	tip := &proofrelayv1.LedgerTip{Header: answer.GetHeader(), Parameters: answer.GetValue(), ParametersProof: answer.GetProof(), FeeClass: answer.GetFeeClass()}
	return &remote.TipAnswer{LedgerTip: tip, RequestTime: requestTime}, err
}

func (l *Ledger) verifyTip(ctx context.Context, endpoint *remote.Endpoint, answer *remote.TipAnswer) (SigningTip, error) {
	tip, err := newLatestAnswer[*protocol.LedgerParameters](ctx, l, endpoint, answer.RequestTime, answer.GetHeader())
	if err != nil {
		return tip, err
	}
	if tip.Header.Trailer.Version() == protocol.Version1 {
		tip.Value = netconfig.BuildParameters(&l.config)
		return tip, nil
	}
	tip.hasRelayedQuorum = !tip.Header.ChangesValidators() &&
		l.hasRelayedQuorum(endpoint, trust.NewClaim(tip.Header, answer.RequestTime), answer.Confirmations, nil)
	tip.feeClass = l.findLowestFeeClass(answer)
	tip.provesPaymentIDs = l.provesPaymentIDs(tip.Header, answer.LedgerTip)
	if tip.Value, err = protocol.DecodeLedgerParameters(answer.GetParameters()); err != nil {
		return tip, err
	}
	entry := lightclient.Entry{Key: protocol.BuildParametersKey(), Value: answer.GetParameters()}
	return tip, lightclient.VerifyEntry(tip.Header.Trailer.ProtocolRoot, entry, answer.GetParametersProof())
}

// requestConfirmedTip lets gateway replace the proofs of both tips by other operators' confirmations. If those do not
// suffice, the result is empty, and the answer counts only as a claim.
func (l *Ledger) requestConfirmedTip(ctx context.Context, gateway *remote.Endpoint, cutoff bootclock.Time) (SigningTip, error) {
	if l.needsUpgradeProof.Load() {
		return l.newSigningTipRequest(cutoff)(ctx, gateway)
	}
	answer, err := l.downloadGatewayTip(ctx, gateway, cutoff, &proofrelayv1.GetTipsRequest{AcceptConfirmations: true})
	if err != nil {
		return SigningTip{}, err
	}
	if len(answer.GetHeader()) > 0 {
		return l.verifyTip(ctx, gateway, answer)
	}
	// A transfer needs both tips, so this saves the other ledger's query.
	if other := gateway.Sibling.PrefetchedTip.Load(); other != nil && other.RequestTime == answer.RequestTime {
		if tip := l.counterparty.readConfirmedTip(gateway.Sibling, other); tip.hasRelayedQuorum {
			l.counterparty.tipCache.latest.Store(l.counterparty.newCachedTip(tip, forSigning, other.RequestTime))
		}
	}
	return l.readConfirmedTip(gateway, answer), nil
}

// readConfirmedTip records the claim of an answer without a header.
func (l *Ledger) readConfirmedTip(gateway *remote.Endpoint, answer *remote.TipAnswer) SigningTip {
	claim := trust.ConvertTip(answer.LedgerTip, answer.RequestTime)
	l.Tracker.RecordClaim(gateway.Party, claim)
	parametersHash := protocol.HashBytes(answer.GetParameters())
	if claim.ActivationHeight == 0 || !l.hasRelayedQuorum(gateway, claim, answer.Confirmations, &parametersHash) {
		return SigningTip{}
	}
	parameters, err := protocol.DecodeLedgerParameters(answer.GetParameters())
	if err != nil {
		return SigningTip{}
	}
	return SigningTip{endpoint: gateway, Value: parameters, hasRelayedQuorum: true, claimedHeight: claim.Height, feeClass: l.findLowestFeeClass(answer)}
}

// downloadGatewayTip returns a tip that was requested since cutoff. One request serves both ledgers.
func (l *Ledger) downloadGatewayTip(
	ctx context.Context, gateway *remote.Endpoint, cutoff bootclock.Time, query *proofrelayv1.GetTipsRequest,
) (*remote.TipAnswer, error) {
	prefetched := gateway.PrefetchedTip.Swap(nil)
	if prefetched != nil && !prefetched.RequestTime.Before(cutoff) && (query.GetOmitProofs() || len(prefetched.GetHeader()) > 0) {
		return prefetched, nil
	}
	requestTime := bootclock.Now()
	answer, err := gateway.GetTips(ctx, query)
	if err != nil {
		return nil, err
	}
	confirmations := l.VerifyTipConfirmations(answer.GetConfirmations())
	l.counterparty.cacheHalt(l.counterparty.findHalt(ctx, gateway.Sibling, answer, confirmations))
	if other := trust.FindTip(answer.GetTips(), l.counterparty.ID()); other != nil {
		gateway.Sibling.PrefetchedTip.Store(&remote.TipAnswer{LedgerTip: other, RequestTime: requestTime, Confirmations: confirmations})
		if !query.GetOmitProofs() {
			l.counterparty.Pool.Prefer(gateway.Sibling)
		}
	}
	if tip := trust.FindTip(answer.GetTips(), l.ID()); tip != nil {
		return &remote.TipAnswer{LedgerTip: tip, RequestTime: requestTime, Confirmations: confirmations}, nil
	}
	if halt := l.findHalt(ctx, gateway, answer, confirmations); halt != nil {
		return nil, halt
	}
	return nil, connect.NewWireError(connect.CodeUnavailable, fmt.Errorf("the gateway is not current on ledger %s", l.ID()))
}

// findDenomNames returns parameters of any age whose denoms have the right names, or nil. Those of a tip that served
// only for signing count once its header is confirmed. Without a header, they count if the network file lists the same
// names in the same order as the quorum of operators.
func (l *Ledger) findDenomNames(ctx context.Context) *protocol.LedgerParameters {
	hasSameName := func(signed protocol.DenomParameters, listed netconfig.Denom) bool { return signed.Name == listed.Name }
	switch cached := l.tipCache.latest.Load(); {
	case cached == nil || cached.purpose != forSigning:
	case cached.tip.Header == nil && slices.EqualFunc(cached.tip.Value.Denoms, l.config.Denoms, hasSameName),
		cached.tip.Header != nil && l.ConfirmHeader(ctx, cached.tip.endpoint, cached.tip.Header, GetReuseCutoff()) == nil:
		return cached.tip.Value
	}
	return l.tipCache.provenParameters.Load()
}

// proveParametersAt stores the parameters that gateway proves, so that the names of denoms need no other connection.
// Failures are ignored, because the caller then asks a quorum.
func (l *Ledger) proveParametersAt(ctx context.Context, gateway *remote.Endpoint) {
	ctx, cancel := context.WithTimeout(ctx, remote.FullGracePeriod)
	defer cancel()
	answer, err := l.downloadGatewayTip(ctx, gateway, GetReuseCutoff(), &proofrelayv1.GetTipsRequest{ProofLedgerId: l.ID()})
	if err != nil {
		return
	}
	tip, err := l.verifyTip(ctx, gateway, answer)
	// The fee of a stale gateway must not replace a later one, and so raise what counts as the last confirmed fee.
	if err == nil && tip.Header.Trailer.Version() != protocol.Version1 && tip.Header.Height()+1 >= l.Tracker.GetVerifiedHeight() &&
		l.ConfirmHeader(ctx, gateway, tip.Header, GetReuseCutoff()) == nil {
		l.tipCache.provenParameters.CompareAndSwap(nil, tip.Value)
	}
}
