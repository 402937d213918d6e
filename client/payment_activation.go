package client

import (
	"context"
	"unicode/utf8"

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
// proof shows it, if the validator set of the signing tip signed that. Both requests run at once, so that a payment
// with an ID takes no longer than one without.
func (l *Ledger) checkSigningWithIDs(ctx context.Context) error {
	if l.acceptsPaymentIDs.Load() || l.canSignPaymentIDs.Load() {
		return nil
	}
	proofs := make(chan latestAnswer[provenValue], 1)
	go func() {
		proof, _ := queryAny(ctx, l, smallRequestTiming, l.newStateEntryRequest(protocol.BuildVersionKey())) // A quorum is asked next.
		proofs <- proof
	}()
	tip, err := l.getSigningTip(ctx)
	if err != nil {
		return err
	}
	if proof := <-proofs; proof.header == nil || proof.header.ValidatorsHash() != tip.header.ValidatorsHash() ||
		l.checkActivation(StateEntry{Height: proof.header.Height(), Value: proof.value.encoded}) != nil {
		return l.CheckPaymentIDs(ctx)
	}
	l.canSignPaymentIDs.Store(true)
	return nil
}
