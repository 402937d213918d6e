package recorder

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const maxRunLength = 8

// drawSequenced returns a transfer or a send that can execute once number is the next sequence of key.
func (l *ledger) drawSequenced(key wire.Key, number uint64) draft {
	d := l.drawNativeTransfer()
	d.key = key
	d.HasSequence = true
	d.Sequence = number
	d.ValidFromHeight = max(1, l.getHeight())
	if rand.IntN(4) == 0 {
		d.Kind = wire.KindSend
	}
	return d
}

// buildSequencedRun returns consecutive transactions of key. They begin at or shortly after its next sequence, so
// they often compete with pooled ones for a number, or follow a gap. One may be unable to execute in its turn.
func (l *ledger) buildSequencedRun(key wire.Key) (request submitRequest) {
	var firstNumber uint64
	l.withLock(func() { firstNumber = l.nextSequences[key.Address] })
	if rand.IntN(2) == 0 {
		firstNumber += rand.Uint64N(maxRunLength)
	}
	for offset := range 1 + rand.Uint64N(maxRunLength) {
		d := l.drawSequenced(key, firstNumber+offset)
		switch rand.IntN(30) {
		case 0:
			d.ValidFromHeight += 2
		case 1:
			d.ValidFromHeight = 1
			l.shortenValidity(&d)
		case 2:
			d.TimeoutHeight = l.drawShortTimeout()
		case 3, 4, 5:
			if l.run.hasCurrentBinaries.Load() {
				l.addPaymentID(&d)
			}
		}
		request.addTransaction(l.signDraft(d))
	}
	return request
}

// startSequencedRun submits a run whole, reversed, or in two concurrent parts, and submits a part of it again later.
func (l *ledger) startSequencedRun(clients *taskGroup) {
	clients.Go(func() {
		request := l.buildSequencedRun(pickElement(sequencedKeys[1:]))
		split := rand.IntN(len(request.ids))
		suffix := submitRequest{ids: request.ids[split:], transactions: request.transactions[split:]}
		switch rand.IntN(5) {
		case 0:
			slices.Reverse(request.ids)
			slices.Reverse(request.transactions)
		case 1:
			clients.Go(func() { l.submitRequest(clients.ctx, suffix) })
			request = submitRequest{ids: request.ids[:split+1], transactions: request.transactions[:split+1]}
		}
		l.submitRequest(clients.ctx, request)
		if sleepFor(clients.ctx, rand.N(4*l.BlockInterval)) {
			l.submitRequest(clients.ctx, suffix)
		}
	})
}

// submitUncontestedRun gives one validator consecutive transactions of an unused account, while nothing fails, and
// waits for the last one.
func (l *ledger) submitUncontestedRun(ctx context.Context) error {
	var request submitRequest
	for number := range uint64(maxRunLength) {
		d := l.drawSequenced(sequencedKeys[0], number)
		d.ValidFromHeight = 1
		d.IsAlwaysValid = true
		request.addTransaction(l.signDraft(d))
	}
	l.withLock(func() { l.UncontestedRun = request.ids })
	validator := pickElement(l.validators)
	if err := l.waitUntil(ctx, func() error { return l.submitTo(ctx, validator, request) }); err != nil {
		return err
	}
	return l.waitUntil(ctx, func() (err error) {
		l.withLock(func() {
			if next := l.nextSequences[sequencedKeys[0].Address]; next < maxRunLength {
				err = fmt.Errorf("the next sequence after a request of %d consecutive transactions is %d", maxRunLength, next)
			}
		})
		return err
	})
}

// advanceSequences notes the account and governance sequences that block used. The caller holds l.mutex.
func (l *ledger) advanceSequences(block *wire.Block) {
	l.governanceSequence = block.GovernanceSequence
	for _, inclusion := range block.Inclusions {
		if transaction := l.Transactions[inclusion.ID]; transaction != nil && transaction.HasSequence {
			l.nextSequences[transaction.Sender] = transaction.Sequence + 1
		}
	}
}
