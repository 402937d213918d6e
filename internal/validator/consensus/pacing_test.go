package consensus

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/protocol"
)

// pacingFixture drives a pacer through the ticker that CometBFT uses, on virtual time.
type pacingFixture struct {
	pacer
	validators       *types.ValidatorSet
	isProposerAbsent atomic.Bool
	proposalTime     time.Duration
	// waitForTimeout returns the time since genesis at which a timeout expires.
	waitForTimeout func(timeout) time.Duration
}

func runPacingTest(t *testing.T, test func(*testing.T, *pacingFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := new(pacingFixture)
		f.schedule, f.clock = protocol.Schedule{GenesisTime: time.Now(), BlockInterval: 2 * time.Second}, ledgerclock.New(time.Now)
		f.isPresent = func(ed25519.PublicKey, int64) bool { return !f.isProposerAbsent.Load() }
		f.validators, _ = types.RandValidatorSet(4, 1)
		f.estimateProposalTime = func() time.Duration { return f.proposalTime }
		f.getEarlyExecutionTime = func() time.Duration { return 0 }
		f.beginHeight(1, f.validators)
		ticker := newTimeoutTicker(f.getRemainingTime)
		require.NoError(t, ticker.Start())
		defer func() { require.NoError(t, ticker.Stop()) }()
		f.waitForTimeout = func(requested timeout) time.Duration {
			ticker.ScheduleTimeout(requested)
			ticker.ScheduleTimeout(timeout{Height: requested.Height - 1, Round: 9}) // An earlier step is ignored.
			require.Equal(t, requested, timeout(<-ticker.Chan()))
			return time.Since(f.schedule.GenesisTime)
		}
		test(t, f)
	})
}

func TestHeightsStartExactlyAtSlots(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		for index, step := range []struct{ expectedStart, decisionDelay time.Duration }{
			{2 * time.Second, 30 * time.Millisecond},
			{4 * time.Second, 1900 * time.Millisecond},
			{6 * time.Second, 61 * time.Second}, // A stall skips slots.
			{68 * time.Second, 30 * time.Millisecond},
			{70 * time.Second, 0},
		} {
			require.Equal(t, step.expectedStart, f.waitForTimeout(timeout{Height: int64(index + 1), Step: cstypes.RoundStepNewHeight}))
			time.Sleep(step.decisionDelay)
			f.beginHeight(f.current.Load().height+1, f.validators)
		}
	})
}

func TestOnlyARestartedValidatorJoinsTheVotingBeforeItsNextSlot(t *testing.T) {
	const startOffset = 10500 * time.Millisecond
	for name, test := range map[string]struct {
		height        int64
		isRestarted   bool
		expectedStart time.Duration
	}{
		"restarted":                     {3, true, startOffset},
		"running":                       {3, false, 12 * time.Second},
		"restarted before the earliest": {6, true, 12 * time.Second},
	} {
		runPacingTest(t, func(t *testing.T, f *pacingFixture) {
			time.Sleep(startOffset)
			if test.isRestarted {
				f.current.Store(nil)
			}
			f.beginHeight(test.height, f.validators)
			f.recordActivity(test.height)
			require.Equal(t, test.expectedStart, f.waitForTimeout(timeout{Height: test.height, Step: cstypes.RoundStepNewHeight}), name)
		})
	}
}

func TestDecisionJustBeforeASlotUsesThatSlot(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		time.Sleep(2*time.Second - earlyProposalTolerance/2)
		f.beginHeight(f.current.Load().height+1, f.validators)
		require.Equal(t, 4*time.Second, f.waitForTimeout(timeout{Height: 2, Step: cstypes.RoundStepNewHeight}))
	})
}

func TestEarlyProposalWaitsForItsSlot(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		f.waitForSlot(t.Context(), Proposal{Height: 1, Time: f.schedule.GenesisTime})
		require.Equal(t, 2*time.Second, time.Since(f.schedule.GenesisTime))

		// A validator that finalizes late does not delay a proposal that is on time.
		previousCommitTime := time.Now()
		time.Sleep(2100 * time.Millisecond)
		f.beginHeight(f.current.Load().height+1, f.validators)
		f.waitForSlot(t.Context(), Proposal{Height: 2, Time: previousCommitTime})
		require.Equal(t, 4100*time.Millisecond, time.Since(f.schedule.GenesisTime))
	})
}

func TestFalseBlockTimeCannotPutAHeightBeforeItsSlot(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		time.Sleep(2100 * time.Millisecond)
		f.beginHeight(f.current.Load().height+1, f.validators)
		f.waitForSlot(t.Context(), Proposal{Height: 2, Time: f.schedule.GenesisTime.Add(time.Millisecond)})
		require.Equal(t, 4*time.Second, time.Since(f.schedule.GenesisTime))
	})
}

func TestOnlyAPresentProposerGetsTheFullTimeout(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		f.proposalTime = time.Minute
		require.Equal(t, 3*time.Second, f.measureRound(0))
		time.AfterFunc(990*time.Millisecond, func() { f.isProposerAbsent.Store(true) })
		require.Equal(t, time.Second, f.measureRound(1))
		require.Equal(t, absentProposerTimeout, f.measureRound(2))
		require.Equal(t, 3*time.Second, f.measureRound(4), "every validator has had a turn")
	})
}

