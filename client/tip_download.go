package client

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// tipAnswer is an endpoint's unverified tip.
type tipAnswer struct {
	*proofrelayv1.LedgerTip
	requestTime bootclock.Time
	// confirmations have valid signatures, and any age.
	confirmations operatorConfirmations
}

// newSigningTipRequest returns a request for a header with the proof of its parameters.
func (l *Ledger) newSigningTipRequest(cutoff bootclock.Time) request[signingTip] {
	return func(ctx context.Context, endpoint *Endpoint) (signingTip, error) {
		answer, err := l.downloadTip(ctx, endpoint, cutoff)
		if err != nil {
			return signingTip{}, err
		}
		return l.verifyTip(ctx, endpoint, answer)
	}
}

func (l *Ledger) downloadTip(ctx context.Context, endpoint *Endpoint, cutoff bootclock.Time) (*tipAnswer, error) {
	if endpoint.IsGateway() {
		query := new(proofrelayv1.GetTipsRequest)
		if l.needsUpgradeProof.Load() {
			query.UpgradeLedgerId = l.ID()
		}
		return l.downloadGatewayTip(ctx, endpoint, cutoff, query)
	}
	requestTime := bootclock.Now()
	answer, err := getStateProofMethod.callAt(ctx, endpoint, &proofrelayv1.GetStateProofRequest{Key: protocol.BuildParametersKey()})
	tip := &proofrelayv1.LedgerTip{Header: answer.GetHeader(), Parameters: answer.GetValue(), ParametersProof: answer.GetProof(), FeeClass: answer.GetFeeClass()}
	return &tipAnswer{LedgerTip: tip, requestTime: requestTime}, err
}

func (l *Ledger) verifyTip(ctx context.Context, endpoint *Endpoint, answer *tipAnswer) (signingTip, error) {
	tip, err := newLatestAnswer[*protocol.LedgerParameters](ctx, l, endpoint, answer.requestTime, answer.GetHeader())
	if err != nil {
		return tip, err
	}
	if tip.header.Trailer.Version() == protocol.Version1 {
		tip.value = l.config.buildParameters()
		return tip, nil
	}
	tip.hasRelayedQuorum = !tip.header.ChangesValidators() &&
		l.hasRelayedQuorum(endpoint, trust.NewClaim(tip.header, answer.requestTime), answer.confirmations, nil)
	tip.feeClass = l.findLowestFeeClass(answer)
	tip.provesPaymentIDs = l.provesPaymentIDs(tip.header, answer.LedgerTip)
	if tip.value, err = protocol.DecodeLedgerParameters(answer.GetParameters()); err != nil {
		return tip, err
	}
	entry := lightclient.Entry{Key: protocol.BuildParametersKey(), Value: answer.GetParameters()}
	return tip, lightclient.VerifyEntry(tip.header.Trailer.ProtocolRoot, entry, answer.GetParametersProof())
}

// requestConfirmedTip lets gateway replace the proofs of both tips by other operators' confirmations. If those do not
// suffice, the result is empty, and the answer counts only as a claim.
func (l *Ledger) requestConfirmedTip(ctx context.Context, gateway *Endpoint, cutoff bootclock.Time) (signingTip, error) {
	if l.needsUpgradeProof.Load() {
		return l.newSigningTipRequest(cutoff)(ctx, gateway)
	}
	answer, err := l.downloadGatewayTip(ctx, gateway, cutoff, &proofrelayv1.GetTipsRequest{AcceptConfirmations: true})
	if err != nil {
		return signingTip{}, err
	}
	if len(answer.GetHeader()) > 0 {
		return l.verifyTip(ctx, gateway, answer)
	}
	// A transfer needs both tips, so this saves the other ledger's query.
	if other := gateway.sibling.prefetchedTip.Load(); other != nil && other.requestTime == answer.requestTime {
		if tip := l.counterparty.readConfirmedTip(gateway.sibling, other); tip.hasRelayedQuorum {
			l.counterparty.tipCache.latest.Store(l.counterparty.newCachedTip(tip, forSigning, other.requestTime))
		}
	}
	return l.readConfirmedTip(gateway, answer), nil
}

