package payout

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// An announcement tells every payer of an account, through the ledger, that a round of transactions may be pending.
// It is a send to the sender itself, whose memo has a checksum of their IDs.
//
//  1. A payer reads the blocks up to the tip. It signs only if every round that its store lacks has executed or expired.
//  2. It stores the round and its announcement atomically, so each copy of the store has both or neither.
//  3. It submits the round only if its announcement is the first that executes after the blocks of step 1.
//
// Of concurrent stores, only one therefore submits. From protocol version 3 an announcement has the next account sequence,
// so those of the others do not execute and cost no fee. Sequences on the payments themselves would not suffice:
// a new payment with number n makes a lost one with n+1 executable.
type announcement struct {
	// Transaction is nil once it is decided whether the round may be submitted.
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

// recordFirstAnnouncement decides the pending announcement by the first one in payments, which are in the order of execution.
func (p *Payer) recordFirstAnnouncement(tx store.Transaction, payments []*Payment, isAttributed map[string]bool) error {
	latest, err := announcementTable.Get(tx, latestKey)
	if err != nil || latest.Transaction == nil {
		return err
	}
	pendingID := latest.Transaction.ID()
	for _, payment := range payments {
		id := payment.TransactionID
		if _, isAnnouncement := p.parseAnnouncement(payment); isAnnouncement && (id == pendingID || !isAttributed[string(id[:])]) {
			return closeAnnouncement(tx, id == pendingID)
		}
	}
	return nil
}

// closeAnnouncement stores whether the round of the pending announcement, if there is one, may be submitted.
func closeAnnouncement(tx store.Transaction, maySubmit bool) error {
	latest, err := announcementTable.Get(tx, latestKey)
	if err != nil || latest.Transaction == nil {
		return err
	}
	id := latest.Transaction.ID()
	if err := announcedTable.Put(tx, string(id[:]), maySubmit); err != nil {
		return err
	}
	return announcementTable.Put(tx, latestKey, announcement{})
}

// recordForeignRounds takes unattributed payments in the order of execution, and sets their IsUnannounced.
func (p *Payer) recordForeignRounds(tx store.Transaction, payments []*Payment) error {
	rounds, err := foreignRoundsTable.Get(tx, latestKey)
	if err != nil || len(payments) == 0 {
		return err
	}
	for _, payment := range payments {
		announced, isAnnouncement := p.parseAnnouncement(payment)
		if !isAnnouncement {
			payment.IsUnannounced = rounds.PendingChecksum == 0 || payment.Height > rounds.ValidUntilHeight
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
	return foreignRoundsTable.Put(tx, latestKey, rounds)
}

// checkForeignRounds fails if a transaction that the store lacks may execute above height.
func (p *Payer) checkForeignRounds(height uint64) error {
	rounds, err := foreignRoundsTable.Read(p.options.Store, latestKey)
	if err != nil || rounds.PendingChecksum == 0 || rounds.ValidUntilHeight <= height {
		return err
	}
	return fmt.Errorf("%w: signing on %s resumes by height %d, because %w",
		client.ErrUnavailable, p.options.Ledger.ID(), rounds.ValidUntilHeight, ErrPendingRound)
}

// getAnnouncementSequence returns nil before protocol version 3, which introduced account sequences for a single key.
func (p *Payer) getAnnouncementSequence(
	ctx context.Context, window *client.SigningWindow, upgrade protocol.Upgrade,
) (*protocol.AccountSequence, error) {
	if blockCount := window.ValidUntilHeight - window.StartHeight; blockCount < minWindowBlockCount {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "validity", p.options.Window.Validity,
			"spans %d blocks, expected at least %d", blockCount, minWindowBlockCount)
	}
	if upgrade.Version < protocol.Version3 {
		return nil, nil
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
	isExecuted, executionHeight := false, uint64(0)
	// Its round expires with it, and then the outcome, which may be pruned, no longer matters.
	if tip.Height() < reference.ValidUntilHeight {
		status, err := p.options.Ledger.GetInclusion(ctx, reference)
		if err != nil || !status.State.IsFinal() {
			return latest.Transaction, err
		}
		isExecuted, executionHeight = status.State == client.StateExecuted, status.Included.Height
	}
	if isExecuted {
		// This closes the announcement as refused if one of another store executed before it.
		if err := p.readHistory(ctx, executionHeight); err != nil {
			return nil, err
		}
	}
	return nil, p.updateStore(0, func(tx store.Transaction) error { return closeAnnouncement(tx, isExecuted) })
}

// canReplaceAnnouncement reports whether the sender cannot pay the fee of pending, and can pay one in another denom.
func (p *Payer) canReplaceAnnouncement(ctx context.Context, pending protocol.SignedTransaction) (bool, error) {
	transaction, err := protocol.DecodeTransaction(pending)
	send, isSend := transaction.Operation.(*protocol.Send)
	if err != nil || !isSend {
		return false, err
	}
	funds, err := p.getFunds(ctx)
	round := []*Entry{{Withdrawal: Withdrawal{Coin: protocol.Coin{Denom: send.Denom}}}}
	return err == nil && funds.selectAnnouncementDenom(round) != send.Denom, err
}

// selectPendingRound returns those of entries that wait for the pending announcement.
func (p *Payer) selectPendingRound(entries []*Entry) (round []*Entry, pendingID protocol.Hash, err error) {
	latest, err := announcementTable.Read(p.options.Store, latestKey)
	if err != nil || latest.Transaction == nil {
		return nil, pendingID, err
	}
	pendingID = latest.Transaction.ID()
	round = slices.DeleteFunc(selectEntries(entries, StateSigned), func(entry *Entry) bool { return entry.AnnouncementID != pendingID })
	return round, pendingID, nil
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
