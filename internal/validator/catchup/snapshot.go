package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// minChangeCheckInterval is the initial value of snapshotDownload.changeCheckInterval.
const minChangeCheckInterval = 10 * time.Second

// snapshotDownload verifies a snapshot along a chain of trust: genesis, each validator set change,
// the commit of the snapshot's block, that block's confirmation, its trailer, and the roots of the state.
type snapshotDownload struct {
	chain         *consensus.Chain
	confirmer     *confirmer
	source        peersync.Source
	listResponses func() peersync.StatusResponses
	height        uint64
	byteCount     uint64
	parameters    *ledger.Parameters
	maxBlockBytes int
	// base is the state that the snapshot replaces.
	base *ledger.State
	// changeCheckInterval is how long source may list changes that no quorum of peers lists. It grows with the failed
	// attempts, so that a slow source also works without a quorum, as with Options.TrustedHeader.
	changeCheckInterval time.Duration

	// trusted signs the heights from trustedHeight up to the next change.
	trusted       protocol.ValidatorSet
	trustedHeight uint64
	// setChainHash is that of the latest verified header.
	setChainHash protocol.Hash
	changes      []store.ValidatorSetChange
	anchor       *consensus.CommittedBlock
	header       *lightclient.Header
	state        *ledger.State
}

func (s *Syncer) restoreSnapshot(ctx context.Context, attempt syncAttempt, listResponses func() peersync.StatusResponses) error {
	startedAt := time.Now()
	download, err := s.newSnapshotDownload(attempt.source)
	if err != nil {
		return err
	}
	download.listResponses = listResponses
	download.base = s.options.Replica.State()
	confirmAnchor := func(ctx context.Context) error { return s.confirmDownload(ctx, attempt, download.header) }
	for _, runStep := range []func(context.Context) error{download.fetchChanges, download.fetchAnchor, confirmAnchor, download.fetchState} {
		if err := runStep(ctx); err != nil {
			return fmt.Errorf("%w: snapshot at height %d: %w", errSourceFailed, download.height, err)
		}
	}
	if download.state, err = s.options.Replica.RestorePaymentLog(ctx, download.state); err != nil {
		return s.options.Store.AddRecoveryStep(err)
	}
	// In this order, a crash between the two writes leaves a ledger state that any snapshot at or
	// above this height can replace.
	if err := s.options.Chain.ResetToAnchor(download.anchor, download.state.Validators()); err != nil {
		return err
	}
	if err := s.options.Replica.InstallSnapshot(download.state, download.header, download.changes); err != nil {
		return err
	}
	s.isRebuilding = false
	s.options.Logger.Info("restored snapshot", "height", download.height, "bytes", download.byteCount,
		"peer", attempt.source.PublicKey, "seconds", time.Since(startedAt).Seconds())
	return nil
}

// newSnapshotDownload starts from the latest validator set that the local store has verified.
func (s *Syncer) newSnapshotDownload(response peersync.StatusResponse) (*snapshotDownload, error) {
	download := &snapshotDownload{
		chain:         s.options.Chain,
		confirmer:     s.confirmer,
		source:        s.getDownloadSource(response.PublicKey),
		height:        response.SnapshotHeight,
		byteCount:     response.SnapshotBytes,
		parameters:    s.options.Replica.Parameters(),
		maxBlockBytes: s.options.Replica.GetMaxBlockBytes(),
		trusted:       s.options.Genesis.Host.Validators,
		trustedHeight: 1,

		changeCheckInterval: max(minChangeCheckInterval, 2*s.failures[response.PublicKey].maxElapsed),
	}
	latest, err := loadLatestChange(s.options.Store)
	if latest != nil {
		download.followChange(latest)
	}
	return download, err
}

// loadLatestChange returns nil if the stored blocks have no validator set change.
func loadLatestChange(storage *store.Store) (*lightclient.Header, error) {
	changes, err := storage.ListValidatorSetChanges(0, 0)
	if err != nil || len(changes) == 0 {
		return nil, err
	}
	return lightclient.DecodeHeader(changes[len(changes)-1].SignedHeader)
}

