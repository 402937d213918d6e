package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// shortRetentionBlocks makes validators write checkpoints and prune within a run.
const shortRetentionBlocks = 12

var (
	ledgerIDs    = [2]string{"kestrel", "osprey"}
	nativeDenoms = [2]string{"uusd", largeDenom}
)

var errHeightNotReached = errors.New("expected height")

// ledger is the client side of one ledger.
type ledger struct {
	run          *run
	index        int
	counterparty *ledger
	// endpoints has the validators, then the gateways.
	validators, gateways, endpoints []*cluster.Endpoint
	// addresses has every account that can hold funds, and some that must not.
	addresses []wire.Address
	// statementAddresses has one account of each role.
	statementAddresses []wire.Address
	// verifiedHeaders maps the hash of an encoded header to its wire.Header.
	verifiedHeaders sync.Map
	depositCursor   string

	// mutex guards the fields below. The record's Genesis is constant once the validators run.
	mutex sync.Mutex
	*record.Ledger
	// signedIDs lists all transactions, and expiringIDs those with a validity of a few blocks.
	signedIDs, expiringIDs []wire.Hash
	channels               []openedChannel
	// paymentIDs has the IDs that each sender has signed.
	paymentIDs map[wire.Address][]wire.PaymentID
	// expiringEncodings has the signed bytes of expiringIDs.
	expiringEncodings map[wire.Hash][]byte
	// watchedStates has the latest state of each wallet that still waits.
	watchedStates map[wire.Hash]string
	// nextSequences and governanceSequence follow the recorded blocks.
	nextSequences      map[wire.Address]uint64
	governanceSequence uint64
}

func newLedger(r *run, index int) *ledger {
	recorded := &record.Ledger{
		Genesis: record.Genesis{
			Ledger: wire.Ledger{ID: ledgerIDs[index]}, BlockInterval: r.BlockIntervals[index], StartsAtVersion3: r.PreviousBinary != "",
			NativeDenom: nativeDenoms[index], VoucherDenom: ledgerIDs[1-index] + "/" + nativeDenoms[1-index],
			ChannelDeposit:  wire.NewAmount(big.NewInt(cluster.ChannelDeposit)),
			InitialBalances: buildInitialBalances(nativeDenoms[index]),
		},
		DepositAddress: fundedKeys[0].Address,
		Transactions:   map[wire.Hash]*record.Transaction{},
		Headers:        map[record.HeaderAnswer]bool{},
		FinalStates:    map[wire.Hash]string{},
	}
	return &ledger{
		run: r, index: index, depositCursor: "1", Ledger: recorded,
		expiringEncodings: map[wire.Hash][]byte{}, watchedStates: map[wire.Hash]string{}, nextSequences: map[wire.Address]uint64{},
		paymentIDs: map[wire.Address][]wire.PaymentID{},
	}
}

// getFaultTolerance returns the largest number of validators that is less than a third.
func (l *ledger) getFaultTolerance() int { return (len(l.validators) - 1) / 3 }

// startLedger gives a complete history to just enough validators for a final "not included".
func (l *ledger) startLedger(ctx context.Context, feeReceivers []wire.Address) error {
	l.validators = l.run.cluster.Validators[l.index]
	l.FeeReceivers = feeReceivers
	l.gateways = l.run.cluster.Gateways[l.index]
	l.endpoints = slices.Concat(l.validators, l.gateways)
	l.statementAddresses = []wire.Address{l.DepositAddress, lowBalanceKeys[0].Address, feeReceivers[1], wire.DeriveAddress(l.Validators[0])}
	l.addresses = append([]wire.Address{forgerAddress, unfundedKey.Address}, feeReceivers...)
	for _, key := range slices.Concat(fundedKeys, sequencedKeys, lowBalanceKeys) {
		l.addresses = append(l.addresses, key.Address)
	}
	for index, validator := range l.validators {
		l.addresses = append(l.addresses, wire.DeriveAddress(l.Validators[index]))
		var retention time.Duration
		if index > len(l.validators)/3 {
			retention = shortRetentionBlocks * l.BlockInterval
		}
		if err := validator.WriteConfiguration(ctx, retention, l.validators); err != nil {
			return err
		}
		if err := validator.Start(); err != nil {
			return err
		}
	}
	return nil
}

