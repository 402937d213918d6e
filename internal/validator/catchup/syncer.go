package catchup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/replica"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// sourceTurn is how long block sync stays with one source, so that a slow one is not kept.
const sourceTurn = 2 * time.Second

// errSourceFailed marks an error that another source, or a later attempt, may not have.
var errSourceFailed = errors.New("download failed")

// Options holds the parameters of NewSyncer.
type Options struct {
	Genesis genesis.View
	Mesh    *peer.Mesh
	// Peers has the keys of the configured peers, without the local one.
	Peers []protocol.PublicKey
	// TrustedHeader, unless zero, needs no confirmation. Nor do its ancestors.
	TrustedHeader HeaderID
	// IsAtGenesis, unless nil, reports whether an empty chain means that the validator has never had a block.
	IsAtGenesis func() bool
	// ListEmptyPeers, unless nil, returns the peers that report no height because they may have lost their data.
	ListEmptyPeers func() []protocol.PublicKey
	Lease          *SetLease
	Chain          *consensus.Chain
	Store          *store.Store
	Replica        *replica.Replica
	Logger         *slog.Logger
}

// Syncer advances the chain while the consensus engine is stopped.
type Syncer struct {
	options  Options
	failures map[protocol.PublicKey]sourceFailures
	// confirmer is nil until AdvanceChain has run.
	confirmer    *confirmer
	trustedChain trustedChain
	// unconfirmedHeight is the first height of a validly signed download that lacked only a confirmation. Either the
	// ledger has passed it or the local set has retired, so no lower height is the tip.
	unconfirmedHeight uint64
	// isRebuilding holds from an empty state until a snapshot or the tip. Block sync may start before enough peers have
	// answered to justify a snapshot, which must not commit the validator to executing the whole history.
	isRebuilding bool
	peerWarning  rate.Sometimes
}

// syncAttempt is what one call of AdvanceChain knows before a download.
type syncAttempt struct {
	source    peersync.StatusResponse
	responses peersync.StatusResponses
	height    uint64
	// validators is the local set, which signs the block after height.
	validators protocol.ValidatorSet
	// fetchHeader downloads an unverified header from source.
	fetchHeader func(ctx context.Context, height uint64) (*lightclient.Header, error)
}

// NewSyncer returns a Syncer.
func NewSyncer(options Options) *Syncer {
	return &Syncer{
		options:      options,
		failures:     make(map[protocol.PublicKey]sourceFailures),
		trustedChain: trustedChain{height: options.TrustedHeader.Height, hashes: []protocol.Hash{options.TrustedHeader.Hash}},
		peerWarning:  rate.Sometimes{Interval: time.Minute},
	}
}