// readConfirmedTip records the claim of an answer without a header.
func (l *Ledger) readConfirmedTip(gateway *Endpoint, answer *tipAnswer) signingTip {
	claim := trust.ConvertTip(answer.LedgerTip, answer.requestTime)
	l.tracker.RecordClaim(gateway.party, claim)
	parametersHash := protocol.HashBytes(answer.GetParameters())
	if claim.ActivationHeight == 0 || !l.hasRelayedQuorum(gateway, claim, answer.confirmations, &parametersHash) {
		return signingTip{}
	}
	parameters, err := protocol.DecodeLedgerParameters(answer.GetParameters())
	if err != nil {
		return signingTip{}
	}
	return signingTip{endpoint: gateway, value: parameters, hasRelayedQuorum: true, claimedHeight: claim.Height, feeClass: l.findLowestFeeClass(answer)}
}

// downloadGatewayTip returns a tip that was requested since cutoff. One request serves both ledgers.
func (l *Ledger) downloadGatewayTip(
	ctx context.Context, gateway *Endpoint, cutoff bootclock.Time, query *proofrelayv1.GetTipsRequest,
) (*tipAnswer, error) {
	prefetched := gateway.prefetchedTip.Swap(nil)
	if prefetched != nil && !prefetched.requestTime.Before(cutoff) && (query.GetOmitProofs() || len(prefetched.GetHeader()) > 0) {
		return prefetched, nil
	}
	requestTime := bootclock.Now()
	answer, err := gateway.getTips(ctx, query)
	if err != nil {
		return nil, err
	}
	confirmations := l.verifyTipConfirmations(answer.GetConfirmations())
	l.counterparty.cacheHalt(l.counterparty.findHalt(ctx, gateway.sibling, answer, confirmations))
	if other := trust.FindTip(answer.GetTips(), l.counterparty.ID()); other != nil {
		gateway.sibling.prefetchedTip.Store(&tipAnswer{LedgerTip: other, requestTime: requestTime, confirmations: confirmations})
		if !query.GetOmitProofs() {
			l.counterparty.pool.Prefer(gateway.sibling)
		}
	}
	if tip := trust.FindTip(answer.GetTips(), l.ID()); tip != nil {
		return &tipAnswer{LedgerTip: tip, requestTime: requestTime, confirmations: confirmations}, nil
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
	hasSameName := func(signed protocol.DenomParameters, listed Denom) bool { return signed.Name == listed.Name }
	switch cached := l.tipCache.latest.Load(); {
	case cached == nil || cached.purpose != forSigning:
	case cached.tip.header == nil && slices.EqualFunc(cached.tip.value.Denoms, l.config.Denoms, hasSameName),
		cached.tip.header != nil && l.confirmHeader(ctx, cached.tip.endpoint, cached.tip.header, getReuseCutoff()) == nil:
		return cached.tip.value
	}
	return l.tipCache.provenParameters.Load()
}

// proveParametersAt stores the parameters that gateway proves, so that the names of denoms need no other connection.
// Failures are ignored, because the caller then asks a quorum.
func (l *Ledger) proveParametersAt(ctx context.Context, gateway *Endpoint) {
	ctx, cancel := context.WithTimeout(ctx, fullGracePeriod)
	defer cancel()
	answer, err := l.downloadGatewayTip(ctx, gateway, getReuseCutoff(), &proofrelayv1.GetTipsRequest{ProofLedgerId: l.ID()})
	if err != nil {
		return
	}
	tip, err := l.verifyTip(ctx, gateway, answer)
	// The fee of a stale gateway must not replace a later one, and so raise what counts as the last confirmed fee.
	if err == nil && tip.header.Trailer.Version() != protocol.Version1 && tip.header.Height()+1 >= l.tracker.GetVerifiedHeight() &&
		l.confirmHeader(ctx, gateway, tip.header, getReuseCutoff()) == nil {
		l.tipCache.provenParameters.CompareAndSwap(nil, tip.value)
	}
}
