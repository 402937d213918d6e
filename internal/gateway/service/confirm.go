package service

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/operator"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/waitrule"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// forwardedChunkLength transfers are a light request for package submit, so they share no batch with a flood.
	forwardedChunkLength = 8
	// renewalInterval separates the confirmations of the tips. Their requests also keep the connections open.
	renewalInterval = time.Second
	// stallRenewalInterval replaces it while a slot lacks its block, since only later confirmations show a stall.
	stallRenewalInterval = 200 * time.Millisecond
)

// ConfirmSubmissions implements GatewayService. It does not wait for the validators, whose answer the wallet gets
// from its watch.
func (g *Gateway) ConfirmSubmissions(
	ctx context.Context, request *connect.Request[proofrelayv1.ConfirmSubmissionsRequest],
) (*connect.Response[proofrelayv1.ConfirmSubmissionsResponse], error) {
	if g.Operator == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("the gateway runs without --operator-key"))
	}
	transactions, err := g.groupByLedger(request.Msg.GetSubmissions())
	if err != nil {
		return nil, err
	}
	for _, ledger := range g.ledgers {
		for chunk := range slices.Chunk(transactions[ledger], forwardedChunkLength) {
			if err := submitForwarded(ctx, ledger, chunk); err != nil {
				return nil, err
			}
		}
	}
	tips := g.ListClaimedTips()
	if len(request.Msg.GetSubmissions()) == 0 {
		tips = g.AppendHaltedTips(tips)
	}
	confirmation := g.Operator.SignBatch(request.Msg.GetSubmissions(), tips)
	return connect.NewResponse(&proofrelayv1.ConfirmSubmissionsResponse{Confirmation: confirmation}), nil
}

func (g *Gateway) groupByLedger(submissions []*proofrelayv1.ForwardedSubmission) (map[*mirror.Ledger][][]byte, error) {
	transactions := make(map[*mirror.Ledger][][]byte)
	for _, forwarded := range submissions {
		if operator.IsChallengeRoot(forwarded) {
			continue
		}
		if !operator.IsForwardable(forwarded) {
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "submissions", "", "a transaction of %d bytes with a challenge of %d cannot be forwarded",
				len(forwarded.GetTransaction()), len(forwarded.GetChallenge()))
		}
		ledger, err := g.ledgers.GetLedger(forwarded.GetLedgerId())
		if err != nil {
			return nil, err
		}
		transactions[ledger] = append(transactions[ledger], forwarded.GetTransaction())
	}
	return transactions, nil
}

// submitForwarded applies the quotas of one SubmitTransactions request, so callers need no authentication.
func submitForwarded(ctx context.Context, ledger *mirror.Ledger, transactions [][]byte) error {
	if err := admission.AdmitMessage(ctx); err != nil {
		return err
	}
	if err := ledger.Follower.CheckCurrent(); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	submission := ledger.Submitter.SubmitForwarded(caller.FromContext(ctx).Address, transactions)
	select {
	case <-submission.Done:
		// A caller that has exhausted its quota must not get a receipt for a transaction that was dropped for it.
		return submission.Err
	default:
		return nil
	}
}

// ListClaimedTips returns the tip of each ledger on which the gateway is current, without proofs.
func (g *Gateway) ListClaimedTips() (tips []*proofrelayv1.LedgerTip) {
	for _, ledger := range g.ledgers {
		if header := ledger.Source.GetTipHeader(); header != nil && ledger.Follower.CheckCurrent() == nil {
			tip := describeHeader(ledger, header)
			if parameters := ledger.GetCachedParameters(); parameters != nil {
				tip.ParametersHash = parameters.Hash
			}
			tips = append(tips, tip)
		}
	}
	return tips
}

// AppendHaltedTips implements operator.Gateway.
func (g *Gateway) AppendHaltedTips(claimed []*proofrelayv1.LedgerTip) []*proofrelayv1.LedgerTip {
	for _, ledger := range g.ledgers {
		if height := ledger.Source.GetTipHeight(); height > 0 && trust.FindTip(claimed, ledger.ID()) == nil && ledger.Follower.IsHalted() {
			claimed = append(claimed, &proofrelayv1.LedgerTip{LedgerId: ledger.ID(), Height: height})
		}
	}
	return claimed
}

// ComputeRenewalDelay implements operator.Gateway.
func (g *Gateway) ComputeRenewalDelay() time.Duration {
	delay := renewalInterval
	for _, ledger := range g.ledgers {
		if header := ledger.Source.GetTipHeader(); header != nil {
			untilSlot := time.Until(waitrule.GetNextSlotTime(ledger.Source.Schedule(), header.CommitTime()))
			delay = min(delay, max(untilSlot, 0)+stallRenewalInterval)
		}
	}
	return delay
}

// AnnounceConfirmations implements operator.Gateway.
func (g *Gateway) AnnounceConfirmations() {
	for _, ledger := range g.ledgers {
		g.evidenceUpdates.NotifySubscribers(ledger)
	}
}

// requestReceipt forwards signed to other operators, if the client has sent a challenge. A validator must have just
// accepted signed, so that a fee pays for the forwarding, and no client can use up this gateway's quota at its peers.
func (w *Watch) requestReceipt(signed []byte) {
	if w.gateway.Operator == nil || len(w.challenge) == 0 {
		return
	}
	submission := &proofrelayv1.ForwardedSubmission{LedgerId: w.ledger.ID(), Transaction: signed, Challenge: w.challenge}
	w.gateway.Operator.ForwardSubmission(caller.FromContext(w.ctx).Address, submission, func(receipt *proofrelayv1.SubmissionReceipt) {
		w.applyStep(func() error {
			w.sink.SendUpdate(Update{WatchTransactionResponse: &proofrelayv1.WatchTransactionResponse{Receipt: receipt}})
			if e := w.explanation; e != nil && e.defersSaved && !e.isStarted {
				w.knownState = max(w.knownState, stateSaved)
			}
			return nil
		})
	})
}
