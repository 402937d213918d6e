// Package payout pays each withdrawal exactly once, although the process can be killed at any instruction, its store
// can be lost or restored from an old copy, and other processes can pay the same withdrawals at the same time.
//
// Each withdrawal is signed with a payment ID that derives from its own ID, and the ledger executes at most one
// transaction per sender and payment ID. A payer therefore never needs to prove that it has not paid. It signs and submits
// with client.PaymentLoop until it has the proof of the one transaction that used the ID. The store only caches those outcomes.
//
// An ID has one payment ID per spelling and ledger. The loop reserves those in which another program could pay it, as package
// paytext describes.
//
// This package adds three things to the SDK's loop: the cache, the checks that refuse a list before part of it is paid, and,
// on a network that began before protocol version 4, a search for the payments that earlier releases made without payment IDs.
//
// Pay handles a fixed list. A service that receives withdrawals continuously keeps its own queue of them, and
// passes it to RunRound in a loop.
package payout

import (
	"context"
	"crypto"
	"errors"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/payloop"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

const retryInterval = time.Second

var (
	// ErrReusedID means that an ID is known with another receiver, denom, amount or memo.
	ErrReusedID = errors.New("an id cannot be reused")
	// ErrReservedID means that another payer has reserved an ID for the sender's other ledger, and may still pay it there.
	ErrReservedID = errors.New("only that ledger can pay or cancel it")
	// ErrUnattributedPayment means that a block from before payment IDs has a payment with a withdrawal's receiver, denom
	// and amount, and that the store does not know its ID. See Options.AllowRepeats.
	ErrUnattributedPayment = migrate.ErrUnattributedPayment
	// ErrUpgradeRequired accompanies client.ErrUnavailable while a ledger runs a protocol version below 4. Pay does not wait for that.
	ErrUpgradeRequired = migrate.ErrUpgradeRequired
)

// Options configures a Payer. Ledger, Store and either Key or Signer are required.
type Options struct {
	Ledger *client.Ledger
	Key    protocol.PrivateKey
	// Signer replaces Key by any Ed25519 signer, such as a key in a hardware security module.
	Signer crypto.Signer
	// Store belongs to one network, ledger and sender. Several payers may share it.
	Store store.Store

	// Window has the validity of each transaction and the timeout of each transfer. On an upgraded network without IsMemoID,
	// its Validity must be the one that release 0.3.0 used.
	Window client.WindowOptions
	// NormalizeID, if set, maps the spellings of an ID to one, from which the payment ID derives. It must never change for a sender.
	// An ID that it changes is first reserved under its exact spelling, which takes one more block and fee. Without it, IDs are
	// treated as client.Ledger.Pay treats them.
	NormalizeID func(id string) string
	// BothLedgers pays an ID at most once from the sender's two accounts together, as the payout command does. Both ledgers must then
	// be reachable. The first ledger from which a key pays in this way becomes its home ledger, for one block and one fee. A payment
	// from the other one is first reserved on the home ledger, which takes a block and a fee there.
	BothLedgers bool
	// RefuseSends makes a receiver on the paying ledger invalid.
	RefuseSends bool
	// ConfirmUnusual permits the all-zero receiver, which is otherwise invalid with client.ErrUnusual.
	ConfirmUnusual bool
	// MaxFeeMultiple is that of client.PaymentRequest, for each withdrawal.
	MaxFeeMultiple uint64
	// CheckUnpaid, if set, can refuse withdrawals. Pay calls it with all unpaid entries before it signs any. Pay and RunRound
	// also call it with newly signed entries, and submit those only if it returns nil. After client.ErrUnavailable they try again.
	CheckUnpaid func(ctx context.Context, entries []*Entry) error

	// The remaining fields concern only the search for payments of releases up to 0.3.0. A network that began at
	// protocol version 4 has none.

	// IsMemoID declares that each withdrawal's memo is its ID. Earlier payments are then found by their memo, so
	// ErrUnattributedPayment occurs only for another program's payment that has the same memo too.
	IsMemoID bool
	// ListPaymentIDs, if set, returns at least one text from which an earlier release may have derived the nonce of an ID.
	// The default is the normalized ID.
	ListPaymentIDs func(id string) []string
	// FirstHeight declares that no lower block paid a withdrawal that this Payer gets and the store lacks. It skips those
	// blocks. A later Payer with a lower value reads them before it signs, or fails with client.ErrHistoryPruned.
	FirstHeight uint64
	// SkipHistory reads no blocks, and so pays again what an earlier release paid and the store lacks.
	SkipHistory bool
	// AllowRepeats records the payments that would cause ErrUnattributedPayment as belonging to other IDs.
	AllowRepeats bool
	// OnHistory, if set, is called about once a second while a long range of blocks is read.
	OnHistory func(height, lastHeight uint64)
	// OnGap, if set, makes the search skip each range of blocks that every endpoint has pruned, and is called with it. A payment
	// in such a range is missed, unless the store has it. The blocks before and after it are still searched.
	OnGap func(firstHeight, lastHeight uint64)
	// PrepareOtherSearch, if set, is called with BothLedgers before the other ledger is searched. It may change the fields of
	// this section in options, whose Ledger and Store are those of that search.
	PrepareOtherSearch func(options *Options) error
	// OnLongSearch, if set, is called before many new withdrawals are each compared with many payments whose ID the
	// store lacks. It must not use the store.
	OnLongSearch func(withdrawalCount, paymentCount int)
}

// Payer pays from one account. It serializes its calls.
type Payer struct {
	options   Options
	publicKey protocol.PublicKey
	mutex     sync.Mutex
	loop      *client.PaymentLoop
	// progress has, by normalized ID, what the previous round has established about its unpaid withdrawals.
	progress map[string]progress
	// earlier has the search of the paying ledger and, with BothLedgers, that of the other one.
	earlier []*earlierSearch
	// isHomeStored means that homeTable is set.
	isHomeStored bool
}

// Open returns a payer. It refuses an invalid Window and the store of another sender or network, and makes no request.
func Open(options Options) (*Payer, error) {
	if options.Ledger.Identity().NetworkID.IsZero() {
		return nil, client.ErrNetworkFileOutdated
	}
	if err := options.Window.Validate(); err != nil {
		return nil, err
	}
	if options.Signer == nil {
		options.Signer = options.Key.Signer()
	}
	resolver := &payloop.Resolver{Ledger: chain.Unwrap(options.Ledger), NormalizeID: options.NormalizeID}
	if options.NormalizeID == nil {
		options.NormalizeID = func(id string) string { return id }
	}
	if options.ListPaymentIDs == nil {
		options.ListPaymentIDs = func(id string) []string { return []string{options.NormalizeID(id)} }
	}
	publicKey, err := protocol.GetSignerKey(options.Signer)
	if err != nil {
		return nil, err
	}
	p := &Payer{options: options, publicKey: publicKey, loop: options.Ledger.NewPaymentLoop(options.Signer)}
	resolver.Sender, p.loop.Resolver = publicKey.Address(), resolver
	p.earlier = []*earlierSearch{{options: options, sender: publicKey}}
	if options.BothLedgers {
		resolver.Scope = paytext.ScopeExclusive
		p.earlier = append(p.earlier, newOtherSearch(options, publicKey))
	}
	if err := p.bindStore(); err != nil {
		return nil, err
	}
	if p.isHomeStored, err = homeTable.Read(options.Store, singleKey); err != nil {
		return nil, err
	}
	if p.isHomeStored {
		resolver.SetHome()
	}
	return p, nil
}

// Pay returns one entry per withdrawal once each is final or has a Failure. It signs nothing, and returns no entries,
// unless all withdrawals are new or unchanged and the sender can pay them. After that check it returns the
// entries with any error. It waits through outages, but not for the block of an ID that is attested as used: that entry
// gets client.ErrPaymentUnproven as its Failure, and the others are paid.
//
// onProgress, if not nil, is called before the first round and after each, with the outage that ended it early.
// For an outage during the check it gets no entries.
func (p *Payer) Pay(
	ctx context.Context, withdrawals []Withdrawal, onProgress func(entries []*Entry, outage error),
) ([]*Entry, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if onProgress == nil {
		onProgress = func([]*Entry, error) {}
	}
	entries, err := p.loadCheckedEntries(ctx, withdrawals, onProgress)
	if err != nil {
		return nil, err
	}
	for {
		if onProgress(entries, err); len(selectOpenEntries(entries)) == 0 {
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

// loadCheckedEntries repeats checkList through outages.
func (p *Payer) loadCheckedEntries(
	ctx context.Context, withdrawals []Withdrawal, onProgress func(entries []*Entry, outage error),
) ([]*Entry, error) {
	for p.progress = nil; ; {
		entries, err := p.loadEntries(withdrawals)
		if err == nil {
			err = p.checkList(ctx, entries)
		}
		if !errors.Is(err, client.ErrUnavailable) || errors.Is(err, ErrUpgradeRequired) {
			return entries, err
		}
		p.saveProgress(entries)
		if onProgress(nil, err); poll.Sleep(ctx, retryInterval) != nil {
			return nil, ctx.Err()
		}
	}
}

// RunRound signs, submits and queries withdrawals for one block, and returns one entry for each. Pass a withdrawal
// again until its state is final. The entries are also valid with client.ErrUnavailable, and are nil with any other
// error. A service may cancel ctx to start the next round early, which loses nothing.
func (p *Payer) RunRound(ctx context.Context, withdrawals []Withdrawal) ([]*Entry, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entries, err := p.loadEntries(withdrawals)
	if err != nil {
		return nil, err
	}
	err = p.advanceEntries(ctx, entries)
	if p.saveProgress(entries); err != nil && !errors.Is(err, client.ErrUnavailable) {
		return nil, err
	}
	return entries, err
}
