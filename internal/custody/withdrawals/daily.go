package withdrawals

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// A daily limit bounds what the blocks of one UTC day pay from the hot wallet. Admission keeps this invariant:
//
//	paid by today's blocks + accepted and not yet in a block <= limit
//
// Whenever a pending withdrawal executes, its day therefore stays within the limit. The first term is read from verified
// blocks, so no loss of the database changes it.
//
// Computing the sum takes too long for each request. A replica computes it periodically, as a baseline, together with the
// value that a counter of all accepted amounts had in the same snapshot. The baseline plus the counter's growth is an upper
// bound of the sum at any later time. Admissions of all replicas raise that counter, by a statement that fails if the bound would
// exceed the limit. They therefore conflict only near the limit.
//
// Another program's payments, or an old copy of the database, can break the invariant. A baseline therefore also lists the first
// pending row that does not fit and all newer ones, and a replica submits no payment of a row that is on that list. A newer row never
// overtakes an older one, because it could still be in a pool when midnight or a cancellation makes room for that one.
//
// Payments are submitted only during a term of the database (lease.go), with a baseline that has read the blocks up to its start.
// The counter has that height too, and refuses an admission by an older baseline.
//
// SQL has no 256-bit arithmetic in both databases. A counter therefore counts in units of 2^shift, rounded up, where shift is the
// lowest that gives the limit at most counterLimitBits bits. The next baseline removes the rounding error.

const (
	baselineInterval    = 5 * time.Second
	maxCheapLookupCount = 1000
	// counterLimitBits lets a counter grow by the whole limit each day for 89 years.
	counterLimitBits = 48
)

// amounts has unbounded totals. A missing key is zero.
type amounts[Key comparable] map[Key]*big.Int

func (a amounts[Key]) getTotal(key Key) *big.Int { return cmp.Or(a[key], new(big.Int)) }

func (a amounts[Key]) addAmount(key Key, amount *big.Int) {
	a[key] = new(big.Int).Add(a.getTotal(key), amount)
}

func convertAmount(amount protocol.Amount) *big.Int {
	if small, ok := amount.Uint64(); ok {
		return new(big.Int).SetUint64(small)
	}
	converted, _ := new(big.Int).SetString(amount.String(), 10)
	return converted
}

func computeShift(limit *protocol.Amount) uint {
	return uint(max(0, convertAmount(*limit).BitLen()-counterLimitBits))
}

// baseline is the result of computeBaseline.
type baseline struct {
	// offsets has, for each token with a daily limit, the sum of the invariant minus the counter.
	offsets amounts[token]
	// excessKeys has the pending rows that must wait.
	excessKeys map[string]bool
	// heights has the last block that was read, and termNumbers the started term that the database held before, by ledger ID.
	heights, termNumbers map[string]uint64
}

// getTermNumber accepts a nil b.
func (b *baseline) getTermNumber(ledgerID string) uint64 {
	if b == nil {
		return 0
	}
	return b.termNumbers[ledgerID]
}

// acceptedTotals is a read of the counters in base units, and the additions to them.
type acceptedTotals struct {
	policy        *policy
	stored, added amounts[token]
}

// readAcceptedTotals returns counters that are valid once batch has run.
func (s *Service) readAcceptedTotals(batch *database.Batch) acceptedTotals {
	totals := acceptedTotals{s.policy, make(amounts[token]), make(amounts[token])}
	if len(s.policy.dailyLedgers) > 0 {
		batch.Query(func(row database.Row) error {
			var key token
			var shift, total int64
			err := row.Scan(&key.ledger, &key.denom, &shift, &total)
			if limit := s.policy.limits[key].PerDay; limit != nil && uint(shift) == computeShift(limit) {
				totals.stored[key] = new(big.Int).Lsh(big.NewInt(total), uint(shift))
			}
			return err
		}, `SELECT ledger, denom, shift, total FROM accepted_totals`)
	}
	return totals
}

// writeAdditions adds statements that violate a constraint if a limit would be exceeded. With a nil baseline they ignore the limits.
func (t acceptedTotals) writeAdditions(batch *database.Batch, known *baseline) {
	for _, key := range slices.SortedFunc(maps.Keys(t.added), func(left, right token) int {
		return cmp.Or(cmp.Compare(left.ledger, right.ledger), cmp.Compare(left.denom, right.denom))
	}) {
		limit := t.policy.limits[key].PerDay
		shift := computeShift(limit)
		addition := new(big.Int).Neg(t.added[key])
		addition.Rsh(addition, shift).Neg(addition) // Rsh rounds down, so this rounds up.
		if addition.BitLen() > counterLimitBits {   // Only an imported withdrawal can exceed the limit.
			addition.SetInt64(1 << counterLimitBits)
		}
		maxPrevious, height := big.NewInt(math.MaxInt64), int64(math.MaxInt64)
		if known != nil {
			height = int64(known.heights[key.ledger])
			maxPrevious.Sub(convertAmount(*limit), known.offsets.getTotal(key)).Sub(maxPrevious, t.added[key]).Rsh(maxPrevious, shift)
		}
		batch.Exec(`INSERT INTO accepted_totals VALUES ($1, $2, $3, $4, 0) ON CONFLICT (ledger, denom, shift)
			DO UPDATE SET total = CASE WHEN accepted_totals.total <= $5 AND accepted_totals.min_height <= $6
				THEN accepted_totals.total + excluded.total END`,
			key.ledger, key.denom, int64(shift), addition.Int64(), maxPrevious.Int64(), height)
	}
}

