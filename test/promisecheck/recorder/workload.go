package recorder

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const (
	maxValidity = 5 * time.Minute
	// distantHeight is a timeout_height that no run reaches.
	distantHeight = 1 << 40
)

var memos = []string{"", "", "order 7", "ünïcode ✓", "<b>\"markup\"</b>\n\x1b[0m", strings.Repeat("m", 256)}

type orderedChannel struct {
	id     uint64
	opener wire.Key
}

// addOrderedChannels makes the channels that block opened available to the workload. The caller holds l.mutex.
func (l *ledger) addOrderedChannels(block *wire.Block) {
	for _, inclusion := range block.Inclusions {
		if inclusion.Kind != wire.KindOpenChannel {
			continue
		}
		if opening := l.Transactions[inclusion.ID]; opening != nil && opening.Ordered {
			index := slices.IndexFunc(fundedKeys, func(key wire.Key) bool { return key.Address == opening.Sender })
			l.orderedChannels = append(l.orderedChannels, orderedChannel{id: inclusion.Batch.ChannelID, opener: fundedKeys[index]})
		}
	}
}

// draft is an unsigned transaction.
type draft struct {
	record.Transaction
	key        wire.Key
	isExpiring bool
}

// drawTransaction returns a plain transfer, or one of its variations.
func (l *ledger) drawTransaction() draft {
	d := l.drawTransfer()
	switch percentile := rand.IntN(100); {
	case percentile < 10:
		d.TimeoutHeight = l.drawShortTimeout()
	case percentile < 20:
		l.selectOrderedChannel(&d)
	case percentile < 25:
		d.ValidUntilHeight, d.isExpiring = max(1, l.getHeight()+rand.Uint64N(3)), true
	case percentile < 26: // At or just past the longest validity; a resubmission can make it valid.
		d.ValidUntilHeight = l.getHeight() + uint64(maxValidity/l.BlockInterval) + rand.Uint64N(5)
	case percentile < 28:
		d.Kind = wire.KindSend
	case percentile < 29: // To the deposit address, sometimes from itself.
		d.Kind, d.Receiver, d.key = wire.KindSend, l.DepositAddress, pickElement(fundedKeys[:4])
	case percentile < 30:
		d.Kind, d.Receiver = wire.KindSend, pickElement(lowBalanceKeys).Address
	case percentile < 34:
		d.key = pickElement(lowBalanceKeys)
	case percentile < 35:
		l.addDefect(&d)
	}
	return d
}

// drawTransfer returns a transfer on channel 0. One in five returns vouchers.
func (l *ledger) drawTransfer() draft {
	denom := l.NativeDenom
	if rand.IntN(5) == 0 {
		denom = l.VoucherDenom
	}
	return draft{key: pickElement(fundedKeys), Transaction: record.Transaction{Transaction: wire.Transaction{
		LedgerID: l.ID, Kind: wire.KindTransfer, TimeoutHeight: distantHeight,
		ValidUntilHeight: l.getHeight() + uint64(maxValidity/2/l.BlockInterval),
		Payment: wire.Payment{
			Receiver: pickElement(fundedKeys).Address, Denom: denom, Memo: pickElement(memos),
			Amount: scaleAmount(denom, 1+rand.Int64N(1000)), Fee: scaleAmount(denom, cluster.MinimumFee+rand.Int64N(20)),
		},
	}}}
}

// drawShortTimeout returns a height around that at which the destination can first credit a new transfer.
func (l *ledger) drawShortTimeout() uint64 {
	return max(1, l.counterparty.getHeight()+rand.Uint64N(4+uint64(l.BlockInterval/l.counterparty.BlockInterval)))
}

// selectOrderedChannel moves a transfer to a recent ordered channel, usually as its opener.
func (l *ledger) selectOrderedChannel(d *draft) {
	l.withLock(func() {
		if len(l.orderedChannels) == 0 {
			return
		}
		channel := pickRecentElement(l.orderedChannels, 4)
		d.ChannelID = channel.id
		if rand.IntN(10) > 0 {
			d.key = channel.opener
		}
	})
}

// drawChannelChange opens a channel, or sends a packet that will probably expire and close one.
func (l *ledger) drawChannelChange() draft {
	d := l.drawTransfer()
	if rand.IntN(2) == 0 {
		d.Kind, d.Ordered, d.Shared = wire.KindOpenChannel, true, rand.IntN(3) == 0
		d.Payment = wire.Payment{Denom: d.Denom, Fee: d.Fee}
	} else {
		l.selectOrderedChannel(&d)
		d.TimeoutHeight = l.drawShortTimeout()
	}
	return d
}

// addDefect makes a transfer invalid at every height.
func (l *ledger) addDefect(d *draft) {
	pickElement([]func(){
		func() { d.ExpectedRejection = "invalid_signature" },
		func() { d.ExpectedRejection = "malformed" },
		func() { d.ExpectedRejection, d.key = "insufficient_funds", unfundedKey },
		func() { d.ExpectedRejection, d.LedgerID = "wrong_ledger", l.counterparty.ID },
		func() { d.ExpectedRejection, d.Denom = "unknown_denom", "unknown" },
		func() { d.ExpectedRejection, d.Fee = "fee_too_low", wire.NewAmount(big.NewInt(cluster.MinimumFee-1)) },
		func() { d.ExpectedRejection, d.Amount = "invalid_field", "" },
		func() { d.ExpectedRejection, d.Amount = "invalid_field", wire.Amount(strings.Repeat("\xff", 32)) },
	})()
}

// signDraft records a transaction and returns its ID and encoding.
func (l *ledger) signDraft(d draft) (wire.Hash, []byte) {
	transaction := d.Transaction
	transaction.Sender = d.key.Address
	id, encoded := d.Sign(d.key)
	switch d.ExpectedRejection {
	case "invalid_signature":
		encoded[len(encoded)-20] ^= 1
	case "malformed":
		encoded = append(encoded, 0)
	}
	l.withLock(func() {
		l.Transactions[id] = &transaction
		l.signedIDs = append(l.signedIDs, id)
		if d.isExpiring {
			l.expiringIDs = append(l.expiringIDs, id)
		}
	})
	return id, encoded
}
