package chain

import (
	"context"
	"sync"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// CheckPaymentIDs returns nil if the ledger's next block accepts payment IDs. An upgraded ledger does that from five
// minutes after it activated protocol version 4. Until then no ID is used, and the error is a *protocol.Rejection with
// protocol.CodeUpgradePending, which matches ErrUnavailable. After one success the call sends no request.
func (l *Ledger) CheckPaymentIDs(ctx context.Context) error {
	if l.acceptsPaymentIDs.Load() {
		return nil
	}
	entry, err := l.GetStateEntry(ctx, protocol.BuildVersionKey())
	if err == nil {
		err = l.checkActivation(entry)
	}
	if err == nil {
		l.acceptsPaymentIDs.Store(true)
	}
	return err
}

// checkActivation takes the entry of protocol.BuildVersionKey.
func (l *Ledger) checkActivation(entry StateEntry) error {
	upgrade, err := protocol.DecodeUpgrade(entry.Value)
	if err != nil {
		return err
	}
	if upgrade.Version < protocol.Version4 {
		return sdkerr.MarkRetryable(protocol.Rejectf(protocol.CodeUpgradePending, "ledger", l.ID(),
			"has not activated protocol version 4, which payment IDs need"))
	}
	if firstHeight := protocol.GetFirstPaymentIDHeight(upgrade, l.Schedule().BlockInterval); entry.Height+1 < firstHeight {
		return sdkerr.MarkRetryable(protocol.Rejectf(protocol.CodeUpgradePending, "ledger", l.ID(),
			"accepts payment IDs from height %d, five minutes after it activated protocol version 4, and is at height %d",
			firstHeight, entry.Height))
	}
	return nil
}

// CheckSigningWithIDs is CheckPaymentIDs with the evidence of GetSigningTip. Activation is permanent, so one endpoint's
// proof shows it, if the validator set of the signing tip signed that. A gateway adds the proof to its tips, and a
// validator is asked for both at once, so that an ID costs a new wallet neither a round trip nor a connection.
func (l *Ledger) CheckSigningWithIDs(ctx context.Context) error {
	if l.acceptsPaymentIDs.Load() || l.canSignPaymentIDs.Load() {
		return nil
	}
	l.needsUpgradeProof.Store(true)
	getProof := sync.OnceValue(func() LatestAnswer[ProvenValue] {
		proof, _ := remote.QueryAny(ctx, l.Group, remote.SmallRequestTiming, l.newStateEntryRequest(protocol.BuildVersionKey())) // A quorum is asked next.
		return proof
	})
	if len(l.Gateways) == 0 {
		go getProof()
	}
	tip, err := l.GetSigningTip(ctx)
	if err != nil {
		return err
	}
	l.needsUpgradeProof.Store(false)
	if tip.Header == nil {
		return l.CheckPaymentIDs(ctx) // The tip is from a query that began before needsUpgradeProof was set.
	}
	if !tip.provesPaymentIDs {
		if proof := getProof(); proof.Header == nil || proof.Header.ValidatorsHash() != tip.Header.ValidatorsHash() ||
			l.checkActivation(StateEntry{Height: proof.Header.Height(), Value: proof.Value.Encoded}) != nil {
			return l.CheckPaymentIDs(ctx)
		}
	}
	l.canSignPaymentIDs.Store(true)
	return nil
}

// provesPaymentIDs reports whether answer proves under header that the next block accepts payment IDs.
func (l *Ledger) provesPaymentIDs(header *lightclient.Header, answer *proofrelayv1.LedgerTip) bool {
	entry := lightclient.Entry{Key: protocol.BuildVersionKey(), Value: answer.GetUpgrade()}
	return len(entry.Value) > 0 && lightclient.VerifyEntry(header.Trailer.ProtocolRoot, entry, answer.GetUpgradeProof()) == nil &&
		l.checkActivation(StateEntry{Height: header.Height(), Value: entry.Value}) == nil
}
