package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const (
	paymentInterval     = 2 * requestInterval
	maxClientsPerID     = 4
	paymentsPerLookup   = 16
	paymentSenderCount  = 4
	recentPaymentsCount = 50
)

// drawPaymentID returns the next ID of sender, or one that it has signed before. All senders number their payments
// from 0 on both ledgers, so each ID also occurs with other senders.
func (l *ledger) drawPaymentID(sender wire.Address) (id wire.PaymentID) {
	l.withLock(func() {
		ids := l.paymentIDs[sender]
		if len(ids) > 0 && rand.IntN(4) == 0 {
			id = pickElement(ids)
			return
		}
		id = wire.DerivePaymentID(fmt.Sprint("withdrawal ", len(ids)))
		l.paymentIDs[sender] = append(ids, id)
	})
	return id
}

// addPaymentID also adds the ID's minimum fee.
func (l *ledger) addPaymentID(d *draft) {
	d.PaymentID = l.drawPaymentID(d.key.Address)
	raiseFee(d, cluster.MinimumFee)
}

func raiseFee(d *draft, unitCount int64) {
	fee := d.Fee.Int()
	d.Fee = wire.NewAmount(fee.Add(fee, scaleAmount(d.Denom, unitCount).Int()))
}

// drawAttempt returns what one more client signs for the payment ID of d.
func (l *ledger) drawAttempt(d draft) draft {
	switch rand.IntN(12) {
	case 0, 1:
		d.Kind = wire.KindCancelPayment
		d.Payment = wire.Payment{Denom: d.Denom, Fee: d.Fee}
	case 2, 3:
		raiseFee(&d, 1+rand.Int64N(20))
	case 4:
		d.Kind = wire.KindSend
	case 5:
		d.Payment = l.drawNativeTransfer().Payment
		raiseFee(&d, cluster.MinimumFee)
	case 6:
		d.TimeoutHeight = l.drawShortTimeout()
	case 7:
		l.shortenValidity(&d)
	case 8: // A skipped transaction must leave its ID unused.
		d.Amount = scaleAmount(d.Denom, 1e16)
	}
	return d
}

// startPayment lets several clients sign one payment ID. They submit in one request, or each to its own endpoint, at once or later.
func (l *ledger) startPayment(clients *taskGroup) {
	if !l.run.hasCurrentBinaries.Load() {
		return
	}
	d := l.drawTransfer()
	d.key = pickElement(fundedKeys[:paymentSenderCount])
	l.addPaymentID(&d)
	clientCount := 1 + rand.IntN(maxClientsPerID)
	if rand.IntN(4) == 0 {
		var request submitRequest
		for range clientCount {
			request.addTransaction(l.signDraft(l.drawAttempt(d)))
		}
		clients.Go(func() { l.submitRequest(clients.ctx, request) })
		return
	}
	for range clientCount {
		clients.Go(func() {
			if sleepFor(clients.ctx, pickElement([]time.Duration{0, 0, rand.N(l.BlockInterval), rand.N(15 * l.BlockInterval)})) {
				var request submitRequest
				request.addTransaction(l.signDraft(l.drawAttempt(d)))
				l.submitRequest(clients.ctx, request)
			}
		})
	}
}

// queryPayments verifies and records an endpoint's attestations for old and recent IDs of one sender.
func (l *ledger) queryPayments(ctx context.Context, endpoint *cluster.Endpoint) error {
	sender := pickElement(fundedKeys[:paymentSenderCount]).Address
	var ids [][]byte
	l.withLock(func() {
		for signed := l.paymentIDs[sender]; len(ids) < min(paymentsPerLookup, len(signed)); {
			ids = append(ids, new(pickElement(signed))[:], new(pickRecentElement(signed, recentPaymentsCount))[:])
		}
	})
	if len(ids) == 0 {
		return nil
	}
	var response struct {
		Lookups []struct {
			validatorSignature
			Height uint64 `json:",string"`
			Uses   []wire.PaymentUse
		}
	}
	if err := endpoint.CallMethod(ctx, "LedgerService/GetPayments", cluster.Request{"sender": sender[:], "paymentIds": ids}, &response); err != nil {
		return err
	}
	for _, lookup := range response.Lookups {
		if len(lookup.Uses) != len(ids) {
			return fmt.Errorf("GetPayments returned %d uses for %d payment IDs", len(lookup.Uses), len(ids))
		}
		for index, id := range ids {
			lookup.Uses[index].PaymentID = wire.PaymentID(id)
		}
		if !l.isSignedFor(endpoint, l.EncodePaymentAttestation(sender, lookup.Height, lookup.Uses), lookup.validatorSignature) {
			return fmt.Errorf("the payment attestation of %s at height %d has an invalid signature", lookup.PublicKey, lookup.Height)
		}
		attestation := record.PaymentAttestation{Endpoint: endpoint.Index, Sender: sender, Height: lookup.Height, Uses: lookup.Uses}
		l.withLock(func() { l.Attestations = append(l.Attestations, attestation) })
	}
	return nil
}
