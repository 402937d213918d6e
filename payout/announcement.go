package payout

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// An announcement tells every payer of an account, through the ledger, that a round of transactions may be pending.
// It is a send to the sender itself with the next account sequence, whose memo has a checksum of their IDs.
//
//  1. A payer reads the account sequence, and then the blocks up to it. It signs only if every round that its store
//     lacks has executed or expired.
//  2. It stores the round and its announcement atomically, so each copy of the store has both or neither.
//  3. It submits the round only after the announcement has executed.
//
// A block executes one transaction per sequence, so no other round was announced between steps 1 and 3. Sequences on
// the payments themselves would not suffice: a new payment with number n makes a lost one with n+1 executable.
type announcement struct {
	// Transaction is nil once no block can execute it any more.
	Transaction protocol.SignedTransaction `json:"transaction,omitempty"`
}

const (
	announcementMemoPrefix = "proofrelay/payout/v1/"
	// announcementMemoFormat has the checksum, and the round's expiry for a reader with another Options.Window.
	announcementMemoFormat = announcementMemoPrefix + "%016x/%d"
)

// minWindowBlockCount leaves a block each for an announcement and its round, which may be signed in mid-window.
const minWindowBlockCount = 4

// foreignRounds describes the announced rounds that the store lacks, in the latest window that has one.
type foreignRounds struct {
	ValidUntilHeight uint64 `json:"valid_until_height"`
	// PendingChecksum is the sum of their checksums, minus those of the unattributed payments since. It is zero once
	// all their transactions have executed, unless an unrelated payment came between them.
	PendingChecksum uint64 `json:"pending_checksum,string"`
}

// computeChecksum returns what a transaction adds to the checksum of its round, modulo 2^64.
func computeChecksum(id protocol.Hash) uint64 { return binary.BigEndian.Uint64(id[:]) }

// parseAnnouncement returns the round that payment describes, if it has the form of an announcement.
func (p *Payer) parseAnnouncement(payment *Payment) (round foreignRounds, isAnnouncement bool) {
	if !strings.HasPrefix(payment.Memo, announcementMemoPrefix) || !strings.EqualFold(payment.Receiver, p.formatSender()) {
		return round, false
	}
	_, err := fmt.Sscanf(payment.Memo, announcementMemoFormat, &round.PendingChecksum, &round.ValidUntilHeight)
	return round, err == nil
}

// recordForeignRounds takes unattributed payments in the order of execution, and returns those that are no announcement.
func (p *Payer) recordForeignRounds(tx store.Transaction, payments []*Payment) (others []*Payment, err error) {
	rounds, err := foreignRoundsTable.Get(tx, latestKey)
	if err != nil || len(payments) == 0 {
		return nil, err
	}
	for _, payment := range payments {
		announced, isAnnouncement := p.parseAnnouncement(payment)
		if !isAnnouncement {
			others = append(others, payment)
			if rounds.PendingChecksum != 0 {
				rounds.PendingChecksum -= computeChecksum(payment.TransactionID)
			}
			continue
		}
		if payment.Height > rounds.ValidUntilHeight {
			rounds = foreignRounds{}
		}
		rounds.ValidUntilHeight = max(rounds.ValidUntilHeight, announced.ValidUntilHeight)
		rounds.PendingChecksum += announced.PendingChecksum
	}
	return others, foreignRoundsTable.Put(tx, latestKey, rounds)
}

// checkForeignRounds fails if a transaction that the store lacks may execute in window.
func (p *Payer) checkForeignRounds(window *client.SigningWindow) error {
	rounds, err := foreignRoundsTable.Read(p.options.Store, latestKey)
	if err != nil || rounds.PendingChecksum == 0 || rounds.ValidUntilHeight <= window.StartHeight {
		return err
	}
	return fmt.Errorf("%w: signing on %s resumes by height %d, because payments that this store lacks may be pending",
		client.ErrUnavailable, p.options.Ledger.ID(), rounds.ValidUntilHeight)
}

// checkUnannouncedRounds fails if sequence is nil and an earlier Payer may have signed in window. Without
// announcements, nothing shows whether the store, which may be an old copy, lacks such a transaction.
func (p *Payer) checkUnannouncedRounds(window *client.SigningWindow, sequence *protocol.AccountSequence) error {
	if sequence != nil || p.options.SkipHistory || p.firstWindowEnd <= window.StartHeight {
		return nil
	}
	return fmt.Errorf("%w: signing on %s starts at height %d, because before protocol version 3 an earlier run's payments may be pending",
		client.ErrUnavailable, p.options.Ledger.ID(), p.firstWindowEnd)
}

