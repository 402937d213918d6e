package validator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

const (
	// Peers are queried every catchUpInterval while the engine is stopped, and every
	// heartbeatInterval while it runs.
	catchUpInterval   = 100 * time.Millisecond
	heartbeatInterval = 750 * time.Millisecond
	// stallGracePeriod is how long a block may be overdue before the validator reports a stall.
	stallGracePeriod = 5 * time.Second
)

var errBehind = errors.New("peers are several heights ahead")

// followLedger alternates between catching up and taking part in consensus, until ctx ends or an
// error requires the process to stop.
func (n *node) followLedger(ctx context.Context) error {
	if err := n.replica.RecoverState(ctx); err != nil {
		return err
	}
	syncer := catchup.NewSyncer(catchup.Options{
		Genesis: n.genesis, Mesh: n.mesh, PeerCount: len(n.config.Peers),
		Chain: n.chain, Store: n.store, Replica: n.replica, Logger: n.logger,
	})
	for {
		if err := n.catchUp(ctx, syncer); err != nil {
			return err
		}
		err := n.runConsensus(ctx)
		if ctx.Err() != nil || (!errors.Is(err, errBehind) && !errors.Is(err, bodies.ErrUnavailable)) {
			return err
		}
		n.logger.Warn("left consensus to catch up", "reason", err)
	}
}

// catchUp follows the ledger through peers until the validator is at the tip and may sign.
func (n *node) catchUp(ctx context.Context, syncer *catchup.Syncer) error {
	n.tip.SetReady(false)
	return pollUntil(ctx, catchUpInterval, func() (bool, error) {
		n.monitor.QueryPeers(ctx, catchUpInterval)
		if _, err := n.surveyPeers(); err != nil {
			return false, err
		}
		if err := syncer.AdvanceChain(ctx, n.monitor.ListAnswers()); err != nil {
			return false, err
		}
		survey, err := n.surveyPeers()
		if err != nil || !survey.IsAtTip() || survey.Height != n.replica.Height() || survey.Height != n.chain.LatestHeight() {
			return false, err
		}
		n.tip.SetReady(true)
		if survey.Height == 0 && n.clock.Now().Before(n.genesis.Schedule.GenesisTime) {
			return false, nil
		}
		return n.admitSigner(survey)
	})
}

// admitSigner consults the gate until it allows signing. From then on the signing state is known
// to be current.
func (n *node) admitSigner(survey catchup.Survey) (bool, error) {
	if n.verdict.AllowsSigning() {
		return true, nil
	}
	// The announcement is this late so that a data directory that never met a quorum may be discarded.
	n.monitor.AnnounceSigningState(n.signer.StateID())
	if !survey.IsKeyRecorded() {
		return false, nil
	}
	verdict, err := n.gate.EvaluateObservation(survey.BuildObservation())
	if err == nil && verdict != n.verdict {
		n.verdict = verdict
		writeLog := n.logger.Info
		if verdict == signer.VerdictUnusable {
			writeLog = n.logger.Error
		}
		writeLog("signer: "+string(verdict), "next_height", survey.Height+1, "fence_height", n.gate.FenceHeight())
	}
	return verdict.AllowsSigning(), err
}

// surveyPeers evaluates the latest answers. It updates the clock and the keys that the mesh accepts,
// and withdraws readiness if the validator is behind.
func (n *node) surveyPeers() (catchup.Survey, error) {
	progress, err := n.chain.LoadProgress()
	if err != nil {
		return catchup.Survey{}, err
	}
	var members []peer.ID
	for _, member := range append(progress.Validators, progress.NextValidators...) {
		members = append(members, peer.ID(member.PublicKey))
	}
	n.mesh.SetValidators(members)
	survey := catchup.NewSurvey(n.config.LedgerID, n.key.PublicKey(), n.signer.StateID(), progress, n.monitor.ListAnswers())
	survey.CorrectClock(n.clock)
	if survey.IsBehind() {
		n.tip.SetReady(false)
	}
	return survey, nil
}

// runConsensus runs the engine until it fails or the validator falls behind.
func (n *node) runConsensus(ctx context.Context) error {
	n.recordProgress()
	defer n.progress.Store(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.chain.RunEngine(ctx, n.buildEngineOptions()) })
	group.Go(func() error {
		height := n.chain.LatestHeight()
		return pollUntil(ctx, heartbeatInterval, func() (bool, error) {
			n.monitor.QueryPeers(ctx, catchUpInterval)
			survey, err := n.surveyPeers()
			if err == nil && survey.IsBehind() {
				return false, errBehind
			}
			if survey.Height > height {
				height = survey.Height
				n.recordProgress()
			}
			return false, err
		})
	})
	return group.Wait()
}

func (n *node) buildEngineOptions() consensus.EngineOptions {
	traffic := telemetry.NewTraffic(n.registry, "consensus")
	network := consensus.NetworkOptions{
		PrivateKey: n.getStandardKey(), ListenAddress: n.config.ConsensusAddress,
		SentBytes: traffic.Egress, ReceivedBytes: traffic.Ingress,
	}
	for _, configured := range n.config.Peers {
		network.Peers = append(network.Peers, consensus.Endpoint{PublicKey: configured.PublicKey[:], Address: configured.ConsensusAddress})
	}
	return consensus.EngineOptions{
		Application:  n.replica,
		Signer:       n.signer,
		Network:      network,
		Schedule:     n.genesis.Schedule,
		Clock:        n.clock,
		VoteTimeSkew: n.options.VoteTimeSkew,
		IsResponsive: func(publicKey ed25519.PublicKey) bool { return n.monitor.IsResponsive(peer.ID(publicKey)) },
		OnDecision:   telemetry.NewStage(n.registry, "slot_to_decision").Observe,
	}
}

// progress is a finalized height and the time at which a heartbeat observed it.
type progress struct {
	height uint64
	time   time.Time
}

func (n *node) recordProgress() { n.progress.Store(&progress{n.chain.LatestHeight(), time.Now()}) }

// isProgressing reports whether the engine runs and no block is overdue.
func (n *node) isProgressing() bool {
	observed := n.progress.Load()
	return observed != nil &&
		(n.chain.LatestHeight() > observed.height || time.Since(observed.time) < n.genesis.Schedule.BlockInterval+stallGracePeriod)
}

// pollUntil calls runStep every interval until it reports completion or fails, or ctx ends.
func pollUntil(ctx context.Context, interval time.Duration, runStep func() (isDone bool, err error)) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		if isDone, err := runStep(); isDone || err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
