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
	// distantTimeout is longer than any run, and within the limit of 30 days.
	distantTimeout = 29 * 24 * time.Hour
)

var memos = []string{"", "", "order 7", "ünïcode ✓", "<b>\"markup\"</b>\n\x1b[0m", strings.Repeat("m", 256)}

type openedChannel struct {
	id     uint64
	opener wire.Key
}

// addChannels makes the channels that block opened available to the workload. The caller holds l.mutex.
func (l *ledger) addChannels(block *wire.Block) {
	for _, inclusion := range block.Inclusions {
		if inclusion.Kind != wire.KindOpenChannel {
			continue
		}
		if opening := l.Transactions[inclusion.ID]; opening != nil {
			index := slices.IndexFunc(fundedKeys, func(key wire.Key) bool { return key.Address == opening.Sender })
			l.channels = append(l.channels, openedChannel{id: inclusion.ChannelID, opener: fundedKeys[index]})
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
		l.selectChannel(&d)
	case percentile < 25:
		l.shortenValidity(&d)
	case percentile < 26: // At or just past the longest validity; a resubmission can make it valid.
		d.ValidUntilHeight = l.getHeight() + uint64(maxValidity/l.BlockInterval) + rand.Uint64N(5)
	case percentile < 28:
		d.Kind = wire.KindSend
	case percentile < 29: // To the deposit address, sometimes from itself.
		d.Kind = wire.KindSend
		d.Receiver = l.DepositAddress
		d.key = pickElement(fundedKeys[:4])
	case percentile < 30:
		d.Kind = wire.KindSend
		d.Receiver = pickElement(lowBalanceKeys).Address
	case percentile < 34:
		d.key = pickElement(lowBalanceKeys)
	case percentile < 35:
		l.addDefect(&d)
	default:
		d.IsAlwaysValid = d.Denom == l.NativeDenom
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
		NetworkID: l.NetworkID, LedgerID: l.ID, Kind: wire.KindTransfer,
		TimeoutHeight:    uint64(distantTimeout / l.counterparty.BlockInterval),
		ValidUntilHeight: l.getHeight() + uint64(maxValidity/2/l.BlockInterval),
		Payment: wire.Payment{
			Receiver: pickElement(fundedKeys).Address, Denom: denom, Memo: pickElement(memos),
			Amount: scaleAmount(denom, 1+rand.Int64N(1000)), Fee: scaleAmount(denom, cluster.MinimumFee+rand.Int64N(20)),
		},
	}}}
}

func (l *ledger) drawNativeTransfer() draft {
	for {
		if d := l.drawTransfer(); d.Denom == l.NativeDenom {
			return d
		}
	}
}

// drawShortTimeout returns a height around that at which the destination can first credit a new transfer.
func (l *ledger) drawShortTimeout() uint64 {
	return max(1, l.counterparty.getHeight()+rand.Uint64N(4+uint64(l.BlockInterval/l.counterparty.BlockInterval)))
}

// selectChannel moves a transfer to a recent channel, usually as its opener.
func (l *ledger) selectChannel(d *draft) {
	l.withLock(func() {
		if len(l.channels) == 0 {
			return
		}
		channel := pickRecentElement(l.channels, 6)
		d.ChannelID = channel.id
		if rand.IntN(10) > 0 {
			d.key = channel.opener
		}
	})
}

// drawChannelChange opens a channel, closes one, or sends a packet that will probably expire and close an ordered one.
func (l *ledger) drawChannelChange() draft {
	d := l.drawTransfer()
	l.selectChannel(&d)
	switch choice := rand.IntN(8); {
	case choice < 3:
		d.TimeoutHeight = l.drawShortTimeout()
		return d
	case choice < 4 && d.ChannelID != 0:
		d.Kind = wire.KindCloseChannel
	default:
		d.Kind = wire.KindOpenChannel
		d.Ordered = rand.IntN(4) > 0
		d.Shared = d.Ordered && rand.IntN(3) == 0
		d.key = pickElement(fundedKeys[:4]) // The first of these has its statements checked.
	}
	d.Payment = wire.Payment{Denom: d.Denom, Fee: d.Fee}
	return d
}

func (l *ledger) shortenValidity(d *draft) {
	d.ValidUntilHeight = max(1, l.getHeight()+rand.Uint64N(3))
	d.isExpiring = true
}

// addDefect makes a transfer invalid at every height.
func (l *ledger) addDefect(d *draft) {
	pickElement([]func(){
		func() { d.ExpectedRejection = "invalid_signature" },
		func() { d.ExpectedRejection = "malformed" },
		func() {
			d.ExpectedRejection = "insufficient_funds"
			d.key = unfundedKey
		},
		func() {
			d.ExpectedRejection = "wrong_ledger"
			d.LedgerID = l.counterparty.ID
		},
		func() {
			d.ExpectedRejection = "wrong_network"
			d.NetworkID = wire.Hash{1}
		},
		func() {
			d.ExpectedRejection = "invalid_field"
			d.Memo = "a\x00b"
		},
		func() {
			d.ExpectedRejection = "unknown_denom"
			d.Denom = "unknown"
		},
		func() { d.ExpectedRejection, d.Fee = "fee_too_low", wire.NewAmount(big.NewInt(cluster.MinimumFee-1)) },
		func() {
			d.ExpectedRejection = "invalid_field"
			d.Amount = ""
		},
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
			l.expiringEncodings[id] = encoded
		}
	})
	return id, encoded
}