// reserveAmount adds content to t, unless that exceeds its daily limit.
func (t acceptedTotals) reserveAmount(known *baseline, content Content) error {
	limit, key := t.policy.getDailyLimit(content), content.getToken()
	if limit == nil {
		return nil
	}
	remainder := convertAmount(*limit)
	for _, used := range []amounts[token]{known.offsets, t.stored, t.added} {
		remainder.Sub(remainder, used.getTotal(key))
	}
	amount := convertAmount(content.Amount)
	if amount.Cmp(remainder) > 0 {
		if remainder.Sign() < 0 {
			remainder.SetInt64(0)
		}
		return refusef("daily_limit_exceeded", "amount %s exceeds the %s %s that remain of the limit of %s per day",
			content.Amount, remainder, content.Denom, limit)
	}
	t.added.addAmount(key, amount)
	return nil
}

// updateBaseline makes a settled session ready. After a failure it keeps the previous baseline, which still bounds admissions.
func (n *session) updateBaseline() error {
	s := n.service
	if err := poll.WaitUntil(n.ctx, readyPollInterval, n.isSettled.Load); err != nil {
		return err
	}
	for {
		delay := baselineInterval
		if computed, err := n.computeBaseline(); err == nil {
			if n.baseline.Swap(computed) == nil {
				s.Logger.Info("accepting withdrawals")
			}
			n.isBaselineCurrent.Store(true)
		} else if n.ctx.Err() == nil {
			s.Logger.Warn("retrying the daily totals", "error", err)
			n.setFailure(err)
			n.isBaselineCurrent.Store(false)
			delay = time.Second
		}
		select {
		case <-time.After(delay):
		case <-n.baselineSignal:
		case <-n.ctx.Done():
			return n.ctx.Err()
		}
	}
}

func (n *session) computeBaseline() (*baseline, error) {
	s := n.service
	computed := &baseline{
		offsets: make(amounts[token]), excessKeys: make(map[string]bool), heights: make(map[string]uint64), termNumbers: make(map[string]uint64),
	}
	for _, ledger := range s.policy.dailyLedgers {
		used, counters, err := n.computeUsedAmounts(ledger, computed)
		if err != nil {
			return nil, fmt.Errorf("compute today's total of ledger %s: %w", ledger.ID(), err)
		}
		for _, key := range s.policy.listDailyTokens(ledger.ID()) {
			computed.offsets[key] = new(big.Int).Sub(used.getTotal(key.denom), counters.getTotal(key))
			s.metrics.setDailyAmounts(key, used.getTotal(key.denom), *s.policy.limits[key].PerDay)
		}
	}
	return computed, nil
}

// requireHeight adds the statements after which the counters of a ledger refuse a baseline that has not read the block at height.
func (p *policy) requireHeight(batch *database.Batch, ledgerID string, height uint64) {
	for _, key := range p.listDailyTokens(ledgerID) {
		batch.Exec(`INSERT INTO accepted_totals VALUES ($1, $2, $3, 0, $4) ON CONFLICT (ledger, denom, shift)
			DO UPDATE SET min_height = $4 WHERE accepted_totals.min_height < $4`,
			key.ledger, key.denom, int64(computeShift(p.limits[key].PerDay)), int64(height))
	}
}

