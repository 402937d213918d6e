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
}

// resetUnannouncedExpiry takes imported records, of which the store lacked at least one. They may be an old copy.
func resetUnannouncedExpiry(tx store.Transaction, records []Entry) error {
	var expiry unannouncedExpiry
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
	p.firstWindowEnd = cmp.Or(p.firstWindowEnd, windowEnd)
	expiry, err := unannouncedExpiryTable.Read(p.options.Store, latestKey)
	if err != nil || expiry.Height != 0 {
		return err
	}
	expiry.Height = windowEnd
	if p.options.IsMemoID && (!expiry.HasVersion1Records || tip.Trailer.Version() == protocol.Version1) {
		// The earlier program may have used any Options.Window.
		expiry.Height = tip.Height() + 1 + protocol.GetMaxValidityBlocks(p.options.Ledger.Schedule().BlockInterval)
	}
	return p.updateStore(0, func(tx store.Transaction) error { return unannouncedExpiryTable.Put(tx, latestKey, expiry) })
}

// checkUnannouncedRounds fails while a transaction of release 0.2.0 that the store lacks may execute in a block that it has not read.
func (p *Payer) checkUnannouncedRounds(upgrade protocol.Upgrade) error {
	// A ledger that began with version 3 is newer than that release.
	if p.options.SkipHistory || upgrade.ActivationHeight == 1 {
		return nil
	}
	expiry, err := unannouncedExpiryTable.Read(p.options.Store, latestKey)
	if err != nil {
		return err
	}
	if upgrade.Version < protocol.Version3 {
		// The network's upgrade is incomplete, so that release may also have run since the store was created.
		expiry.Height = max(expiry.Height, p.firstWindowEnd)
	}
	stored, err := metadataTable.Read(p.options.Store, metadataKey)
	if err != nil || expiry.Height < stored.NextHeight {
		return err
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
