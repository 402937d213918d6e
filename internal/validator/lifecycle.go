package validator

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// Peers are queried every catchUpInterval while the engine is stopped, and otherwise every
	// heartbeatInterval.
	catchUpInterval   = 100 * time.Millisecond
	heartbeatInterval = 750 * time.Millisecond
	// stallGracePeriod is how long a block may be overdue before the validator reports a stall.
	stallGracePeriod = 5 * time.Second
)

var (
	errBehind         = errors.New("peers are several heights ahead")
	errSetUnconfirmed = errors.New("too few peers confirm that the validator set is still current")
)

// followLedger alternates between catching up and taking part in consensus, until ctx ends or an
// error requires the process to stop.
func (n *node) followLedger(ctx context.Context) error {
	if err := n.replica.RecoverState(ctx); err != nil {
		return n.store.AddRecoveryStep(err)
	}
	syncer := catchup.NewSyncer(catchup.Options{
		Genesis: n.genesis, Mesh: n.mesh, Peers: n.listPeerKeys(), TrustedHeader: n.options.TrustedHeader,
		IsAtGenesis: n.isAtGenesis, ListEmptyPeers: n.monitor.ListEmptyPeers,
		Lease: n.lease, Chain: n.chain, Store: n.store, Replica: n.replica, Logger: n.logger,
	})
	for {
		confirmed, err := n.catchUp(ctx, syncer)
		if err != nil {
			return err
		}
		err = n.runConsensus(ctx, syncer, catchup.NewVoteGate(confirmed))
		canCatchUp := errors.Is(err, errBehind) || errors.Is(err, errSetUnconfirmed) || errors.Is(err, bodies.ErrUnavailable)
		if ctx.Err() != nil || !canCatchUp {
			return err
		}
		n.logger.Warn("left consensus to catch up", "reason", err)
	}
}

// listPeerKeys returns the keys of the configured peers, without the local one.
func (n *node) listPeerKeys() (peerKeys []protocol.PublicKey) {
	for _, configured := range n.config.Peers {
		if configured.PublicKey != n.key.PublicKey() {
			peerKeys = append(peerKeys, configured.PublicKey)
		}
	}
	return peerKeys
}

// catchUp follows the ledger through peers until the validator is at the tip and may sign. It returns the answers
// that confirmed the tip.
func (n *node) catchUp(ctx context.Context, syncer *catchup.Syncer) (confirmed catchup.QuorumStatus, err error) {
	// A step can wait for a body for longer than an answer stays fresh.
	var queries sync.WaitGroup
	defer queries.Wait()
	queryCtx, stopQueries := context.WithCancel(ctx)
	defer stopQueries()
	queries.Go(func() {
		for poll.Sleep(queryCtx, heartbeatInterval) == nil {
			n.monitor.QueryPeers(ctx, 0)
		}
	})
	n.tip.SetReady(false)
	err = poll.RepeatStep(ctx, catchUpInterval, func() (bool, error) {
		n.warnOfMissingState()
		n.monitor.QueryPeers(ctx, catchUpInterval)
		if _, err := n.evaluateQuorum(); err != nil {
			return false, err
		}
		if err := n.realignChain(ctx); err != nil {
			return false, err
		}
		if err := syncer.AdvanceChain(ctx, n.monitor.ListResponses); err != nil {
			return false, err
		}
		quorum, err := n.evaluateQuorum()
		if err != nil || quorum.Height != n.replica.Height() || quorum.Height != n.chain.LatestHeight() ||
			!n.isHeightKnown() || !syncer.ConfirmTip(ctx, quorum) {
			return false, err
		}
		if err := syncer.RenewLease(quorum); err != nil {
			return false, err
		}
		n.tip.SetReady(true)
		confirmed = quorum
		return n.admitSigner(quorum)
	})
	return confirmed, err
}

// evaluateQuorum evaluates the latest answers. It updates the clock and the keys that the mesh accepts,
// and withdraws readiness if the validator is behind or cut off.
func (n *node) evaluateQuorum() (catchup.QuorumStatus, error) {
	progress, err := n.chain.LoadProgress()
	if err != nil {
		return catchup.QuorumStatus{}, err
	}
	var members []peer.ID
	for _, member := range append(progress.Validators, progress.NextValidators...) {
		members = append(members, peer.ID(member.PublicKey))
	}
	n.mesh.SetValidators(members)
	observedAt := bootclock.Now()
	answers := n.monitor.ListResponses()
	quorum := catchup.NewQuorumStatus(n.genesis.HostIdentity().ChainID(), n.key.PublicKey(), n.signer.StateID(),
		progress, answers)
	quorum.Peers = n.listPeerKeys()
	quorum.ObservedAt = observedAt
	quorum.CorrectClock(n.clock)
	if quorum.IsBehind() {
		n.tip.SetReady(false)
	}
	n.updateHealth(progress, answers)
	n.tipEvaluations.Inc()
	return quorum, n.checkKeyIsUnique(progress.Validators)
}

// runConsensus runs the engine until it fails, the validator falls behind, or gate stays closed.
func (n *node) runConsensus(ctx context.Context, syncer *catchup.Syncer, gate *catchup.VoteGate) error {
	n.recordProgress()
	defer n.progress.Store(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.chain.RunEngine(ctx, n.buildEngineOptions(gate)) })
	group.Go(func() error {
		for height := n.chain.LatestHeight(); ; {
			n.monitor.QueryPeers(ctx, catchUpInterval)
			quorum, err := n.evaluateQuorum()
			if err != nil {
				return err
			}
			if syncer.MustCatchUp(quorum) {
				return errBehind
			}
			syncer.UpdateGate(gate, quorum, quorum.Height > height)
			if quorum.Height > height {
				height = quorum.Height
				n.recordProgress()
			}
			if !gate.IsOpen() {
				return errSetUnconfirmed
			}
			if quorum.IsAtTip() {
				n.tip.SetReady(true)
				if err := syncer.RenewLease(quorum); err != nil {
					return err
				}
			}
			if err := poll.Sleep(ctx, heartbeatInterval); err != nil {
				return err
			}
		}
	})
	return group.Wait()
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
		(n.chain.LatestHeight() > observed.height || time.Since(observed.time) < n.getStallTimeout())
}

// getStallTimeout returns the time after a block at which the next one is overdue.
func (n *node) getStallTimeout() time.Duration {
	return n.genesis.Schedule.BlockInterval + stallGracePeriod
}
