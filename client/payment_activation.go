package client

import (
	"context"
	"sync"
	"unicode/utf8"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// DerivePaymentID returns the payment ID of identifier, which must be valid UTF-8 and not empty.
func DerivePaymentID(identifier string) (protocol.PaymentID, error) {
	if identifier == "" || !utf8.ValidString(identifier) {
		return protocol.PaymentID{}, protocol.Rejectf(protocol.CodeInvalidField, "id", identifier, "expected UTF-8 text that is not empty")
	}
	return protocol.DerivePaymentID(identifier), nil
}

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
		return markRetryable(protocol.Rejectf(protocol.CodeUpgradePending, "ledger", l.ID(),
			"has not activated protocol version 4, which payment IDs need"))
	}
	if firstHeight := protocol.GetFirstPaymentIDHeight(upgrade, l.schedule.BlockInterval); entry.Height+1 < firstHeight {
		return markRetryable(protocol.Rejectf(protocol.CodeUpgradePending, "ledger", l.ID(),
			"accepts payment IDs from height %d, five minutes after it activated protocol version 4, and is at height %d",
			firstHeight, entry.Height))
	}
	return nil
}

// checkSigningWithIDs is CheckPaymentIDs with the evidence of getSigningTip. Activation is permanent, so one endpoint's
// proof shows it, if the validator set of the signing tip signed that. A gateway adds the proof to its tips, and a
// validator is asked for both at once, so that an ID costs a new wallet neither a round trip nor a connection.
func (l *Ledger) checkSigningWithIDs(ctx context.Context) error {
	if l.acceptsPaymentIDs.Load() || l.canSignPaymentIDs.Load() {
		return nil
	}
	l.needsUpgradeProof.Store(true)
	getProof := sync.OnceValue(func() latestAnswer[provenValue] {
		proof, _ := queryAny(ctx, l, smallRequestTiming, l.newStateEntryRequest(protocol.BuildVersionKey())) // A quorum is asked next.
		return proof
	})
	if len(l.gateways) == 0 {
		go getProof()
	}
	tip, err := l.getSigningTip(ctx)
	if err != nil {
		return err
	}
	l.needsUpgradeProof.Store(false)
	if tip.header == nil {
		return l.CheckPaymentIDs(ctx) // The tip is from a query that began before needsUpgradeProof was set.
	}
	if !tip.provesPaymentIDs {
		if proof := getProof(); proof.header == nil || proof.header.ValidatorsHash() != tip.header.ValidatorsHash() ||
			l.checkActivation(StateEntry{Height: proof.header.Height(), Value: proof.value.encoded}) != nil {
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
