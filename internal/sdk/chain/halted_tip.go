package chain

import (
	"context"
	"fmt"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxHaltAge is how recently a quorum of operators must have signed that a halted ledger has no later block.
const maxHaltAge = 5 * time.Second

// haltedError is the failure of a tip query, with the ledger's last header. No endpoint is current on a halted ledger, so
// each new wallet would ask all of them in vain, and then search the other ledger for the time of that header. A quorum's
// signatures end the query at once instead. As after any failed query, tip is unconfirmed, and serves only for signing.
type haltedError struct {
	ledgerID string
	tip      SigningTip
}

func (e *haltedError) Error() string {
	return fmt.Sprintf("%s: gateway operators report that ledger %s is halted at height %d", sdkerr.ErrUnavailable, e.ledgerID, e.tip.GetHeight())
}

func (e *haltedError) Unwrap() error { return sdkerr.ErrUnavailable }

// findHalt returns nil unless answer has a valid last header of l, and a quorum has just signed that it has no later one.
func (l *Ledger) findHalt(ctx context.Context, gateway *remote.Endpoint, answer *proofrelayv1.GetTipsResponse, confirmations remote.OperatorConfirmations) *haltedError {
	last := trust.FindTip(answer.GetHaltedTips(), l.ID())
	if last == nil {
		return nil
	}
	header, err := l.VerifyHeaderSignatures(ctx, gateway, last.GetHeader())
	if err != nil || header.Height() < l.Tracker.GetVerifiedHeight() {
		return nil
	}
	reporters := make(remote.OperatorConfirmations)
	for signer, confirmation := range confirmations {
		if ReportsHalt(trust.FindTip(confirmation.GetTips(), l.ID()), header.Height()) {
			reporters[signer] = confirmation
		}
	}
	entry := lightclient.Entry{Key: protocol.BuildParametersKey(), Value: last.GetParameters()}
	parameters, err := protocol.DecodeLedgerParameters(entry.Value)
	if err != nil || time.Since(l.FindStallTime(gateway, header.Height(), reporters)).Abs() > maxHaltAge ||
		lightclient.VerifyEntry(header.Trailer.ProtocolRoot, entry, last.GetParametersProof()) != nil {
		return nil
	}
	return &haltedError{ledgerID: l.ID(), tip: SigningTip{endpoint: gateway, Header: header, Value: parameters}}
}

// ReportsHalt reports whether signed says that its ledger is halted at height. Only a signer that is not current omits
// the validator set. Its height is at most the real one.
func ReportsHalt(signed *proofrelayv1.LedgerTip, height uint64) bool {
	return signed.GetHeight() == height && len(signed.GetNextValidatorsHash()) == 0
}

// cacheHalt makes halt, which may be nil, the result of the tip queries that follow at once.
func (l *Ledger) cacheHalt(halt *haltedError) {
	if halt != nil {
		expiry := bootclock.Now().Add(maxTipAge)
		l.tipCache.latest.Store(&cachedTip{tip: halt.tip, err: halt, expiry: expiry, retryTime: expiry})
	}
}
