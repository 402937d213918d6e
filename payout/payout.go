// Package payout pays each withdrawal exactly once, although the process can be killed at any instruction and its
// store can be lost or restored from an old copy.
//
// Four rules give that.
//
//   - A signed transaction is stored before it is submitted, and replaced only after a proof that it never pays.
//     A rejection, a timeout and an unknown status are no such proof.
//   - The store has a cursor, below which it knows every payment of the sender from verified blocks. Any copy of
//     the store therefore knows which blocks it lacks, and a withdrawal is signed only after those are read.
//   - Transactions are signed in a client.SigningWindow, so a lost one that is still pending has the same bytes
//     as its replacement.
//   - A changed withdrawal has other bytes. Each round is therefore announced on the ledger
//     before it is submitted, for one minimum fee. A store that lacks a round signs nothing while it is pending.
//
// Pay handles a fixed list. A service that receives withdrawals continuously keeps its own queue of them, and
// passes it to RunRound in a loop.
package payout

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

const retryInterval = time.Second

var (
	// ErrReusedID means that an ID is known with another receiver, denom, amount or memo.
	ErrReusedID = errors.New("an id cannot be reused")
	// ErrUnattributedPayment means that a block has a payment with a withdrawal's receiver, denom and amount, and
	// that the store does not know its ID. See Options.AllowRepeats.
	ErrUnattributedPayment = errors.New("it may already be paid")
	// ErrUnannouncedPayments accompanies client.ErrUnavailable. Retry with the same Payer, because a new one may wait anew.
	ErrUnannouncedPayments = errors.New("payments that release 0.2.0 signed may be pending")
	// ErrPendingRound accompanies client.ErrUnavailable until a round that another store announced has executed or expired.
	ErrPendingRound = errors.New("payments that this store lacks may be pending")
	// ErrSuperseded means that another Payer has opened the store. This one can no longer write to it.
	ErrSuperseded = errors.New("another payer has opened the store")
)

// Options configures a Payer. Ledger, Key and Store are required.
type Options struct {
	Ledger *client.Ledger
	Key    protocol.PrivateKey
	// Store belongs to one network, ledger and sender.
	Store store.Store

	// IsMemoID, NormalizeID and ListPaymentIDs must never change for a sender. Window may only with IsMemoID.
	Window client.WindowOptions
	// IsMemoID declares that each withdrawal's memo is its ID. Payments in blocks are then found by their memo, so
	// ErrUnattributedPayment occurs only for another program's payment that has the same memo too.
	IsMemoID bool
	// NormalizeID, if set, maps the spellings of an ID to one.
	NormalizeID func(id string) string
	// ListPaymentIDs, if set, returns at least one text from which the nonce of an ID may derive. Signing uses the
	// first, and a search in blocks tries all. The default is the normalized ID.
	ListPaymentIDs func(id string) []string

	// RefuseSends makes a receiver on the paying ledger invalid.
	RefuseSends bool
	// MaxRefundRetries is how often a refunded withdrawal is signed again. Each attempt costs a fee.
	MaxRefundRetries int
	// FirstHeight declares that no lower block paid a withdrawal that this Payer gets and the store lacks. It skips those
	// blocks. A later Payer with a lower value reads them before it signs, or fails with client.ErrHistoryPruned.
	FirstHeight uint64
	// CounterpartyExpiry is for CheckUnusedIDs. It is the result of RecordCounterpartyExpiry on the Payer of the other ledger.
	CounterpartyExpiry CounterpartyExpiry
	// SkipHistory reads no blocks, and so pays again what the store lacks.
	SkipHistory bool
	// AllowRepeats records the payments that would cause ErrUnattributedPayment as belonging to other IDs.
	AllowRepeats bool
	// OnHistory, if set, is called about once a second while a long range of blocks is read.
	OnHistory func(height, lastHeight uint64)
	// OnLongSearch, if set, is called before many new withdrawals are each compared with many payments whose ID the
	// store lacks. It must not use the store.
	OnLongSearch func(withdrawalCount, paymentCount int)
}

