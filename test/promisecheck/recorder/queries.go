package recorder

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

var conflictingVotesPattern = regexp.MustCompile(`(?m)^proofrelay_conflicting_votes_total\S* (\S+)`)

// startObservers queries one validator continuously, also while it is down or catching up.
func (l *ledger) startObservers(group *taskGroup, validator *cluster.Validator) {
	repeatQuery := func(interval time.Duration, query func(context.Context, *cluster.Validator) error) {
		group.repeatTask(interval, func(ctx context.Context) { l.checkAnswer(validator, query(ctx, validator)) })
	}
	repeatQuery(pollInterval/2, func(ctx context.Context, validator *cluster.Validator) error {
		return l.queryBalances(ctx, validator, pickElement(l.addresses))
	})
	repeatQuery(pollInterval, l.queryRandomTransaction)
	repeatQuery(l.BlockInterval, func(ctx context.Context, validator *cluster.Validator) error {
		_, err := l.queryBlock(ctx, validator, 1+rand.Uint64N(l.getHeight()+1))
		return err
	})
	repeatQuery(5*pollInterval, l.queryConflictingVotes)
}

func (l *ledger) addTip(validator *cluster.Validator, start time.Time, height uint64) {
	tip := record.Tip{Validator: validator.Index, Start: start, End: time.Now(), Height: height}
	l.withLock(func() { l.Tips = append(l.Tips, tip) })
}

type status struct {
	Ready                                                          bool
	Height, EarliestHeight                                         uint64 `json:",string"`
	PooledTransactions, LiveCommitments, LivePackets, LiveReceipts uint64 `json:",string"`
}

func (l *ledger) queryStatus(ctx context.Context, validator *cluster.Validator) (status, error) {
	var response status
	start := time.Now()
	err := validator.CallMethod(ctx, "LedgerService/GetStatus", cluster.Request{}, &response)
	if err == nil && response.Ready {
		l.addTip(validator, start, response.Height)
	}
	return response, err
}

func (l *ledger) queryBalances(ctx context.Context, validator *cluster.Validator, address wire.Address) error {
	type coin struct{ Denom, Amount string }
	var response struct {
		Height        uint64 `json:",string"`
		Balances      []coin
		Header, Proof []byte
	}
	start := time.Now()
	if err := validator.CallMethod(ctx, "LedgerService/GetBalances", cluster.Request{"address": address.FormatBech32(l.ID)}, &response); err != nil {
		return err
	}
	l.addTip(validator, start, response.Height)
	header, err := l.verifyHeader(validator, response.Header, response.Height)
	if err != nil {
		return err
	}
	proven, err := wire.VerifyBalances(response.Proof, header.BalancesRoot, address, []string{l.NativeDenom, l.VoucherDenom})
	if err != nil {
		return err
	}
	if len(proven) != len(response.Balances) || slices.ContainsFunc(response.Balances, func(listed coin) bool { return proven[listed.Denom].String() != listed.Amount }) {
		return fmt.Errorf("GetBalances lists %v for %v, but proves %v", response.Balances, address, proven)
	}
	answer := record.BalanceAnswer{Validator: validator.Index, Height: header.Height, Address: address, Balances: proven}
	l.withLock(func() { l.Balances = append(l.Balances, answer) })
	return nil
}

// queryRandomTransaction prefers transactions near the end of their validity, where a wrong answer is most likely.
func (l *ledger) queryRandomTransaction(ctx context.Context, validator *cluster.Validator) error {
	var candidates []wire.Hash
	l.withLock(func() {
		if len(l.expiringIDs) > 0 {
			candidates = []wire.Hash{pickElement(l.signedIDs), pickElement(l.expiringIDs), pickRecentElement(l.expiringIDs, l.run.Rate/5+1)}
		}
	})
	if candidates == nil {
		return nil
	}
	return l.queryTransaction(ctx, validator, pickElement(candidates))
}

func (l *ledger) getValidUntilHeight(id wire.Hash) (height uint64) {
	l.withLock(func() { height = l.Transactions[id].ValidUntilHeight })
	return height
}

func (l *ledger) queryTransaction(ctx context.Context, validator *cluster.Validator, id wire.Hash) error {
	var response struct {
		Block                   *blockEvents
		FirstHeight, LastHeight uint64 `json:",string"`
		NonInclusion            *struct{ Signature []byte }
	}
	start, request := time.Now(), cluster.Request{"id": id.String(), "validUntilHeight": l.getValidUntilHeight(id)}
	if err := validator.CallMethod(ctx, "LedgerService/GetTransaction", request, &response); err != nil {
		return err
	}
	lookup := record.Lookup{
		Validator: validator.Index, ID: id, FirstHeight: response.FirstHeight, LastHeight: response.LastHeight,
		SignedNonInclusion: response.NonInclusion != nil,
	}
	statement := wire.EncodeNonInclusion(l.ID, id, lookup.FirstHeight, lookup.LastHeight)
	if lookup.SignedNonInclusion && !ed25519.Verify(l.Validators[validator.Index], statement, response.NonInclusion.Signature) {
		return fmt.Errorf("the non-inclusion statement %+v has an invalid signature", lookup)
	}
	if response.Block == nil {
		l.addTip(validator, start, response.LastHeight)
	} else {
		block, err := l.verifyBlock(validator, *response.Block, func(event wire.Event) bool { return len(event.Body) == 0 })
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(block.Inclusions, func(inclusion wire.Inclusion) bool { return inclusion.ID == id }) {
			return fmt.Errorf("GetTransaction returned height %d without the inclusion of %v", block.Height, id)
		}
		lookup.IncludedHeight = block.Height
	}
	l.withLock(func() { l.Lookups = append(l.Lookups, lookup) })
	return nil
}

func (l *ledger) queryConflictingVotes(ctx context.Context, validator *cluster.Validator) error {
	metrics, err := validator.GetMetrics(ctx)
	if match := conflictingVotesPattern.FindSubmatch(metrics); match != nil && string(match[1]) != "0" {
		l.addIncident(record.ConflictingVotes, fmt.Errorf("validator %d reports %s", validator.Index, match[0]))
	}
	return err
}