func (l *ledger) withLock(action func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	action()
}

// getHeight returns the height of the latest recorded block.
func (l *ledger) getHeight() (height uint64) {
	l.withLock(func() { height = uint64(len(l.Blocks)) })
	return height
}

// getHeaderHeight returns the highest height of a verified header or a payment attestation in any answer.
func (l *ledger) getHeaderHeight() (height uint64) {
	l.withLock(func() {
		for _, attestation := range l.Attestations {
			height = max(height, attestation.Height)
		}
		for answer := range l.Headers {
			height = max(height, answer.Height)
		}
	})
	return height
}

func (l *ledger) addIncident(kind record.IncidentKind, err error) {
	incident := record.Incident{Kind: kind, Detail: err.Error(), IsHalt: errors.Is(err, errHeightNotReached)}
	l.withLock(func() { l.Incidents = append(l.Incidents, incident) })
}

// checkAnswer records the error of a query, unless a fault explains it. No endpoint of a run is Byzantine.
func (l *ledger) checkAnswer(endpoint *cluster.Endpoint, err error) {
	if err != nil && !errors.Is(err, cluster.ErrNoAnswer) {
		l.addIncident(record.InvalidAnswer, fmt.Errorf("endpoint %d: %w", endpoint.Index, err))
	}
}

// waitUntil repeats attempt until it returns nil. After ProgressTimeout it records the last error.
func (l *ledger) waitUntil(ctx context.Context, attempt func() error) error {
	deadline := time.Now().Add(l.run.ProgressTimeout)
	for {
		switch err := attempt(); {
		case err == nil:
			return nil
		case !sleepFor(ctx, pollInterval):
			return context.Cause(ctx)
		case time.Now().After(deadline):
			l.addIncident(record.ProgressTimeout, fmt.Errorf("after %v: %w", l.run.ProgressTimeout, err))
			return errIncident
		}
	}
}

// waitForStatus waits until every validator is ready with a status that satisfies isExpected. expectation
// describes that status.
func (l *ledger) waitForStatus(ctx context.Context, expectation error, isExpected func(status) bool) error {
	return l.waitUntil(ctx, func() error {
		for _, validator := range l.validators {
			if current, err := l.queryStatus(ctx, validator); err != nil || !current.Ready || !isExpected(current) {
				return errors.Join(fmt.Errorf("validator %d has status %+v, %w", validator.Index, current, expectation), err)
			}
		}
		return nil
	})
}

// waitForHeight waits until the recorded history reaches expected.
func (l *ledger) waitForHeight(ctx context.Context, expected uint64) error {
	return l.waitUntil(ctx, func() error {
		switch height := l.getHeight(); {
		case height >= expected:
			return nil
		case l.getHeaderHeight() >= expected:
			return fmt.Errorf("the history ends at height %d, although the ledger has finalized height %d", height, expected)
		default:
			return fmt.Errorf("the history ends at height %d, %w %d", height, errHeightNotReached, expected)
		}
	})
}

func (l *ledger) waitForNewBlock(ctx context.Context) error {
	return l.waitForValidatorHeights(ctx, l.getHeight()+1)
}

// waitForValidatorHeights waits until every validator is ready at height or above.
func (l *ledger) waitForValidatorHeights(ctx context.Context, height uint64) error {
	expectation := fmt.Errorf("%w %d", errHeightNotReached, height)
	return l.waitForStatus(ctx, expectation, func(current status) bool { return current.Height >= height })
}

func (l *ledger) waitForDrain(ctx context.Context) error {
	return l.waitForStatus(ctx, errors.New("expected nothing pooled or in flight"), func(current status) bool {
		return current.PooledTransactions+current.LiveCommitments+current.LivePackets+current.LiveReceipts == 0
	})
}