// Payer pays from one account. It keeps no entry in memory between calls, which it serializes.
type Payer struct {
	options Options
	// token fences the writes of earlier Payers, for which a lock does not suffice behind a connection pool.
	token string
	// revision is metadata.Revision after the latest write of this Payer.
	revision atomic.Uint64
	mutex    sync.Mutex
	// lastPaymentHeight is the highest height of a payment that this Payer has added to paymentsTable.
	lastPaymentHeight uint64
	// unusedIDs are those for which CheckUnusedIDs last found no payment in paymentsTable. Each addition to that table resets it.
	unusedIDs []string
	// firstWindowEnd is the last height of any signing window that was open when this Payer first read the tip, or 0 before.
	firstWindowEnd uint64
	// loadUnlistedTransfers is set during Pay. It returns the stored transfers without an outcome that the call does not list.
	loadUnlistedTransfers func() ([]*Entry, error)
}

// Open makes the result the only Payer of options.Store.
func Open(options Options) (*Payer, error) {
	if options.Ledger.Identity().NetworkID.IsZero() {
		return nil, client.ErrNetworkFileOutdated
	}
	if options.NormalizeID == nil {
		options.NormalizeID = func(id string) string { return id }
	}
	if options.ListPaymentIDs == nil {
		options.ListPaymentIDs = func(id string) []string { return []string{options.NormalizeID(id)} }
	}
	p := &Payer{options: options, token: rand.Text()}
	if err := options.Store.Update(p.acquireStore); err != nil {
		return nil, err
	}
	return p, nil
}

// Pay returns one entry per withdrawal once each is final or has a Failure. It signs nothing, and returns no entries,
// unless all withdrawals are new or unchanged and the sender can pay them. After that check it returns the
// entries with any error. It waits through outages.
//
// onProgress, if not nil, is called before the first round and after each, with the outage that ended it early.
// For an outage during the check it gets no entries.
func (p *Payer) Pay(
	ctx context.Context, withdrawals []Withdrawal, onProgress func(entries []*Entry, outage error),
) ([]*Entry, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.loadUnlistedTransfers = sync.OnceValues(func() ([]*Entry, error) { return p.scanUnlistedTransfers(withdrawals) })
	defer func() { p.loadUnlistedTransfers = nil }()
	entries, err := p.loadCheckedEntries(ctx, withdrawals, onProgress)
	if err != nil {
		return nil, err
	}
	for {
		if onProgress != nil {
			onProgress(entries, err)
		}
		if len(selectEntries(entries, StateUnsigned, StateSigned, StateSaved)) == 0 {
			return entries, nil
		}
		if err != nil && poll.Sleep(ctx, retryInterval) != nil {
			return entries, ctx.Err()
		}
		if err = p.advanceEntries(ctx, entries); err != nil && !errors.Is(err, client.ErrUnavailable) {
			return entries, err
		}
	}
}

// loadCheckedEntries repeats checkEntries through outages.
func (p *Payer) loadCheckedEntries(
	ctx context.Context, withdrawals []Withdrawal, onProgress func(entries []*Entry, outage error),
) ([]*Entry, error) {
	for {
		entries, err := p.loadEntries(withdrawals)
		if err == nil {
			err = p.checkEntries(ctx, entries)
		}
		if !errors.Is(err, client.ErrUnavailable) {
			return entries, err
		}
		if onProgress != nil {
			onProgress(nil, err)
		}
		if poll.Sleep(ctx, retryInterval) != nil {
			return nil, ctx.Err()
		}
	}
}

// RunRound signs, submits and queries withdrawals for one block, and returns one entry for each. Pass a withdrawal
// again until its state is final. The entries are also valid with client.ErrUnavailable, and are nil with any other
// error. An idle service calls it without withdrawals, which keeps the cursor within the retained history.
func (p *Payer) RunRound(ctx context.Context, withdrawals []Withdrawal) ([]*Entry, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entries, err := p.loadEntries(withdrawals)
	if err == nil {
		err = p.advanceEntries(ctx, entries)
	}
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		return nil, err
	}
	return entries, err
}
