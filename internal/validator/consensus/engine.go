package consensus

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/mempool"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/protocol"
)

// connectGracePeriod is the time after the start during which no proposer counts as absent.
const connectGracePeriod = time.Second

// Signer signs the local validator's messages. Package signer implements it.
type Signer interface {
	types.PrivValidator
	// ListRecentVotes returns the signed votes of at least the last two rounds, newest first.
	ListRecentVotes() []*cmtproto.Vote
	// LatestLock returns the latest signed precommit for a block, or nil.
	LatestLock() *cmtproto.Vote
}

// EngineOptions holds the parameters of Chain.RunEngine.
type EngineOptions struct {
	Application Application
	Signer      Signer
	Network     NetworkOptions
	Schedule    protocol.Schedule
	Clock       *ledgerclock.Clock
	// IsResponsive reports whether a peer has answered recently. It reveals a paused or
	// partitioned peer whose connection is still open.
	IsResponsive func(ed25519.PublicKey) bool
	// Ping returns nil once a peer has answered, or an error once it is disconnected.
	Ping func(context.Context, ed25519.PublicKey) error
	// WaitForSetConfirmation, unless nil, delays each received vote while the validator set may have retired. An error
	// drops the vote. It is called concurrently.
	WaitForSetConfirmation func(context.Context) error
	// GetMaxBlockBytes returns the size above which a proposal is ignored. It is called concurrently.
	GetMaxBlockBytes func() int
	// EstimateProposalTime returns how long a slow proposer needs for the pending work. It is called
	// concurrently, once per height.
	EstimateProposalTime func() time.Duration
	// GetEarlyExecutionTime returns the total time that the application has spent on executing blocks that
	// their proposers had announced. It is called concurrently.
	GetEarlyExecutionTime func() time.Duration
	// OnDecision receives the time from each height's slot to its decision.
	OnDecision func(sinceSlot time.Duration)
}

// engine is one run of CometBFT's state machine. As an Application, it adds pacing and error
// handling to the configured one.
type engine struct {
	options   EngineOptions
	chain     *Chain
	stop      context.CancelCauseFunc
	startedAt time.Time
	pacer     pacer
	probe     *proposerProbe
	machine   *cmtconsensus.State
	config    *cmtconfig.ConsensusConfig
	timeouts  cmtconsensus.TimeoutTicker
	network   *network
	log       *deferredLog
	// signedHeights has the undecided heights in which the signer had voted before the start. It never changes afterwards.
	signedHeights map[int64]*signedHeight

	isReplaying atomic.Bool
}

// RunEngine takes part in consensus until ctx ends or the application fails, and returns the cause.
// The chain must have no pending block. The engine may be run again afterwards.
func (c *Chain) RunEngine(ctx context.Context, options EngineOptions) (err error) {
	defer recoverError(&err)
	state, err := c.loadState()
	if err != nil {
		return err
	}
	if err := c.wal.restartAfter(state.LastBlockHeight); err != nil {
		return fmt.Errorf("rewrite consensus log: %w", err)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	e := &engine{options: options, chain: c, stop: stop, startedAt: time.Now(), probe: newProposerProbe(options.Ping)}
	e.buildStateMachine(ctx, state)
	return e.runStateMachine(ctx)
}

// IsExpectedProposer reports whether the engine runs and expects its next proposal from publicKey.
func (c *Chain) IsExpectedProposer(publicKey protocol.PublicKey) bool {
	running := c.pacer.Load()
	return running != nil && running.findExpectedProposer().Equal(ed25519.PublicKey(publicKey[:]))
}

// SumConnectedPower returns the power in validators of the local key and of the peers with which the engine has a
// connection. It is 0 while the engine is stopped.
func (c *Chain) SumConnectedPower(validators protocol.ValidatorSet) (power uint64) {
	running := c.network.Load()
	if running == nil {
		return 0
	}
	for _, member := range validators {
		if id := getPeerID(member.PublicKey[:]); id == running.peers.NodeInfo().ID() || running.peers.Peers().Has(id) {
			power += member.Power
		}
	}
	return power
}

func (e *engine) buildStateMachine(ctx context.Context, state sm.State) {
	config := cmtconfig.DefaultConsensusConfig()
	config.SetWalFile(e.chain.wal.path)
	// This is the upper bound. The pacer shortens it to fit the pending work.
	config.TimeoutPropose = max(3*time.Second, e.options.Schedule.BlockInterval/2)
	config.TimeoutProposeDelta = 500 * time.Millisecond
	config.TimeoutPrevote = time.Second
	config.TimeoutPrevoteDelta = 500 * time.Millisecond
	config.TimeoutPrecommit = 200 * time.Millisecond
	config.TimeoutPrecommitDelta = 100 * time.Millisecond
	config.PeerGossipSleepDuration = gossipInterval

	e.pacer.schedule = e.options.Schedule
	e.pacer.clock = e.options.Clock
	e.pacer.isPresent = e.isPresent
	e.pacer.estimateProposalTime = e.options.EstimateProposalTime
	e.pacer.getEarlyExecutionTime = e.options.GetEarlyExecutionTime
	e.pacer.beginHeight(state.LastBlockHeight+1, state.Validators)
	e.machine = cmtconsensus.NewState(config, state, e.chain.newExecutor(ctx, e), e.chain.blocks.Load(),
		&mempool.NopMempool{}, e.chain.conflicts)
	e.machine.SetLogger(failureLogger{e.chain.logger, ctx, e.stop})
	e.machine.SetPrivValidator(voteSigner{e.options.Signer, e})
	e.config = config
	e.timeouts = newTimeoutTicker(e.pacer.getRemainingTime)
	e.machine.SetTimeoutTicker(e.timeouts)
}

func (e *engine) runStateMachine(ctx context.Context) (err error) {
	var group sync.WaitGroup
	defer group.Wait()
	events := types.NewEventBus()
	if err := events.Start(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, events.Stop()) }()
	reactor := cmtconsensus.NewReactor(e.machine, false)
	reactor.SetLogger(e.chain.logger)
	reactor.SetEventBus(events)
	gossip := &gossipScheduler{Reactor: reactor, pacer: &e.pacer}
	filter := &messageFilter{
		Reactor:          gossip,
		chainID:          e.chain.options.ChainID,
		logger:           e.chain.logger,
		getRoundState:    e.machine.GetRoundState,
		getMaxBlockBytes: e.options.GetMaxBlockBytes,
		confirmSet: func() bool {
			return e.options.WaitForSetConfirmation == nil || e.options.WaitForSetConfirmation(ctx) == nil
		},
	}
	e.network = newNetwork(e.options.Network, e.chain, filter)
	if err := e.subscribeToEvents(events, &group); err != nil {
		return err
	}
	if err := e.loadSignedHeights(); err != nil {
		return err
	}
	if err := e.resumeSignedHeight(); err != nil {
		return err
	}
	e.isReplaying.Store(true)
	log, logFiles, err := e.chain.wal.attachLog(e.machine)
	if err == nil {
		e.log = log
		err = e.network.start()
	}
	e.isReplaying.Store(false)
	unregisterHangupHandlers()
	if err != nil {
		return err
	}
	// It is not in group, because it blocks on the full queue of a stopped state machine.
	go e.supplyLockedBlocks(ctx)
	group.Go(func() {
		e.machine.Wait()
		e.stop(errors.New("consensus state machine failed; the log has the cause"))
	})
	group.Go(func() {
		var syncer sync.WaitGroup
		syncer.Go(func() { e.stop(log.syncOldWrites(ctx)) })
		e.stop(fmt.Errorf("rotate consensus log: %w", e.chain.wal.enforceSizeLimits(ctx, logFiles)))
		syncer.Wait()
		e.machine.Wait()
		// CometBFT has synced and closed the file, but leaves its two goroutines running.
		_ = logFiles.Head.Close()
	})
	group.Go(func() {
		// One timer serves both, because wakeups are most of an idle validator's CPU time.
		for poll.Sleep(ctx, poll.GetTimeToNextTick(gossipInterval)) == nil {
			gossip.resumeDuePeers(e.network.peers.Peers())
			if proposer := e.pacer.findImminentProposer(); proposer != nil && !e.isLocalKey(proposer) {
				e.probe.startPing(ctx, proposer)
			}
		}
	})
	group.Go(func() { e.scheduleMissedPrevoteTimeouts(ctx) })
	e.chain.pacer.Store(&e.pacer)
	defer e.chain.pacer.Store(nil)
	e.chain.network.Store(e.network)
	defer e.chain.network.Store(nil)
	e.network.maintainConnections(ctx)
	return errors.Join(context.Cause(ctx), e.network.stop())
}

