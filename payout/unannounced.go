package payout

import (
	"cmp"
	"context"
	"fmt"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// unannouncedExpiry bounds the transactions that release 0.2.0 signed before the store was created, or last imported a record.
// That release announces no round, so no block shows whether one is pending.
type unannouncedExpiry struct {
	// Height is the last that can execute one, or 0 until a Payer has read the tip.
	Height uint64 `json:"height"`
	// HasVersion1Records means that all imported transactions are of protocol version 1, which a later version does not execute.
	HasVersion1Records bool `json:"version1_records,omitempty"`
	// HasImport means that the store has imported a record, so the sender has used an earlier release on this network.
	HasImport bool `json:"import,omitempty"`
	// ObservedHeight is the highest ValidUntilHeight of a withdrawal's payment that executed without an announcement.
	// The rest of its round may be pending.
	ObservedHeight uint64 `json:"observed_height,omitempty"`
	// CounterpartyHeight is Height for the other ledger, or 0 until RecordCounterpartyExpiry has read its tip.
	CounterpartyHeight uint64 `json:"counterparty_height,omitempty"`
}

// CounterpartyExpiry passes the wait of a store for ErrUnannouncedPayments to a Payer of the other ledger, whose store may be older.
type CounterpartyExpiry struct {
	height    uint64
	hasImport bool
}

// RecordCounterpartyExpiry returns Options.CounterpartyExpiry for a Payer of the other ledger. That wait begins with the first call after
// the store was created, or last imported a record.
func (p *Payer) RecordCounterpartyExpiry(ctx context.Context) (CounterpartyExpiry, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	expiry, err := unannouncedExpiryTable.Read(p.options.Store, latestKey)
	if err == nil && expiry.CounterpartyHeight == 0 && !p.options.SkipHistory {
		counterparty := p.options.Ledger.Counterparty()
		var tip *lightclient.Header
		if tip, err = counterparty.GetTip(ctx); err == nil {
			expiry.CounterpartyHeight = counterparty.ComputeWindowEnd(tip.Height()+1, p.options.Window)
			err = p.updateStore(0, func(tx store.Transaction) error { return unannouncedExpiryTable.Put(tx, latestKey, expiry) })
		}
	}
	return CounterpartyExpiry{height: expiry.CounterpartyHeight, hasImport: expiry.HasImport}, err
}

// resetUnannouncedExpiry takes imported records, of which the store lacked at least one. They may be an old copy.
func resetUnannouncedExpiry(tx store.Transaction, records []Entry) error {
	previous, err := unannouncedExpiryTable.Get(tx, latestKey)
	if err != nil {
		return err
	}
	expiry := unannouncedExpiry{HasImport: true, ObservedHeight: previous.ObservedHeight}
	for _, record := range records {
		if transaction, err := protocol.DecodeTransaction(record.Transaction); err == nil {
			if expiry.HasVersion1Records = transaction.NetworkID.IsZero(); !expiry.HasVersion1Records {
				break
			}
		}
	}
	return unannouncedExpiryTable.Put(tx, latestKey, expiry)
}

// recordUnannouncedExpiry sets unannouncedExpiry.Height and firstWindowEnd, unless they are set.
func (p *Payer) recordUnannouncedExpiry(tip *lightclient.Header) error {
	windowEnd := p.options.Ledger.ComputeWindowEnd(tip.Height()+1, p.options.Window)
	maxExpiryHeight := windowEnd
	if p.options.IsMemoID {
		// The earlier program may have used any Options.Window.
		maxExpiryHeight = tip.Height() + 1 + protocol.GetMaxValidityBlocks(p.options.Ledger.Schedule().BlockInterval)
	}
	p.firstWindowEnd = cmp.Or(p.firstWindowEnd, maxExpiryHeight)
	expiry, err := unannouncedExpiryTable.Read(p.options.Store, latestKey)
	if err != nil || expiry.Height != 0 {
		return err
	}
	expiry.Height = windowEnd
	if !expiry.HasVersion1Records || tip.Trailer.Version() == protocol.Version1 {
		expiry.Height = maxExpiryHeight
	}
	return p.updateStore(0, func(tx store.Transaction) error { return unannouncedExpiryTable.Put(tx, latestKey, expiry) })
}

// recordUnannouncedPayment raises unannouncedExpiry.ObservedHeight for payment, which was signed for the ID of owner.
func (p *Payer) recordUnannouncedPayment(tx store.Transaction, payment *Payment, owner *Entry) error {
	if !payment.IsUnannounced || payment.HasUnknownNonce {
		return nil
	}
	expiry, err := unannouncedExpiryTable.Get(tx, latestKey)
	height := p.options.Ledger.ComputeWindowEnd(payment.Height, p.options.Window)
	if p.options.IsMemoID {
		nonces, _ := p.deriveNonces([]*Entry{owner})
		height = p.findExpiryHeight(payment, nonces)
	}
	if err != nil || height <= expiry.ObservedHeight {
		return err
	}
	expiry.ObservedHeight = height
	return unannouncedExpiryTable.Put(tx, latestKey, expiry)
}

// CheckUnannouncedWait returns ErrUnannouncedPayments until the tip has reached the height from which p signs. It reads no blocks.
// A sender that pays from both ledgers repeats CheckUnusedIDs on the other one until then.
func (p *Payer) CheckUnannouncedWait(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.checkUnannouncedWait(ctx)
}

func (p *Payer) checkUnannouncedWait(ctx context.Context) error {
	tip, err := p.options.Ledger.GetTip(ctx)
	// Without IsMemoID, Pay refuses protocol version 1 instead of waiting.
	if err != nil || (!p.options.IsMemoID && tip.Trailer.Version() == protocol.Version1) {
		return err
	}
	upgrade, err := p.getUpgrade(ctx)
	if err := cmp.Or(err, p.recordUnannouncedExpiry(tip)); err != nil {
		return err
	}
	return p.checkUnannouncedRoundsFrom(tip.Height()+1, upgrade)
}

// checkUnannouncedRounds fails while a transaction of release 0.2.0 that the store lacks may execute in a block that it has not read.
func (p *Payer) checkUnannouncedRounds(upgrade protocol.Upgrade) error {
	stored, err := metadataTable.Read(p.options.Store, metadataKey)
	if err != nil {
		return err
	}
	return p.checkUnannouncedRoundsFrom(max(stored.NextHeight, 1), upgrade)
}

// checkUnannouncedRoundsFrom fails if such a transaction may execute at firstHeight or above.
func (p *Payer) checkUnannouncedRoundsFrom(firstHeight uint64, upgrade protocol.Upgrade) error {
	expiry, err := unannouncedExpiryTable.Read(p.options.Store, latestKey)
	if err != nil || p.options.SkipHistory {
		return err
	}
	expiry.Height = max(expiry.Height, p.options.CounterpartyExpiry.height)
	if upgrade.ActivationHeight == 1 && !expiry.HasImport && !p.options.CounterpartyExpiry.hasImport {
		// A ledger that began with version 3 is newer than that release.
		expiry.Height = 0
	}
	expiry.Height = max(expiry.Height, expiry.ObservedHeight)
	if upgrade.Version < protocol.Version3 {
		// The network's upgrade is incomplete, so that release may also have run since the store was created.
		expiry.Height = max(expiry.Height, p.firstWindowEnd)
	}
	if expiry.Height < firstHeight {
		return nil
	}
	return fmt.Errorf("%w: signing on %s starts at height %d, because %w",
		client.ErrUnavailable, p.options.Ledger.ID(), expiry.Height, ErrUnannouncedPayments)
}

// getUpgrade returns the zero value before protocol version 3.
func (p *Payer) getUpgrade(ctx context.Context) (protocol.Upgrade, error) {
	entry, err := p.options.Ledger.GetStateEntry(ctx, protocol.BuildVersionKey())
	if err != nil {
		return protocol.Upgrade{}, err
	}
	return protocol.DecodeUpgrade(entry.Value)
}
