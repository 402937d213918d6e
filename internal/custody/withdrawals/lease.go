package withdrawals

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/accounts"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/txbuild"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// One database counts its own withdrawals against a daily limit, but cannot see the pending ones of another that also accepts
// writes. A ledger with a daily limit therefore grants the right to sign limited payments to one database at a time.
//
// The grants are terms, numbered from 1. A term is a send of the hot wallet to itself whose payment ID derives from its number, so
// the ledger gives each number to one holder. Its memo names the holder's database. Two rules keep terms from overlapping:
//
//   - The holder submits a payment only if it expires at most validityBlocks after the block that could have the next term.
//   - The next holder waits that many blocks after its term's block, and then reads the day's payments.
//
// Neither rule uses a clock or the database, and the wait comes from the previous term, whatever validity is configured now.

const (
	// termIDFormat has a control character, so that no request can name it.
	termIDFormat   = "custody\x00term %d"
	termMemoFormat = accounts.TermMemoPrefix + "%s with validity %d and wait %d"
	holderLength   = 24
	// minTenureBlocks lets a holder read the day's payments, and pay, before a displaced one takes the next term.
	minTenureBlocks = 8
	leaseRetryDelay = time.Second
)

// term is the latest one at unusedHeight. The zero value precedes the first.
type term struct {
	number uint64
	// holder is empty if the term's transaction is not proven, or is not a term.
	holder         string
	validityBlocks uint64
	// startHeight is the last height at which a payment of an earlier term can execute.
	startHeight uint64
	// unusedHeight is a height up to which no block has the next term.
	unusedHeight uint64
}

// countWaitBlocks returns how long after its own block the next term must wait.
func (t *term) countWaitBlocks() uint64 {
	return max(t.validityBlocks, t.startHeight-min(t.startHeight, t.unusedHeight))
}

// covers reports whether the next term cannot start before a payment with validUntilHeight has expired.
func (t *term) covers(validUntilHeight uint64) bool {
	return validUntilHeight <= t.unusedHeight+1+t.validityBlocks
}

// lease is a replica's view of the terms of one ledger.
type lease struct {
	// mutex orders the updates of latest, which is nil before the first.
	mutex  sync.Mutex
	latest atomic.Pointer[term]
	// failure is why the latest attempt to take a term has failed, or nil.
	failure atomic.Pointer[error]
	// isNeeded means that a withdrawal has waited for a term since maintainLease last looked.
	isNeeded atomic.Bool
}

// buildHolder names a database. Replicas whose limits select different counters do not count each other's admissions, so they differ too.
func (p *payer) buildHolder(identity database.Identity) string {
	text := []byte(identity)
	for _, key := range p.policy.listDailyTokens(p.ledger.ID()) {
		if shift := computeShift(p.policy.limits[key].PerDay); shift != 0 {
			text = fmt.Appendf(text, " %s %d", key.denom, shift)
		}
	}
	return protocol.HashBytes(text).String()[:holderLength]
}

func (p *payer) countValidityBlocks() uint64 {
	return p.ledger.Schedule().CountBlocks(p.Config.Validity.Duration)
}

// getHeldTerm returns the latest term if it belongs to the database of current and permits this replica's validity, and otherwise nil.
func (p *payer) getHeldTerm(current *session) *term {
	if t := p.lease.latest.Load(); t != nil && t.holder == current.holders[p.ledger.ID()] && t.validityBlocks >= p.countValidityBlocks() {
		return t
	}
	return nil
}

// describeLeaseWait returns the waiting reason of a withdrawal that lacks a started term.
func (p *payer) describeLeaseWait() error {
	const prefix = "the daily limit needs a term on ledger "
	if failure := p.lease.failure.Load(); failure != nil {
		return fmt.Errorf(prefix+"%s: %w", p.ledger.ID(), *failure)
	}
	return fmt.Errorf(prefix+"%s, which starts once the transactions of the previous term have expired", p.ledger.ID())
}

// maintainLease follows the terms, and takes the next one for a database that has had none. A database that another has displaced
// takes one only for a waiting withdrawal, and after that one's turn.
func (p *payer) maintainLease(ctx context.Context) error {
	var previousHolder string
	return poll.RepeatStep(ctx, heldPollInterval, func() (bool, error) {
		current, err := p.getSession()
		if err != nil {
			return false, nil
		}
		latest, err := p.refreshTerm(ctx)
		holder, isNeeded := current.holders[p.ledger.ID()], p.lease.isNeeded.Swap(false)
		switch {
		case err != nil:
		case p.getHeldTerm(current) != nil:
			previousHolder = holder
			if known := current.baseline.Load(); latest.unusedHeight >= latest.startHeight && known.getTermNumber(p.ledger.ID()) != latest.number {
				notify(current.baselineSignal)
			}
		case previousHolder == holder && (!isNeeded || latest.unusedHeight < latest.startHeight+2*latest.validityBlocks+minTenureBlocks):
			err = errors.New("a replica with another database holds the current one; stop all but one of the databases that accept writes")
		default:
			if err = p.takeTerm(ctx, latest, holder); err == nil {
				return false, nil
			}
		}
		if err != nil {
			if p.lease.failure.Swap(&err) == nil && ctx.Err() == nil {
				p.Logger.Warn("withdrawals with a daily limit wait for a term", "ledger", p.ledger.ID(), "error", err)
			}
			return false, poll.Sleep(ctx, leaseRetryDelay)
		}
		p.lease.failure.Store(nil)
		waitCtx, cancel := context.WithTimeout(ctx, blockTimeout)
		defer cancel()
		_, _ = p.ledger.WaitForBlock(waitCtx, latest.unusedHeight) // The next lookup reports an outage.
		return false, nil
	})
}