func (e *engine) queueLocalVote(signed *cmtproto.Vote) error {
	vote, err := types.VoteFromProto(signed)
	if err == nil {
		_, err = e.machine.AddVote(vote, "")
	}
	return err
}

func (e *engine) isLocalKey(publicKey ed25519.PublicKey) bool {
	return publicKey.Equal(e.options.Network.PrivateKey.Public())
}

func (e *engine) isPresent(publicKey ed25519.PublicKey, height int64) bool {
	if e.isLocalKey(publicKey) || time.Since(e.startedAt) < connectGracePeriod {
		return true
	}
	// A peer that is one height behind is about to finalize that height.
	peerState := e.network.findPeerState(publicKey)
	return peerState != nil && peerState.GetHeight() >= height-1 &&
		e.options.IsResponsive(publicKey) && !e.probe.isOverdue(publicKey)
}

func (e *engine) BuildProposal(ctx context.Context, proposal Proposal) ([][]byte, error) {
	items, err := e.options.Application.BuildProposal(ctx, proposal)
	return items, e.stopOnError(err)
}

func (e *engine) CheckProposal(ctx context.Context, proposal Proposal) (bool, error) {
	e.pushLocalProposal()
	// The application judges a proposal by what was pooled just before its slot.
	e.pacer.waitForSlot(ctx, proposal)
	isValid, err := e.options.Application.CheckProposal(ctx, proposal)
	return isValid, e.stopOnError(err)
}

func (e *engine) FinalizeBlock(ctx context.Context, decision Decision) (Outcome, error) {
	if sinceSlot := e.options.Clock.Now().Sub(e.pacer.current.Load().slot); sinceSlot > 0 {
		e.options.OnDecision(sinceSlot)
	}
	e.pacer.beginHeight(int64(decision.Height)+1, decision.nextValidators)
	outcome, err := e.options.Application.FinalizeBlock(ctx, decision)
	// An error during the replay of the log aborts CometBFT's start, after which only an exit releases its resources.
	for errors.Is(err, bodies.ErrUnavailable) && e.isReplaying.Load() && poll.Sleep(ctx, livenessCheckInterval) == nil {
		e.chain.logger.Warn("committed block cannot be executed yet", "error", err)
		outcome, err = e.options.Application.FinalizeBlock(ctx, decision)
	}
	if err == nil {
		// The marker of this height was the last write, so it is in the head or the newest segment.
		err = e.chain.wal.removeSegments(1)
	}
	return outcome, e.stopOnError(err)
}

// stopOnError records err as the result of the run. CometBFT itself only logs it.
func (e *engine) stopOnError(err error) error {
	if err != nil {
		e.stop(err)
	}
	return err
}