func (d *snapshotDownload) followChange(verified *lightclient.Header) {
	d.changes = append(d.changes, store.ValidatorSetChange{Height: verified.Height(), SignedHeader: verified.Encode()})
	d.trusted = verified.NextValidators
	d.trustedHeight = verified.Height() + 1
	d.setChainHash = verified.Trailer.SetChainHash
}

// checkSetChain fails if the source omitted a change before verified. Signatures alone miss a change
// that a later one reverted, and this validator could then never serve it.
func (d *snapshotDownload) checkSetChain(verified *lightclient.Header) error {
	expected := d.setChainHash
	if verified.ChangesValidators() {
		expected = verified.ExtendSetChain(expected)
	}
	if verified.Trailer.SetChainHash != expected {
		return fmt.Errorf("a validator set change below height %d was omitted", verified.Height())
	}
	return nil
}

// fetchChanges bounds the time and the memory that a source with retired keys, which can sign any number of changes, takes.
func (d *snapshotDownload) fetchChanges(ctx context.Context) error {
	checkedAt := time.Now()
	for {
		encoded, err := d.source.FetchValidatorSetChange(ctx, d.trustedHeight)
		if err != nil || len(encoded) == 0 {
			return err
		}
		header, err := lightclient.DecodeHeader(encoded)
		if err != nil || header.Height() >= d.height {
			return err
		}
		if header.Height() < d.trustedHeight || !header.ChangesValidators() {
			return fmt.Errorf("header at height %d is not a validator set change at or above height %d", header.Height(), d.trustedHeight)
		}
		if err := header.Verify(d.parameters.Identity(), d.trusted); err != nil {
			return err
		}
		if err := errors.Join(d.checkSetChain(header), d.confirmer.tracker.LearnChange(header)); err != nil {
			return err
		}
		if len(d.changes) >= trust.MaxSetChanges {
			return fmt.Errorf("peer lists more than %d validator set changes", trust.MaxSetChanges)
		}
		if time.Since(checkedAt) >= d.changeCheckInterval {
			if !d.isListedByQuorum(ctx, header) {
				return fmt.Errorf("no quorum of the %d configured peers lists the validator set change at height %d",
					len(d.confirmer.Peers), header.Height())
			}
			checkedAt = time.Now()
		}
		d.followChange(header)
	}
}

// isListedByQuorum compares only the fields that the set chain covers. It does not replace the confirmation of the anchor.
func (d *snapshotDownload) isListedByQuorum(ctx context.Context, change *lightclient.Header) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fetchChange := func(ctx context.Context, peerKey protocol.PublicKey) (*lightclient.Header, error) {
		encoded, err := d.confirmer.getSource(peerKey).FetchValidatorSetChange(ctx, change.Height())
		if err != nil {
			return nil, err
		}
		return lightclient.DecodeHeader(encoded)
	}
	var listing trust.Tally
	for answer := range endpoints.AskAll(ctx, d.confirmer.Peers, fetchChange) {
		if listed := answer.Value; answer.Err == nil && listed.Height() == change.Height() &&
			listed.NextValidatorsHash() == change.NextValidatorsHash() && listed.Trailer.SetChainHash == change.Trailer.SetChainHash {
			listing.Add(trust.Party{Index: slices.Index(d.confirmer.Peers, answer.Endpoint)})
		}
		if d.confirmer.roster.IsQuorum(listing) {
			return true
		}
	}
	return false
}

func (d *snapshotDownload) fetchAnchor(ctx context.Context) (err error) {
	if d.anchor, err = d.source.FetchBlock(ctx, d.height, d.maxBlockBytes); err != nil {
		return err
	}
	decision, err := d.chain.VerifyAnchor(d.anchor, d.trusted)
	if err != nil {
		return err
	}
	if decision.Height != d.height {
		return fmt.Errorf("block has height %d, expected %d", decision.Height, d.height)
	}
	if d.header, err = decision.BuildHeader(); err == nil {
		err = d.checkSetChain(d.header)
	}
	if err == nil && d.header.ChangesValidators() {
		d.followChange(d.header)
	}
	return err
}

func (d *snapshotDownload) fetchState(ctx context.Context) (err error) {
	reader := d.source.OpenSnapshot(ctx, d.height, d.byteCount, d.listResponses)
	defer reader.Close()
	d.state, err = ledger.ReadUntrustedSnapshot(d.base, reader, d.header.Trailer)
	return err
}
