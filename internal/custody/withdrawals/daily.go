package withdrawals

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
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
// An old copy of the database can bring back pending rows that break the invariant. A baseline therefore also lists the pending rows
// that do not fit after the older ones, and a replica signs no adopted row that is on that list.
//
// SQL has no 256-bit arithmetic in both databases. A counter therefore counts in units of 2^shift, rounded up, where shift is the
// lowest that gives the limit at most counterLimitBits bits. The next baseline removes the rounding error.

const (
	baselineInterval    = 5 * time.Second
	maxCheapLookupCount = 1000
	// daySlotMargin covers blocks that are finalized in a later slot than that of their proposal.
	daySlotMargin = 4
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

// writeAdditions adds statements that violate a constraint if a limit would be exceeded. With nil baselines they ignore the limits.
func (t acceptedTotals) writeAdditions(batch *database.Batch, baselines amounts[token]) {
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
		maxPrevious := big.NewInt(math.MaxInt64)
		if baselines != nil {
			maxPrevious.Sub(convertAmount(*limit), baselines.getTotal(key)).Sub(maxPrevious, t.added[key]).Rsh(maxPrevious, shift)
		}
		batch.Exec(`INSERT INTO accepted_totals VALUES ($1, $2, $3, $4) ON CONFLICT (ledger, denom, shift)
			DO UPDATE SET total = CASE WHEN accepted_totals.total <= $5 THEN accepted_totals.total + excluded.total END`,
			key.ledger, key.denom, int64(shift), addition.Int64(), maxPrevious.Int64())
	}
}

// reserveAmount adds content to t, unless that exceeds its daily limit. baselines has the sum minus the counter.
func (t acceptedTotals) reserveAmount(baselines amounts[token], content Content) error {
	limit, key := t.policy.getDailyLimit(content), content.getToken()
	if limit == nil {
		return nil
	}
	remainder := convertAmount(*limit)
	for _, used := range []amounts[token]{baselines, t.stored, t.added} {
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

// computeBaselines returns, for each token with a daily limit, the sum of the invariant minus the counter. It adds the keys of
// the pending rows that do not fit to excessKeys.
func (s *Service) computeBaselines(ctx context.Context, identity database.Identity, excessKeys map[string]bool) (amounts[token], error) {
	baselines := make(amounts[token])
	for _, ledger := range s.policy.dailyLedgers {
		used, counters, err := s.computeUsedAmounts(ctx, identity, ledger, excessKeys)
		if err != nil {
			return nil, fmt.Errorf("compute today's total of ledger %s: %w", ledger.ID(), err)
		}
		for key, limit := range s.policy.limits {
			if key.ledger == ledger.ID() && limit.PerDay != nil {
				baselines[key] = new(big.Int).Sub(used.getTotal(key.denom), counters.getTotal(key))
				s.metrics.setDailyAmounts(key, used.getTotal(key.denom), *limit.PerDay)
			}
		}
	}
	return baselines, nil
}

// computeUsedAmounts returns the sum of the invariant by denom, and the counters of the same snapshot.
func (s *Service) computeUsedAmounts(
	ctx context.Context, identity database.Identity, ledger *client.Ledger, excessKeys map[string]bool,
) (used amounts[string], counters amounts[token], _ error) {
	// The tip precedes the snapshot, so its blocks have no withdrawal that the counters gain later.
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return nil, nil, err
	}
	batch := database.Batch{Identity: identity}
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
	for index, status := range statuses {
		row, amount := pending[index], convertAmount(pending[index].Amount)
		switch total := new(big.Int).Add(amount, payable.getTotal(row.Denom)); {
		case status != nil && status.Included.Height != 0 && status.Included.Height <= spending.Height:
			spending.Totals.addAmount(row.Denom, amount.Neg(amount))
		case total.Cmp(convertAmount(*s.policy.getDailyLimit(row.Content))) > 0:
			excessKeys[BuildKey(row.ID)] = true
		default:
			payable[row.Denom] = total
		}
	}
	return spending.Totals, totals.stored, ctx.Err()
}

// checkAdoptedAmount fails while the daily limit may not cover an item that this replica has not admitted itself.
func (s *Service) checkAdoptedAmount(i *item) error {
	limit := s.policy.getDailyLimit(i.accepted.Content)
	if limit == nil {
		return nil
	}
	current, err := s.getReadySession()
	if err == nil && (*current.excessKeys.Load())[i.key] {
		err = fmt.Errorf("daily_limit_exceeded: today's payments and older withdrawals leave too little of the limit of %s per day", limit)
	}
	return err
}

// dailySpending is what the hot wallet has paid in the blocks of Day up to Height. Any replica's value is correct, however old.
type dailySpending struct {
	Day    time.Time       `json:"day"`
	Height uint64          `json:"height"`
	Totals amounts[string] `json:"totals"`
}

// advanceSpending reads the blocks up to tipHeight, and stores spending so that a later call continues there.
func (s *Service) advanceSpending(ctx context.Context, ledger *client.Ledger, spending *dailySpending, tipHeight uint64, tipTime time.Time) error {
	if day := tipTime.UTC().Truncate(24 * time.Hour); day.After(spending.Day) {
		// A slot has at most one block.
		blockCount := ledger.Schedule().CountBlocks(tipTime.Sub(day)) + daySlotMargin
		*spending = dailySpending{Day: day, Height: tipHeight - min(tipHeight, blockCount), Totals: make(amounts[string])}
	}
	storeTime := time.Now()
	for block, err := range ledger.ReadEvents(ctx, spending.Height+1, tipHeight, protocol.EventBatchSent, protocol.EventSendsExecuted) {
		if err != nil {
			return err
		}
		if spending.Height = block.Height(); !block.Header.CommitTime().Before(spending.Day) {
			if err := s.addPayments(ledger, block, spending.Totals); err != nil {
				return err
			}
		}
		if spending.Height == tipHeight || time.Since(storeTime) > baselineInterval {
			encoded, err := json.Marshal(spending)
			if err != nil {
				return err
			}
			const query = `INSERT INTO daily_spending VALUES ($1, $2) ON CONFLICT (ledger) DO UPDATE SET checkpoint = excluded.checkpoint`
			if err := s.DB.Exec(ctx, query, ledger.ID(), string(encoded)); err != nil {
				return err
			}
			storeTime = time.Now()
		}
	}
	return nil
}

// addPayments adds what block pays from the hot wallet to totals, whichever program signed it.
func (s *Service) addPayments(ledger *client.Ledger, block *client.Block, totals amounts[string]) error {
	addPayment := func(sender protocol.Address, receiverLedger *client.Ledger, payment *protocol.Payment) {
		if sender == s.hotAddress && !s.isCold[account{receiverLedger.ID(), payment.Receiver}] {
			totals.addAmount(payment.Denom, convertAmount(payment.Amount))
		}
	}
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.SendsExecuted:
			for index := range event.Sends {
				addPayment(event.Sends[index].Sender, ledger, &event.Sends[index].Payment)
			}
		case *protocol.BatchSent:
			err := event.Batch.ScanPackets(event.Packets, func(_ int, packet protocol.Packet, _ []byte) {
				addPayment(packet.Sender, ledger.Counterparty(), &packet.Payment)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// account is an address of one ledger.
type account struct {
	ledger  string
	address protocol.Address
}

func parseAccounts(texts []string) (map[account]bool, error) {
	accounts := make(map[account]bool)
	for _, text := range texts {
		ledgerID, address, err := protocol.ParseAnyAddress("cold_address", text)
		if err != nil {
			return nil, err
		}
		accounts[account{ledgerID, address}] = true
	}
	return accounts, nil
}