// AdvanceChain makes one attempt to approach the heights that listResponses returns. It logs a peer's failure, and
// returns only errors after which the validator must stop.
func (s *Syncer) AdvanceChain(ctx context.Context, listResponses func() peersync.StatusResponses) error {
	height, canApplyBlocks, err := s.applyPendingBlock(ctx)
	if err != nil {
		return err
	}
	progress, err := s.options.Chain.LoadProgress()
	if err != nil {
		return err
	}
	// Consensus may have passed a set change since the last call.
	if s.confirmer == nil || s.confirmer.tracker.FindSet(lightclient.HashValidators(progress.Validators)) == nil {
		if s.confirmer, err = newConfirmer(&s.options); err != nil {
			return err
		}
	}
	responses := listResponses()
	source, useSnapshot, isFound := s.selectSource(responses, progress.Validators, height, canApplyBlocks)
	if !isFound {
		return nil
	}
	startedAt := time.Now()
	attempt := syncAttempt{source: source, responses: responses, height: height, validators: progress.Validators}
	attempt.fetchHeader = func(ctx context.Context, height uint64) (*lightclient.Header, error) {
		block, err := s.getDownloadSource(source.PublicKey).FetchBlock(ctx, height, s.options.Replica.GetMaxBlockBytes())
		if err != nil {
			return nil, err
		}
		return block.BuildHeader()
	}
	if useSnapshot {
		err = s.restoreSnapshot(ctx, attempt, listResponses)
	} else {
		err = s.syncBlocks(ctx, attempt)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if errors.Is(err, errSourceFailed) || errors.Is(err, consensus.ErrInvalidBlock) || errors.Is(err, bodies.ErrUnavailable) {
		s.recordFailure(source.PublicKey, time.Since(startedAt))
		s.options.Logger.Warn("catching up from a peer failed", "peer", source.PublicKey, "error", err)
		return nil
	}
	return err
}

// applyPendingBlock returns the height from which to continue. canApplyBlocks is false if the
// ledger state does not match the chain, as after a crash in the middle of restoreSnapshot.
func (s *Syncer) applyPendingBlock(ctx context.Context) (height uint64, canApplyBlocks bool, err error) {
	progress, err := s.options.Chain.LoadProgress()
	if err != nil {
		return 0, false, err
	}
	if stateHeight := s.options.Replica.Height(); stateHeight != progress.Height && stateHeight != progress.Height+1 {
		return stateHeight, false, nil
	}
	err = s.options.Chain.ApplyPendingBlock(ctx, s.options.Replica)
	if errors.Is(err, bodies.ErrUnavailable) {
		s.options.Logger.Warn("committed block cannot be executed yet", "error", err)
		return progress.Height, true, nil
	}
	return s.options.Chain.LatestHeight(), true, err
}

func (s *Syncer) syncBlocks(ctx context.Context, attempt syncAttempt) error {
	startedAt := time.Now()
	source := s.getDownloadSource(attempt.source.PublicKey)
	maxBlockBytes := s.options.Replica.GetMaxBlockBytes()
	for block, err := range source.FetchBlocks(ctx, attempt.height+1, attempt.source.Height-attempt.height, maxBlockBytes) {
		var header *lightclient.Header
		if err == nil {
			header, err = block.BuildHeader()
		}
		if err == nil {
			err = s.confirmNextBlock(ctx, attempt, header)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errSourceFailed, err)
		}
		if err := s.options.Chain.ApplyBlock(ctx, s.options.Replica, block); err != nil || time.Since(startedAt) > sourceTurn {
			return err
		}
		attempt.height++
		if header.ChangesValidators() {
			attempt.validators = header.NextValidators
		}
	}
	return nil
}

// confirmNextBlock is confirmDownload for the block after attempt.height. An older block, or one of an earlier set,
// does not show that the ledger has advanced, so it must not raise unconfirmedHeight.
func (s *Syncer) confirmNextBlock(ctx context.Context, attempt syncAttempt, header *lightclient.Header) error {
	if expected := lightclient.HashValidators(attempt.validators); header.Height() != attempt.height+1 || header.ValidatorsHash() != expected {
		return fmt.Errorf("block has height %d and validators_hash %s, expected %d and %s",
			header.Height(), header.ValidatorsHash(), attempt.height+1, expected)
	}
	if header.Height() > s.trustedChain.height && s.options.Lease.coversHeight(attempt.height) {
		return s.confirmer.tracker.VerifyKnownSigners(header)
	}
	return s.confirmDownload(ctx, attempt, header)
}

