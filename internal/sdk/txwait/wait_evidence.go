package txwait

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/waitrule"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxOrderedEvidenceAge is for how long after its inclusion evidence explains the wait for an ordered transfer. The
// timeout of an earlier packet refunds it too, and the evidence does not rule that out.
const maxOrderedEvidenceAge = 2 * time.Minute

// maxEvidenceSetAge is how recently a quorum must have named the validator set that signs evidence. It bounds the delay
// that a gateway can cause with keys that retire and leak during a wait.
const maxEvidenceSetAge = 10 * time.Minute

// handleEvidence fails if the evidence is forged or stale, so that the answer of such a gateway does not count.
func (g *gatewayWatch) handleEvidence(ctx context.Context, update *proofrelayv1.WatchTransactionResponse) error {
	evidence := update.GetEvidence()
	status := g.latest
	if known := g.status.Load(); g.getStage(known) > g.getStage(status) {
		status = known
		g.minHeight = 0
	}
	ledger, gateway, height := g.selectNextLedger(status), g.task.endpoint, update.GetSourceHeight()
	if ledger != g.ledger {
		gateway, height = gateway.Sibling, update.GetDestinationHeight()
	}
	if height < g.minHeight {
		return fmt.Errorf("height of ledger %s is %d, expected at least the verified %d", ledger.ID(), height, g.minHeight)
	}
	answer := waitrule.Event{Kind: waitrule.EventAnswer, IsPastLastHeight: g.isPastLastHeight(status, height)}
	isOrderedTooLong := ledger != g.ledger && status.Ordered && time.Since(status.Included.Time) > maxOrderedEvidenceAge
	if evidence.GetLedgerId() != ledger.ID() || len(evidence.GetHeader()) == 0 || isOrderedTooLong {
		g.task.sendEvent(answer)
		return nil
	}
	header, err := ledger.VerifyHeaderSignatures(ctx, gateway, evidence.GetHeader())
	if err != nil {
		return err
	}
	confirmations := ledger.VerifyTipConfirmations(evidence.GetConfirmations())
	event := waitrule.Event{
		Kind: waitrule.EventEvidence, BlockTime: header.CommitTime(), SignedTime: ledger.FindStallTime(gateway, header.Height(), confirmations),
	}
	if ledger != g.ledger {
		if event.ProvesAbsence, err = verifyNoCredit(status, header, evidence); err != nil {
			return err
		}
	}
	switch {
	case !g.isPastLastHeight(status, header.Height()):
		if hasRecentSigners(ctx, ledger, gateway, header, confirmations) {
			g.task.sendEvent(event)
		}
	case event.ProvesAbsence && header.Height() >= status.Packet.TimeoutHeight &&
		ledger.ConfirmHeader(ctx, gateway, header, chain.GetReuseCutoff()) == nil:
		g.latest = new(*status)
		g.latest.DestinationHeight = header.Height()
		g.latest.Refundable = true
		g.minHeight = 0
		g.task.sendStatus(g.latest)
		return nil
	}
	g.task.sendEvent(answer)
	return nil
}

// hasRecentSigners reports whether a quorum has named the set that signed header within maxEvidenceSetAge. Retired keys
// could otherwise forge evidence forever. A halted ledger has no such quorum, so the signed height of its halt counts too.
func hasRecentSigners(ctx context.Context, l *chain.Ledger, gateway *remote.Endpoint, header *lightclient.Header, confirmations remote.OperatorConfirmations) bool {
	signersHash := header.ValidatorsHash()
	maps.DeleteFunc(confirmations, func(_ trust.Party, confirmation *trust.Confirmation) bool {
		signed := trust.FindTip(confirmation.GetTips(), l.ID())
		return !bytes.Equal(signed.GetNextValidatorsHash(), signersHash[:]) && !chain.ReportsHalt(signed, header.Height())
	})
	if time.Since(l.FindStallTime(gateway, header.Height(), confirmations)).Abs() < maxEvidenceSetAge {
		return true
	}
	cutoff := bootclock.Now().Add(-maxEvidenceSetAge)
	l.ConfirmThroughGateway(ctx, gateway, cutoff)
	current, isConfirmed := l.Tracker.FindConfirmed(cutoff)
	return isConfirmed && l.Tracker.HasHonestSigner(header, current, remote.ListSetChanges(ctx, gateway))
}

// verifyNoCredit reports whether no block of the destination up to header has credited the transfer of status.
func verifyNoCredit(status *txstatus.Status, header *lightclient.Header, evidence *proofrelayv1.WaitEvidence) (bool, error) {
	if status.Declined || len(evidence.GetReceiptProof()) == 0 {
		return status.Declined, nil
	}
	root := header.Trailer.ProtocolRoot
	if err := lightclient.VerifyEntry(root, lightclient.Entry{Key: protocol.BuildReceiptKey(status.BatchID)}, evidence.GetReceiptProof()); err != nil {
		return false, err
	}
	// A pruned receipt is absent too.
	entry := lightclient.Entry{Key: protocol.BuildReceiveStateKey(status.StreamID)}
	var receiveState protocol.ReceiveState
	var err error
	if encoded := evidence.GetReceiveState(); len(encoded) > 0 {
		entry.Value = encoded
		receiveState, err = protocol.DecodeReceiveState(encoded)
	}
	if err == nil {
		err = lightclient.VerifyEntry(root, entry, evidence.GetReceiveStateProof())
	}
	return err == nil && status.BatchIndex >= receiveState.PrunedBelow, err
}
