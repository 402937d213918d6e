package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
)

const ledgerRate = 40_000

// delayFixture feeds block summaries to the pool of a ledger with 2 s blocks, whose counterparty has 12 s blocks.
type delayFixture struct {
	pool  *Pool
	state *ledger.State
	// slot is that of the latest block, and headerHeight the counterparty's latest height.
	slot, headerHeight uint64
	unsettledCount     int
}

// newDelayFixture returns a fixture that has been idle until the header of 12 s, in the block of 14 s.
func newDelayFixture(t *testing.T) *delayFixture {
	c := newCluster(t, 1, 0)
	f := &delayFixture{pool: c.pools[0], state: c.State()}
	f.pool.options.CounterpartySchedule.GenesisTime = f.pool.options.Schedule.GenesisTime
	require.InDelta(t, ledgerRate, f.pool.getRateLimit(), 0)
	for f.slot < 6 {
		f.commitBlock(blockSummary{}, 0)
	}
	f.commitBlock(blockSummary{header: f.buildHeader(12_100 * time.Millisecond)}, 0)
	return f
}

func (f *delayFixture) buildHeader(commitOffset time.Duration) headerSummary {
	f.headerHeight++
	return headerSummary{height: f.headerHeight, commitTime: f.pool.options.Schedule.GenesisTime.Add(commitOffset)}
}

// commitBlock commits block at delay after the next slot, and returns the resulting rate limit.
func (f *delayFixture) commitBlock(block blockSummary, delay time.Duration) float64 {
	f.slot++
	f.pool.options.Now = func() time.Time { return f.pool.options.Schedule.GetSlotTime(f.slot).Add(delay) }
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	f.pool.sampleBlock(f.state, block)
	f.pool.updateRates()
	return f.pool.limits.rate
}

// commitUntilHeader commits 30,000 transactions per second until the first block after commitOffset, which has the
// counterparty's next header and acknowledgedCount acknowledgements. It returns the resulting rate limit.
func (f *delayFixture) commitUntilHeader(commitOffset time.Duration, acknowledgedCount int) float64 {
	block := blockSummary{transactionCount: 60_000}
	block.header = f.buildHeader(commitOffset)
	for f.slot < f.pool.options.Schedule.GetSlot(block.header.commitTime) {
		f.commitBlock(blockSummary{transactionCount: block.transactionCount}, 0)
	}
	block.acknowledgedCount = acknowledgedCount
	block.unsettledCount = f.unsettledCount
	return f.commitBlock(block, 0)
}

func TestLateCounterpartyBlockWithoutABacklogLowersTheRate(t *testing.T) {
	f := newDelayFixture(t)
	f.unsettledCount = 17 * 30_000
	require.InDelta(t, 10_000, f.commitUntilHeader(27*time.Second, 360_000), 1)
}

func TestOutageOfTheCounterpartyDoesNotLowerTheRate(t *testing.T) {
	f := newDelayFixture(t)
	require.InDelta(t, ledgerRate, f.commitUntilHeader(103*time.Second, 0), 0, "the outage ends 7 s after a slot")
	require.InDelta(t, 10_000, f.commitUntilHeader(111*time.Second, 360_000), 1, "the next block is a sample")
}

func TestSecondConsecutiveStallOfTheCounterpartyLowersTheRate(t *testing.T) {
	f := newDelayFixture(t)
	require.InDelta(t, ledgerRate, f.commitUntilHeader(39*time.Second, 0), 0)
	require.InDelta(t, 10_000, f.commitUntilHeader(63*time.Second, 0), 1)
}

func TestCounterpartyDelayIsAttributedToAllAcknowledgedPackets(t *testing.T) {
	require.InDelta(t, ledgerRate, newDelayFixture(t).commitUntilHeader(27*time.Second, 1_440_000), 1)

	f := newDelayFixture(t)
	require.InDelta(t, 20_000, f.commitUntilHeader(27*time.Second, 720_000), 1)
	require.InDelta(t, ledgerRate, f.commitBlock(blockSummary{acknowledgedCount: 720_000}, 0), 1, "the rest follows the header")
}

func TestSampleWaitsHalfAnIntervalForTheAcknowledgementsOfABacklog(t *testing.T) {
	f := newDelayFixture(t)
	f.unsettledCount = 2_000_000
	require.InDelta(t, ledgerRate, f.commitUntilHeader(27*time.Second, 0), 0)
	for range 2 {
		require.InDelta(t, ledgerRate, f.commitBlock(blockSummary{acknowledgedCount: 360_000}, 0), 0)
	}
	require.InDelta(t, 20_000, f.commitBlock(blockSummary{}, 0), 1)
}

func TestOwnDelayIsAttributedToTheBacklogToo(t *testing.T) {
	for name, test := range map[string]struct {
		block        blockSummary
		expectedRate float64
	}{
		"no backlog":                     {blockSummary{transactionCount: 60_000}, 30_000 * 2 / 3.5 / 1.5},
		"a backlog":                      {blockSummary{transactionCount: 60_000, backlogCount: 300_000}, ledgerRate},
		"a backlog activates no limiter": {blockSummary{transactionCount: 100, backlogCount: 100_000}, ledgerRate},
	} {
		require.InDelta(t, test.expectedRate, newDelayFixture(t).commitBlock(test.block, 1500*time.Millisecond), 1, name)
	}
}

func TestSummaryCountsOnlyOldDeliveriesAsBacklog(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	source, destination := pair.Osprey, pair.Kestrel
	source.CommitTransactions(source.SignOperation(0, source.BuildTransfer(1)), source.SignOperation(0, source.BuildTransfer(2)))
	source.CommitEmptyBlocks(3)
	destination.CommitTransactions(destination.SignOperation(0, destination.BuildTransfer(1)))
	source.CommitTransactions(source.SignOperation(0, source.BuildTransfer(3)))

	block := destination.BuildRelayBlock(destination.ListPendingRelays()...)
	summary := summarizeBlock(destination.State(), block, ledger.Counts{RefundedPackets: 10, AcknowledgedPackets: 100})
	header := headerSummary{height: source.Height(), commitTime: source.GetBlock(source.Height()).Header.CommitTime()}
	require.Equal(t, blockSummary{backlogCount: 12, acknowledgedCount: 100, unsettledCount: 1, header: header}, summary)
}