// confirmDownload fails unless header, which the source of attempt supplied, is of this ledger's chain.
func (s *Syncer) confirmDownload(ctx context.Context, attempt syncAttempt, header *lightclient.Header) error {
	if err := s.confirmer.tracker.VerifyKnownSigners(header); err != nil {
		return err
	}
	var err error
	switch sourceKey := attempt.source.PublicKey; {
	case header.Height() <= s.trustedChain.height:
		err = s.trustedChain.checkAncestor(ctx, s.options.getSource(sourceKey), header)
	case len(attempt.validators) == 1 && attempt.validators[0].PublicKey == sourceKey && slices.Contains(s.options.Peers, sourceKey):
		// The single member of a set needs no second party.
	default:
		err = s.confirmer.confirmHeader(ctx, header, attempt.responses, attempt.height)
		if err != nil && s.confirmer.leadsToPendingChange(ctx, attempt, header) {
			return nil
		}
	}
	// After a crash, only one validator may have the next block. Consensus then completes that height.
	if err != nil && (header.Height() > attempt.height+1 || s.hasSignedSuccessor(ctx, attempt, header)) {
		s.unconfirmedHeight = attempt.height + 1
	}
	return err
}

// hasSignedSuccessor reports whether the source of attempt proves its claim to have the block after header.
func (s *Syncer) hasSignedSuccessor(ctx context.Context, attempt syncAttempt, header *lightclient.Header) bool {
	if attempt.source.Height <= header.Height() {
		return false
	}
	successor, err := attempt.fetchHeader(ctx, header.Height()+1)
	return err == nil && successor.Height() == header.Height()+1 && successor.ValidatorsHash() == header.NextValidatorsHash() &&
		s.confirmer.tracker.VerifyKnownSigners(successor) == nil
}

// ConfirmTip reports whether the validator may join consensus at quorum.Height. Consensus accepts whatever the local
// set signs, so the keys of that set must not be the only evidence that it is current.
func (s *Syncer) ConfirmTip(ctx context.Context, quorum QuorumStatus) bool {
	if !quorum.IsAtTip() || quorum.Height < s.unconfirmedHeight {
		return false
	}
	// Validators with empty or old disks can be a quorum of the set on those disks, although it has been replaced.
	if !s.isSetCurrent(quorum, quorum.isNotAhead) {
		s.peerWarning.Do(func() {
			s.options.Logger.Warn("waiting for more than a third of the configured peers to report no higher block",
				"height", quorum.Height, "configured_peers", len(quorum.Peers))
		})
		return false
	}
	s.isRebuilding = false
	if current, found := s.confirmer.confirmCurrentSet(ctx, quorum.responses, quorum.Height); found {
		return current.ValidatorsHash == lightclient.HashValidators(quorum.Validators)
	}
	// A new ledger has no block to confirm, and a small one may run without a quorum of its configured peers.
	quorum.responses = slices.DeleteFunc(slices.Clone(quorum.responses), func(response peersync.StatusResponse) bool {
		return response.PublicKey != quorum.localKey && !slices.Contains(s.options.Peers, response.PublicKey)
	})
	return quorum.IsAtTip()
}

// isSetCurrent reports whether the lease, or the configured peers that satisfy isCounted, rule out that the set of
// quorum has been replaced.
func (s *Syncer) isSetCurrent(quorum QuorumStatus, isCounted func(peersync.StatusResponse) bool) bool {
	return len(quorum.Peers) == 0 || quorum.includesHonestPeer(isCounted) ||
		(s.options.Lease.coversHeight(quorum.Height) && quorum.hasQuorums(quorum.isSynchronized))
}

// RenewLease extends the lease if quorum shows that its set is still current. ConfirmTip must have succeeded before.
func (s *Syncer) RenewLease(quorum QuorumStatus) error {
	isCounted := quorum.isSynchronized
	if quorum.Height == 0 {
		isCounted = quorum.isNotAhead // No disk has a block yet. isSetCurrent then requires the configured peers.
	}
	if !slices.Equal(quorum.Validators, quorum.NextValidators) || !quorum.hasQuorums(isCounted) || !s.isSetCurrent(quorum, isCounted) {
		return nil
	}
	return s.options.Lease.renewAt(quorum.Height, quorum.ObservedAt)
}

func (o *Options) getSource(peerKey protocol.PublicKey) peersync.Source {
	return peersync.Source{Mesh: o.Mesh, Peer: peer.ID(peerKey)}
}