// computeUsedAmounts returns the sum of the invariant by denom, and the counters of the same snapshot. It fills the other fields of computed.
func (n *session) computeUsedAmounts(ledger *client.Ledger, computed *baseline) (used amounts[string], counters amounts[token], _ error) {
	s, ctx := n.service, n.ctx
	// The tip precedes the snapshot, so its blocks have no withdrawal that the counters gain later.
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return nil, nil, err
	}
	if held := s.payers[ledger.ID()].getHeldTerm(n); held != nil && tip.Height() >= held.startHeight {
		if computed.termNumbers[ledger.ID()] = held.number; n.baseline.Load().getTermNumber(ledger.ID()) != held.number {
			if err := n.write(func(batch *database.Batch) { s.policy.requireHeight(batch, ledger.ID(), held.startHeight) }, nil); err != nil {
				return nil, nil, err
			}
		}
	}
	batch := database.Batch{Identity: n.identity}
	var pending []*Withdrawal
	var savedHeight uint64
	checkpoint := "{}"
	totals := s.readAcceptedTotals(&batch)
	batch.Query(collectRows(&pending), selectPending, ledger.ID())
	batch.Query(database.ScanInto(&savedHeight), `SELECT height FROM saved_heights WHERE ledger = $1`, ledger.ID())
	batch.Query(database.ScanInto(&checkpoint), `SELECT checkpoint FROM daily_spending WHERE ledger = $1`, ledger.ID())
	var spending dailySpending
	if err := cmp.Or(s.DB.Read(ctx, &batch), json.Unmarshal([]byte(checkpoint), &spending)); err != nil {
		return nil, nil, err
	}
	// Another replica may have seen a later block. The blocks that are read must have every row that is no longer pending.
	if knownHeight := max(savedHeight, spending.Height); tip.Height() < knownHeight {
		if tip, err = ledger.GetHeader(ctx, knownHeight); err != nil {
			return nil, nil, err
		}
	}
	if err := s.advanceSpending(ctx, ledger, &spending, tip.Height(), tip.CommitTime()); err != nil {
		return nil, nil, err
	}
	computed.heights[ledger.ID()] = spending.Height
	payable := maps.Clone(spending.Totals)
	slices.SortFunc(pending, func(left, right *Withdrawal) int {
		return cmp.Or(left.acceptTime.Compare(right.acceptTime), cmp.Compare(left.ID, right.ID))
	})
	for _, row := range pending {
		spending.Totals.addAmount(row.Denom, convertAmount(row.Amount))
	}
	// A pending row may already be in a block, and so count twice. For many rows finding out is expensive, and hardly
	// matters below a quarter of the limit.
	isExpensive := len(pending) > maxCheapLookupCount
	pending = slices.DeleteFunc(pending, func(row *Withdrawal) bool {
		limit := s.policy.getDailyLimit(row.Content)
		return limit == nil || (isExpensive && new(big.Int).Lsh(spending.Totals.getTotal(row.Denom), 2).Cmp(convertAmount(*limit)) < 0)
	})
	ids := make([]protocol.PaymentID, len(pending))
	for index, row := range pending {
		ids[index] = protocol.DerivePaymentID(BuildKey(row.ID))
	}
	// An ID that stays undetermined counts as pending, so the error is not needed.
	statuses, _ := ledger.FindPayments(ctx, s.hotAddress, ids)
	var unpaid []*Withdrawal
	for index, status := range statuses {
		if row := pending[index]; status != nil && status.Included.Height != 0 && status.Included.Height <= spending.Height {
			spending.Totals.addAmount(row.Denom, new(big.Int).Neg(convertAmount(row.Amount)))
		} else {
			unpaid = append(unpaid, row)
		}
	}
	s.policy.selectExcessRows(unpaid, payable, computed.excessKeys)
	return spending.Totals, totals.stored, ctx.Err()
}

// selectExcessRows adds rows, which have daily limits and are sorted by age, to totals. It adds the keys of those that must wait to excessKeys.
func (p *policy) selectExcessRows(rows []*Withdrawal, totals amounts[string], excessKeys map[string]bool) {
	for _, row := range rows {
		amount, limit := convertAmount(row.Amount), convertAmount(*p.getDailyLimit(row.Content))
		if amount.Cmp(limit) <= 0 { // A larger one fits on no day, and so holds up no other.
			totals.addAmount(row.Denom, amount)
			amount = totals[row.Denom]
		}
		if amount.Cmp(limit) > 0 {
			excessKeys[BuildKey(row.ID)] = true
		}
	}
}

// checkDailyLimit fails while the payment of t must not be submitted. It makes no request.
func (p *payer) checkDailyLimit(t *task) error {
	if t.isCancel || p.policy.getDailyLimit(t.accepted.Content) == nil {
		return nil
	}
	current, err := p.getReadySession()
	if err != nil {
		return err
	}
	known, held := current.baseline.Load(), p.getHeldTerm(current)
	switch {
	case known.excessKeys[t.key]:
		return errDailyLimit
	case held == nil || held.number != known.getTermNumber(p.ledger.ID()):
		p.lease.isNeeded.Store(true)
		return p.describeLeaseWait()
	case !current.isBaselineCurrent.Load():
		return *current.failure.Load()
	}
	return nil
}

// checkSignedPayments sets the limitFailure of each of tasks whose transaction must not be submitted. With an error none may be.
func (p *payer) checkSignedPayments(ctx context.Context, tasks []*task, transactions []protocol.SignedTransaction) (err error) {
	var validUntilHeight uint64
	for index, t := range tasks {
		if !t.isCancel && p.policy.getDailyLimit(t.accepted.Content) != nil {
			transaction, err := protocol.DecodeTransaction(transactions[index])
			if err != nil {
				return err
			}
			validUntilHeight = max(validUntilHeight, transaction.ValidUntilHeight)
		}
	}
	if validUntilHeight == 0 {
		return nil
	}
	latest := p.lease.latest.Load()
	if latest == nil || !latest.covers(validUntilHeight) {
		if latest, err = p.refreshTerm(ctx); err != nil {
			return err
		}
	}
	for _, t := range tasks {
		t.limitFailure = p.checkDailyLimit(t)
	}
	if !latest.covers(validUntilHeight) || latest.number != p.lease.latest.Load().number {
		return fmt.Errorf("term %d is known only up to height %d, and a payment is valid until height %d", latest.number, latest.unusedHeight, validUntilHeight)
	}
	return nil
}

var errDailyLimit = errors.New("daily_limit_exceeded: today's payments and older withdrawals leave too little of the limit per day")
