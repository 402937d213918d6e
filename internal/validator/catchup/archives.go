package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// The archives that a validator's operator lists serve two purposes. The validator fills its gaps from them, and it lets
// its retention delete a segment only after it has downloaded and verified that segment from requiredCopyCount of them.
// Both verify against the validator's own state, so no archive is trusted for content. One is trusted only to keep what it has.
const (
	// requiredCopyCount applies if at least that many archives are listed.
	requiredCopyCount    = 2
	archiveCheckInterval = time.Second
	// archiveRetryPause follows a failed check, which may have downloaded most of a segment.
	archiveRetryPause = 30 * time.Second
)

// Archives are the copies of a ledger's archive that the operator lists.
type Archives struct {
	Sources []archive.Source
	Tip     *chain.Tip
}

// buildAnchor returns the anchor of the latest published block.
func (a Archives) buildAnchor() (*archive.Anchor, error) {
	latest := a.Tip.Latest()
	if latest == nil || latest.Height == 0 {
		return nil, fmt.Errorf("%w anything yet: the validator has no block to verify against", archive.ErrUnavailable)
	}
	header, err := lightclient.DecodeHeader(latest.SignedHeader)
	if err != nil {
		return nil, err
	}
	return archive.BuildAnchor(func(key []byte) (*lightclient.Header, []byte, error) {
		return header, latest.State.Channels().GetEntry(key), nil
	})
}

// buildReaderOptions returns options that verify blocks from sources, and their commits.
func (a Archives) buildReaderOptions(options Options, sources ...archive.Source) archive.ReaderOptions {
	var validatorSets sync.Map
	identity := options.Genesis.HostIdentity()
	return archive.ReaderOptions{
		Identity: identity, Sources: sources, ProofSources: append([]archive.Source{options.Store.GetArchive()}, a.Sources...),
		// Signatures alone would accept another history from the leaked keys of a retired set, so this compares with the log.
		TrustCommit: func(_ context.Context, header *lightclient.Header) error {
			stored, err := loadHeader(options.Store, header.Height())
			if err == nil && stored.Hash() != header.Hash() {
				err = fmt.Errorf("the header has hash %s, expected %s", header.Hash(), stored.Hash())
			}
			return err
		},
		CheckCommit: func(_ context.Context, header *lightclient.Header) error {
			if signers, isCached := validatorSets.Load(header.ValidatorsHash()); isCached {
				return header.Verify(identity, signers.(protocol.ValidatorSet))
			}
			loaded, err := loadValidatorSets(options)
			signers := loaded[header.ValidatorsHash()]
			if signers == nil {
				return cmp.Or(err, fmt.Errorf("no stored change leads to validator set %s", header.ValidatorsHash()))
			}
			validatorSets.Store(header.ValidatorsHash(), signers)
			return header.Verify(identity, signers)
		},
	}
}

// StoreSeals writes the tree of each seal that governance makes, until ctx ends. It needs only Genesis, Store and Logger of options.
func (a Archives) StoreSeals(ctx context.Context, options Options) error {
	reader := archive.NewReader(archive.ReaderOptions{Identity: options.Genesis.HostIdentity(), Sources: a.Sources})
	for pause := archiveCheckInterval; poll.Sleep(ctx, pause) == nil; {
		pause = archiveCheckInterval
		anchor, err := a.buildAnchor()
		if err != nil {
			continue
		}
		startedAt := time.Now()
		if err := options.Store.GetArchive().StoreSeal(ctx, reader, anchor); err != nil && ctx.Err() == nil {
			options.Logger.Debug("storing the tree of the history seal failed", "error", err)
			pause = max(archiveRetryPause, archiveRetryFactor*time.Since(startedAt))
		}
	}
	return nil
}

// ConfirmCopies lets the store's retention delete each old segment that the archives have, until ctx ends. It needs only
// Genesis, Store and Logger of options.
func (a Archives) ConfirmCopies(ctx context.Context, options Options) error {
	for pause := archiveCheckInterval; poll.Sleep(ctx, pause) == nil; {
		pause = archiveCheckInterval
		heights, endHeight, isFound := options.Store.FindUncopiedSegment()
		if !isFound || a.Tip.Latest() == nil {
			continue
		}
		startedAt := time.Now()
		err := a.verifyCopies(ctx, options, heights)
		// Pausing for as long as the check took leaves half of the network and a core to consensus.
		switch pause = time.Since(startedAt); {
		case err == nil:
			options.Store.ConfirmCopy(endHeight)
			options.Logger.Info("verified old history at the archives, so the retention may delete it", "heights", heights.String())
		case ctx.Err() == nil:
			options.Logger.Warn("history is kept beyond history_retention until enough archives have it", "heights", heights.String(), "error", err)
			pause = max(pause, archiveRetryPause)
		}
	}
	return nil
}

func (a Archives) verifyCopies(ctx context.Context, options Options, heights eventlog.Ranges) error {
	neededCount := min(requiredCopyCount, len(a.Sources))
	var failures []error
	for _, index := range rand.Perm(len(a.Sources)) {
		if err := a.verifyCopy(ctx, options, a.Sources[index], heights); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", a.Sources[index], err))
		} else if neededCount--; neededCount == 0 {
			return nil
		}
	}
	return cmp.Or(errors.Join(failures...), errors.New("no archive is listed"))
}

// verifyCopy downloads the blocks and commits of heights from source.
func (a Archives) verifyCopy(ctx context.Context, options Options, source archive.Source, ranges eventlog.Ranges) error {
	manifest, err := archive.ReadManifest(ctx, source, options.Genesis.HostIdentity())
	if err != nil {
		return err
	}
	if manifest.DropsSegments {
		return errors.New("that node deletes old history itself")
	}
	anchor, err := a.buildAnchor()
	if err != nil {
		return err
	}
	reader := archive.NewReader(a.buildReaderOptions(options, source))
	for index := 0; index < len(ranges) && err == nil; index++ {
		var unsigned eventlog.Ranges
		err = reader.ScanBlocks(ctx, anchor, ranges[index], protocol.ListEventKinds(), func(block *archive.Block) error {
			if height := block.Header.Height(); !block.Header.HasVotes() {
				unsigned = unsigned.Union(eventlog.HeightRange{First: height, Last: height})
			}
			return nil
		})
		for _, heights := range unsigned {
			if err == nil {
				err = reader.ScanCommits(ctx, anchor, heights, func(*lightclient.Header) error { return nil })
			}
		}
	}
	return err
}

// loadValidatorSets returns the genesis set and those of the stored changes, by hash.
func loadValidatorSets(options Options) (map[protocol.Hash]protocol.ValidatorSet, error) {
	changes, err := options.Store.ListValidatorSetChanges(0, 0)
	initial := options.Genesis.Host.Validators
	validatorSets := map[protocol.Hash]protocol.ValidatorSet{lightclient.HashValidators(initial): initial}
	for _, change := range changes {
		header, err := lightclient.DecodeHeader(change.SignedHeader)
		if err != nil {
			return nil, err
		}
		validatorSets[header.NextValidatorsHash()] = header.NextValidators
	}
	return validatorSets, err
}