// requiresAnnouncements reports whether the ledger has account sequences for a single key.
func (p *Payer) requiresAnnouncements(ctx context.Context) (bool, error) {
	version, err := p.options.Ledger.GetProtocolVersion(ctx)
	return err == nil && version >= protocol.Version3, err
}

// getAnnouncementSequence returns nil if a round in window needs no announcement.
func (p *Payer) getAnnouncementSequence(ctx context.Context, window *client.SigningWindow) (*protocol.AccountSequence, error) {
	if isRequired, err := p.requiresAnnouncements(ctx); !isRequired {
		return nil, err
	}
	if blockCount := window.ValidUntilHeight - window.StartHeight; blockCount < minWindowBlockCount {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "validity", p.options.Window.Validity,
			"spans %d blocks, expected at least %d", blockCount, minWindowBlockCount)
	}
	number, err := p.options.Ledger.GetAccountSequence(ctx, p.options.Key.Address())
	return &protocol.AccountSequence{Number: number, ValidFromHeight: window.StartHeight + 1}, err
}

// signAnnouncement sets the AnnouncementID of round, which has at least one entry.
func (p *Payer) signAnnouncement(
	ctx context.Context, window *client.SigningWindow, sequence *protocol.AccountSequence, round []*Entry,
) (protocol.SignedTransaction, error) {
	var checksum uint64
	for _, entry := range round {
		checksum += computeChecksum(entry.TransactionID)
	}
	funds, err := p.getFunds(ctx)
	if err != nil {
		return nil, err
	}
	// The payment ID is random, so that two stores never share an announcement.
	transaction, err := window.BuildSend(ctx, rand.Text(), client.PaymentRequest{
		Receiver: p.formatSender(), Denom: funds.selectAnnouncementDenom(round), Amount: protocol.NewAmount(1),
		Memo: fmt.Sprintf(announcementMemoFormat, checksum, window.ValidUntilHeight),
	})
	if err != nil {
		return nil, err
	}
	transaction.Sequence = sequence
	signed := transaction.Sign(p.options.Key)
	id := signed.ID()
	for _, entry := range round {
		entry.AnnouncementID = id
	}
	return signed, nil
}

// putAnnouncement makes signed the store's pending announcement.
func putAnnouncement(tx store.Transaction, signed protocol.SignedTransaction) error {
	id := signed.ID()
	if err := attributedTable.Put(tx, string(id[:]), true); err != nil {
		return err
	}
	return announcementTable.Put(tx, latestKey, announcement{Transaction: signed})
}

// resolveAnnouncement stores the outcome of the pending announcement, or returns it if it has none yet.
func (p *Payer) resolveAnnouncement(ctx context.Context) (pending protocol.SignedTransaction, err error) {
	latest, err := announcementTable.Read(p.options.Store, latestKey)
	if err != nil || latest.Transaction == nil {
		return nil, err
	}
	reference, err := client.NewReference(latest.Transaction)
	if err != nil {
		return nil, fmt.Errorf("stored announcement: %w", err)
	}
	tip, err := p.options.Ledger.GetTip(ctx)
	if err != nil {
		return nil, err
	}
	isExecuted := false
	// Its round expires with it, and then the outcome, which may be pruned, no longer matters.
	if tip.Height() < reference.ValidUntilHeight {
		status, err := p.options.Ledger.GetInclusion(ctx, reference)
		if err != nil || !status.State.IsFinal() {
			return latest.Transaction, err
		}
		isExecuted = status.State == client.StateExecuted
	}
	return nil, p.updateStore(0, func(tx store.Transaction) error {
		if err := announcedTable.Put(tx, string(reference.ID[:]), isExecuted); err != nil {
			return err
		}
		return announcementTable.Put(tx, latestKey, announcement{})
	})
}

// partitionSigned divides the entries in StateSigned into those that may be submitted and those that must not.
func (p *Payer) partitionSigned(entries []*Entry) (announced, unannounced []*Entry, err error) {
	outcomes := map[protocol.Hash]bool{{}: true}
	for _, entry := range selectEntries(entries, StateSigned) {
		id := entry.AnnouncementID
		if _, isLoaded := outcomes[id]; !isLoaded {
			if outcomes[id], err = announcedTable.Read(p.options.Store, string(id[:])); err != nil {
				return nil, nil, err
			}
		}
		if outcomes[id] {
			announced = append(announced, entry)
		} else {
			unannounced = append(unannounced, entry)
		}
	}
	return announced, unannounced, nil
}