func TestRoundsOfAbsentProposersPrecedeTheSlot(t *testing.T) {
	for absentCount := range int32(3) {
		runPacingTest(t, func(t *testing.T, f *pacingFixture) {
			const slot = 2 * time.Second
			f.isPresent = func(publicKey ed25519.PublicKey, _ int64) bool {
				return publicKey.Equal(f.current.Load().getProposer(absentCount))
			}
			now := f.waitForTimeout(timeout{Height: 1, Step: cstypes.RoundStepNewHeight})
			for round := range absentCount {
				require.Less(t, f.waitForTimeout(timeout{Duration: 3 * time.Second, Height: 1, Round: round, Step: cstypes.RoundStepPropose}), slot)
				time.Sleep(300 * time.Millisecond) // The nil votes take this long.
				now = f.waitForTimeout(timeout{Duration: 200 * time.Millisecond, Height: 1, Round: round, Step: cstypes.RoundStepPrecommitWait})
			}
			require.Equal(t, slot, now, "start of the first present proposer's round")
			require.Equal(t, minProposeTimeout<<(absentCount/2), f.measureRound(absentCount))
		})
	}
}

// Votes of peers that take the proposer for absent start the round.
func TestEarlyRoundKeepsTheTimeoutOfAPresentProposer(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		time.Sleep(2*time.Second - maxEmptyRoundLead)
		require.Equal(t, maxEmptyRoundLead+minProposeTimeout, f.measureRound(0))
	})
}

func TestRoundOfAnEarlierSlotDoesNotWaitForTheLocalSlot(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		const duration = 200 * time.Millisecond
		require.Equal(t, duration, f.waitForTimeout(timeout{Duration: duration, Height: 1, Step: cstypes.RoundStepPrecommitWait}))
	})
}

// measureRound returns the duration of a propose step whose full timeout is 3 s.
func (f *pacingFixture) measureRound(round int32) time.Duration {
	start := time.Since(f.schedule.GenesisTime)
	return f.waitForTimeout(timeout{Duration: 3 * time.Second, Height: 1, Round: round, Step: cstypes.RoundStepPropose}) - start
}

func TestProposeTimeoutFitsThePendingWork(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		f.proposalTime = 200 * time.Millisecond
		f.waitForTimeout(timeout{Height: 1, Step: cstypes.RoundStepNewHeight})
		for round, expectedMilliseconds := range []int64{1200, 1200, 2400, 2400, 3000} {
			require.Equal(t, expectedMilliseconds, f.measureRound(int32(round)).Milliseconds())
		}
	})
}

func TestProposeTimeoutDoublesAfterEveryValidatorHasFailed(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		for index, expectedSeconds := range []int64{3, 6, 12, 24, 48, 48} {
			require.Equal(t, expectedSeconds*1000, f.measureRound(int32(f.validators.Size()+index)).Milliseconds())
		}
		f.isProposerAbsent.Store(true)
		require.Equal(t, 3*time.Second, f.measureRound(10))
	})
}

func TestPingTimeoutFollowsTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan error)
		probe := newProposerProbe(func(context.Context, ed25519.PublicKey) error { return <-answers })
		proposer := ed25519.PublicKey("proposer")
		for _, step := range []struct {
			roundTrip time.Duration
			isOverdue bool
		}{
			{0, false},
			{501 * time.Millisecond, true},
			{1500 * time.Millisecond, false},
			{2501 * time.Millisecond, true},
			{2501 * time.Millisecond, true},
		} {
			time.Sleep(proposerPingInterval)
			probe.startPing(t.Context(), proposer)
			time.Sleep(step.roundTrip)
			require.Equal(t, step.isOverdue, probe.isOverdue(proposer), "round trip of %s", step.roundTrip)
			answers <- nil
			synctest.Wait()
			require.False(t, probe.isOverdue(proposer))
		}
	})
}

func TestProposeTimeoutPausesWhileTheAnnouncedBlockExecutes(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		// The execution starts one second before the round, and outlasts CometBFT's own timeout.
		const executionTime = 5 * time.Second
		f.getEarlyExecutionTime = func() time.Duration { return min(time.Since(f.schedule.GenesisTime), executionTime) }
		time.Sleep(time.Second)
		requested := timeout{Duration: 3 * time.Second, Height: 1, Step: cstypes.RoundStepPropose}
		require.Equal(t, executionTime+minProposeTimeout, f.waitForTimeout(requested))
		requested.Round++
		require.Equal(t, executionTime+2*minProposeTimeout, f.waitForTimeout(requested))
	})
}

func TestClockThatStepsBeforeGenesisKeepsTheBlockInterval(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		f.clock.ApplySamples([]ledgerclock.Sample{{Offset: -time.Hour, VotingPower: 1}})
		for height := int64(2); height < 5; height++ {
			startTime := time.Now()
			f.beginHeight(height, f.validators)
			f.waitForTimeout(timeout{Height: height, Step: cstypes.RoundStepNewHeight})
			f.waitForSlot(t.Context(), Proposal{Height: uint64(height), Time: f.schedule.GenesisTime})
			require.Equal(t, f.schedule.BlockInterval, time.Since(startTime))
		}
	})
}

// checkTimeRecorder accepts every proposal.
type checkTimeRecorder struct {
	Application
	checkedAt time.Time
}

func (r *checkTimeRecorder) CheckProposal(context.Context, Proposal) (bool, error) {
	r.checkedAt = time.Now()
	return true, nil
}

// The application can tell only at the slot what a proposal omits.
func TestEarlyProposalIsCheckedAtItsSlot(t *testing.T) {
	runPacingTest(t, func(t *testing.T, f *pacingFixture) {
		recorder := new(checkTimeRecorder)
		e := &engine{machine: new(cmtconsensus.State), options: EngineOptions{Application: recorder}, pacer: pacer{schedule: f.schedule, clock: f.clock}}
		e.pacer.beginHeight(1, f.validators)
		_, err := e.CheckProposal(t.Context(), Proposal{Height: 1, Time: f.schedule.GenesisTime})
		require.NoError(t, err)
		require.Equal(t, f.schedule.BlockInterval, recorder.checkedAt.Sub(f.schedule.GenesisTime))
	})
}