// refreshTerm looks the latest term up.
func (p *payer) refreshTerm(ctx context.Context) (*term, error) {
	p.lease.mutex.Lock()
	defer p.lease.mutex.Unlock()
	latest, err := findLatestTerm(*cmp.Or(p.lease.latest.Load(), new(term)), func(number uint64) (*term, uint64, error) { return p.findTerm(ctx, number) })
	if err == nil {
		p.lease.latest.Store(latest)
	}
	return latest, err
}

// findLatestTerm searches from known on, with a logarithmic number of calls. findTerm returns a term, or a height up to which its number is unused.
func findLatestTerm(known term, findTerm func(number uint64) (_ *term, unusedHeight uint64, _ error)) (*term, error) {
	for step, unusedNumber := uint64(1), uint64(math.MaxUint64); known.number+1 < unusedNumber; step *= 2 {
		step = min(step, (unusedNumber-known.number)/2)
		number := known.number + step
		found, unusedHeight, err := findTerm(number)
		switch {
		case err != nil:
			return nil, err
		case found != nil:
			found.unusedHeight = known.unusedHeight
			known = *found
		default:
			unusedNumber, known.unusedHeight = number, unusedHeight
		}
	}
	return &known, nil
}

func (p *payer) findTerm(ctx context.Context, number uint64) (_ *term, unusedHeight uint64, _ error) {
	statuses, err := p.ledger.FindPayments(ctx, p.hotAddress, []protocol.PaymentID{protocol.DerivePaymentID(fmt.Sprintf(termIDFormat, number))})
	var memo string
	var height uint64
	switch {
	case errors.Is(err, client.ErrUsedInGenesis):
		err = nil
	case errors.Is(err, client.ErrPaymentUnproven):
		// A term can outlive the retention of its block, so the database keeps what a replica has proven.
		err = p.DB.Query(ctx, database.ScanInto(&memo, &height), `SELECT memo, height FROM terms WHERE ledger = $1 AND number = $2`, p.ledger.ID(), int64(number))
	case err != nil:
	case statuses[0].Included.Height == 0:
		return nil, statuses[0].UnusedHeight, nil
	default:
		if memo, height = statuses[0].Packet.Memo, statuses[0].Included.Height; strings.HasPrefix(memo, accounts.TermMemoPrefix) {
			err = p.DB.Exec(ctx, `INSERT INTO terms VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING`, p.ledger.ID(), int64(number), memo, int64(height))
		}
	}
	if err != nil {
		return nil, 0, err
	}
	found := &term{number: number}
	var waitBlocks uint64
	if _, err := fmt.Sscanf(memo, termMemoFormat, &found.holder, &found.validityBlocks, &waitBlocks); err != nil {
		return &term{number: number, validityBlocks: protocol.GetMaxValidityBlocks(p.ledger.Schedule().BlockInterval)}, 0, nil
	}
	found.startHeight = height + waitBlocks
	return found, 0, nil
}

// takeTerm submits the term after latest, and waits for a block. It tries each denom, because a signer may refuse some.
func (p *payer) takeTerm(ctx context.Context, latest *term, holder string) error {
	balances, err := p.ledger.GetBalances(ctx, p.hotAddress)
	if err != nil {
		return err
	}
	request := client.TransferRequest{PaymentRequest: client.PaymentRequest{
		ID: fmt.Sprintf(termIDFormat, latest.number+1), Receiver: protocol.FormatAddress(p.ledger.ID(), p.hotAddress), Amount: protocol.NewAmount(1),
		Memo: fmt.Sprintf(termMemoFormat, holder, p.countValidityBlocks(), latest.countWaitBlocks()), MaxFeeMultiple: p.Config.MaxFeeMultiple,
	}}
	var failure error
	for _, denom := range p.listFeeDenoms(balances) {
		request.Denom = denom
		if err = p.submitTerm(ctx, request); err == nil {
			return nil
		}
		failure = cmp.Or(failure, err)
	}
	return cmp.Or(failure, p.newFundsError())
}

func (p *payer) submitTerm(ctx context.Context, request client.TransferRequest) error {
	transaction, err := p.ledger.BuildPayment(ctx, request)
	if err != nil {
		return err
	}
	signed, err := txbuild.SignTransaction(ctx, p.Signer, transaction)
	if err != nil {
		return err
	}
	waitCtx, cancel := context.WithTimeout(ctx, blockTimeout+2*p.ledger.Schedule().BlockInterval)
	defer cancel()
	_, err = p.ledger.SubmitAndWait(waitCtx, signed, client.WaitOptions{})
	if errors.Is(err, client.ErrPaymentConflict) || txstatus.IsPaymentIDClaim(protocol.GetRejectionCode(err)) { // Another replica has taken the term.
		return poll.Sleep(ctx, leaseRetryDelay)
	}
	return err
}
