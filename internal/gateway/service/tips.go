package service

import (
	"bytes"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// confirmationMargin is how much longer confirmations must stay fresh, for the network and a wallet's clock error.
const confirmationMargin = 2 * time.Second

// confirmedTipsLifetime is small against the time in which a gateway notices that it is no longer current.
const confirmedTipsLifetime = 50 * time.Millisecond

// GetTips implements GatewayService.
func (g *Gateway) GetTips(
	ctx context.Context, request *connect.Request[proofrelayv1.GetTipsRequest],
) (*connect.Response[proofrelayv1.GetTipsResponse], error) {
	response, err := g.DescribeTips(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

// DescribeTips is GetTips for any transport. The caller must not modify the result.
func (g *Gateway) DescribeTips(ctx context.Context, query *proofrelayv1.GetTipsRequest) (*proofrelayv1.GetTipsResponse, error) {
	if err := checkChallenge(query.GetChallenge()); err != nil {
		return nil, err
	}
	if ledgerID := query.GetProofLedgerId(); ledgerID != "" {
		if _, err := g.ledgers.GetLedger(ledgerID); err != nil {
			return nil, err
		}
	}
	if confirmed := g.getConfirmedTips(query); confirmed != nil {
		return confirmed, nil
	}
	response := new(proofrelayv1.GetTipsResponse)
	if g.Operator != nil && len(query.GetChallenge()) > 0 {
		response.Receipt = g.Operator.ConfirmChallenge(ctx, query.GetChallenge())
	}
	var failures error
	for _, ledger := range g.ledgers {
		if tip, err := describeTip(ctx, ledger, !needsProofs(query, ledger)); err == nil {
			if ledger.ID() == query.GetUpgradeLedgerId() && len(tip.GetHeader()) > 0 {
				tip.Upgrade, tip.UpgradeProof = ledger.ProveUpgradeAt(ctx, tip.GetHeight())
			}
			response.Tips = append(response.Tips, tip)
		} else {
			failures = errors.Join(failures, err)
			if parameters := ledger.GetCachedParameters(); query.GetAcceptConfirmations() && parameters != nil && ledger.Follower.IsHalted() {
				response.HaltedTips = append(response.HaltedTips, describeParameters(ledger, parameters))
			}
		}
	}
	if len(response.Tips) == 0 {
		return nil, connect.NewError(connect.CodeUnavailable, failures)
	}
	if g.Operator != nil && !query.GetOmitProofs() && response.GetReceipt() == nil {
		response.Confirmations = g.Operator.GetTipConfirmations()
	}
	return response, nil
}

// confirmedTips is the answer that nearly all wallets get. It holds until expiry or a new block.
type confirmedTips struct {
	response *proofrelayv1.GetTipsResponse
	headers  [2]*upstream.Header
	expiry   bootclock.Time
}

// getConfirmedTips returns the shared result of describeConfirmedTips, or nil if query needs another answer.
func (g *Gateway) getConfirmedTips(query *proofrelayv1.GetTipsRequest) *proofrelayv1.GetTipsResponse {
	if g.Operator == nil || !query.GetAcceptConfirmations() || query.GetOmitProofs() || needsRequest(query) {
		return nil
	}
	if query.GetProofLedgerId() != "" {
		return g.describeConfirmedTips(query)
	}
	now := bootclock.Now()
	headers := [2]*upstream.Header{g.ledgers[0].Source.GetTipHeader(), g.ledgers[1].Source.GetTipHeader()}
	cached := g.confirmedTips.Load()
	if cached == nil || cached.headers != headers || now.After(cached.expiry) {
		cached = &confirmedTips{response: g.describeConfirmedTips(query), headers: headers, expiry: now.Add(confirmedTipsLifetime)}
		g.confirmedTips.Store(cached)
	}
	return cached.response
}

// describeConfirmedTips returns the parameters without proofs, or nil unless other operators' fresh confirmations agree
// with both tips.
func (g *Gateway) describeConfirmedTips(query *proofrelayv1.GetTipsRequest) *proofrelayv1.GetTipsResponse {
	response := &proofrelayv1.GetTipsResponse{Confirmations: g.Operator.GetTipConfirmations()}
	arrivalTime := time.Now().Add(confirmationMargin)
	for _, ledger := range g.ledgers {
		header, parameters := ledger.Source.GetTipHeader(), ledger.GetCachedParameters()
		if len(response.Confirmations) == 0 || header == nil || parameters == nil || parameters.Hash == nil || ledger.Follower.CheckCurrent() != nil {
			return nil
		}
		tip := describeHeader(ledger, header)
		for _, confirmation := range response.Confirmations {
			if !trust.SupportsClaim(confirmation, ledger.ID(), trust.ConvertTip(tip, bootclock.Time{}), arrivalTime) ||
				!bytes.Equal(trust.FindTip(confirmation.GetTips(), ledger.ID()).GetParametersHash(), parameters.Hash) {
				return nil
			}
		}
		if needsProofs(query, ledger) {
			tip.Parameters = parameters.Value
		}
		response.Tips = append(response.Tips, tip)
	}
	return response
}

// needsRequest reports whether the answer to query waits for other operators or for an upstream, whatever is cached.
func needsRequest(query *proofrelayv1.GetTipsRequest) bool {
	return query.GetUpgradeLedgerId() != "" || len(query.GetChallenge()) > 0
}

// HasTips reports whether DescribeTips would answer query without a request of its own.
func (g *Gateway) HasTips(query *proofrelayv1.GetTipsRequest) bool {
	for _, ledger := range g.ledgers {
		if needsProofs(query, ledger) && !ledger.HasTipParameters() {
			return false
		}
	}
	return !needsRequest(query)
}

// renewParameters keeps the parameters that this operator signs at the tip of ledger, until ctx ends.
func renewParameters(ctx context.Context, ledger *mirror.Ledger) {
	forEachBlock(ctx, ledger, func() {
		// After a failure, the next block or a wallet's request tries again.
		_, _ = ledger.GetParameters(ctx, ledger.Source.GetTipHeight())
	})
}

func needsProofs(query *proofrelayv1.GetTipsRequest, ledger *mirror.Ledger) bool {
	return !query.GetOmitProofs() && (query.GetProofLedgerId() == "" || query.GetProofLedgerId() == ledger.ID())
}

func checkChallenge(challenge []byte) error {
	if length := len(challenge); length != 0 && length != trust.ChallengeSize {
		return protocol.Rejectf(protocol.CodeInvalidField, "challenge", "", "has %d bytes, expected 0 or %d", length, trust.ChallengeSize)
	}
	return nil
}

func describeTip(ctx context.Context, ledger *mirror.Ledger, omitsProofs bool) (*proofrelayv1.LedgerTip, error) {
	if err := ledger.Follower.CheckCurrent(); err != nil {
		return nil, err
	}
	if header := ledger.Source.GetTipHeader(); omitsProofs && header != nil {
		return describeHeader(ledger, header), nil
	}
	parameters, err := ledger.GetRecentParameters(ctx)
	if err != nil {
		return nil, err
	}
	return describeParameters(ledger, parameters), nil
}

func describeParameters(ledger *mirror.Ledger, parameters *mirror.Parameters) *proofrelayv1.LedgerTip {
	tip := describeHeader(ledger, parameters.Header)
	tip.Header = parameters.Header.Encoded
	if tip.Parameters = parameters.Value; tip.Parameters != nil {
		tip.ParametersProof = parameters.Proof
	}
	return tip
}

func describeHeader(ledger *mirror.Ledger, header *upstream.Header) *proofrelayv1.LedgerTip {
	nextValidatorsHash := header.NextValidatorsHash()
	return &proofrelayv1.LedgerTip{
		LedgerId:           ledger.ID(),
		Height:             header.Height(),
		NextValidatorsHash: nextValidatorsHash[:],
		ActivationHeight:   header.Trailer.ActivationHeight,
		FeeClass:           uint32(ledger.EstimateFeeClass()),
	}
}
