package recorder

import (
	"context"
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

type endpointQuery func(context.Context, *cluster.Endpoint) error

// startObservers queries one endpoint continuously, also while it is down or catching up.
func (l *ledger) startObservers(group *taskGroup, endpoint *cluster.Endpoint) {
	repeatQuery := func(interval time.Duration, query endpointQuery) {
		group.repeatTask(interval, func(ctx context.Context) { l.checkAnswer(endpoint, query(ctx, endpoint)) })
	}
	repeatQuery(pollInterval/2, func(ctx context.Context, endpoint *cluster.Endpoint) error {
		return l.queryBalances(ctx, endpoint, pickElement(l.addresses))
	})
	repeatQuery(pollInterval, l.withRandomTransaction(l.queryTransaction))
	repeatQuery(2*pollInterval, l.queryPayments)
	repeatQuery(l.BlockInterval, func(ctx context.Context, endpoint *cluster.Endpoint) error {
		_, err := l.queryBlock(ctx, endpoint, 1+rand.Uint64N(l.getHeight()+1))
		return err
	})
	if l.IsGateway(endpoint.Index) {
		repeatQuery(pollInterval, l.withRandomTransaction(l.queryTransferProof))
		repeatQuery(5*pollInterval, l.queryRandomStatement)
	} else {
		repeatQuery(5*pollInterval, l.queryConflictingVotes)
	}
}

func (l *ledger) addTip(endpoint *cluster.Endpoint, start time.Time, height uint64) {
	tip := record.Tip{Endpoint: endpoint.Index, Start: start, End: time.Now(), Height: height}
	l.withLock(func() { l.Tips = append(l.Tips, tip) })
}

type status struct {
	Ready                                                          bool
	Height, EarliestHeight                                         uint64 `json:",string"`
	PooledTransactions, LiveCommitments, LivePackets, LiveReceipts uint64 `json:",string"`
}

func (l *ledger) queryStatus(ctx context.Context, endpoint *cluster.Endpoint) (status, error) {
	var response status
	start := time.Now()
	err := endpoint.CallMethod(ctx, "LedgerService/GetStatus", cluster.Request{}, &response)
	if err == nil && response.Ready {
		l.addTip(endpoint, start, response.Height)
	}
	return response, err
}

func (l *ledger) queryBalances(ctx context.Context, endpoint *cluster.Endpoint, address wire.Address) error {
	type coin struct{ Denom, Amount string }
	var response struct {
		Height        uint64 `json:",string"`
		Balances      []coin
		Header, Proof []byte
	}
	start := time.Now()
	if err := endpoint.CallMethod(ctx, "LedgerService/GetBalances", cluster.Request{"address": address.FormatBech32(l.ID)}, &response); err != nil {
		return err
	}
	l.addTip(endpoint, start, response.Height)
	header, err := l.verifyHeaderOfHeight(endpoint, response.Header, response.Height)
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
	answer := record.BalanceAnswer{Endpoint: endpoint.Index, Height: header.Height, Address: address, Balances: proven}
	l.withLock(func() { l.Balances = append(l.Balances, answer) })
	return nil
}

func (l *ledger) queryConflictingVotes(ctx context.Context, endpoint *cluster.Endpoint) error {
	metrics, err := endpoint.GetMetrics(ctx)
	if match := conflictingVotesPattern.FindSubmatch(metrics); match != nil && string(match[1]) != "0" {
		l.addIncident(record.ConflictingVotes, fmt.Errorf("endpoint %d reports %s", endpoint.Index, match[0]))
	}
	return err
}
