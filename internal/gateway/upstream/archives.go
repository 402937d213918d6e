package upstream

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
)

const manifestTimeout = 5 * time.Second

// Archives is the archives that have just answered.
type Archives struct {
	*archive.Reader
	// Claimed holds the heights that some of them claim to have.
	Claimed eventlog.Ranges
	// Converting holds the heights that some of them may still add from the data of an earlier release.
	Converting eventlog.Ranges
	// BalanceHeights has the heights of the balance snapshots that each of them claims to have.
	BalanceHeights [][]uint64
	// HasEveryUpstream means that each upstream endpoint is among them.
	HasEveryUpstream bool
}

// OpenArchives returns those of the network file's mirrors, gateways and the upstream endpoints that answer. Its reader asks
// them in that order, so that validators serve only what no other archive does. changes are all the set changes.
func (s *Source) OpenArchives(ctx context.Context, gateways []archive.Source, changes []*Header) *Archives {
	options := s.BuildArchiveOptions()
	mirrorCount := len(options.Sources) - len(s.Endpoints())
	sources := slices.Insert(options.Sources, mirrorCount, gateways...)
	options.Sources, options.SuspendsSilentSources = nil, true
	options.CheckCommit = func(_ context.Context, header *lightclient.Header) error { return s.checkCommit(changes, header) }
	ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	manifests := make([]*layout.Manifest, len(sources))
	var requests sync.WaitGroup
	for index, source := range sources {
		requests.Go(func() { manifests[index], _ = archive.ReadManifest(ctx, source, s.Identity()) })
	}
	requests.Wait()
	archives := &Archives{HasEveryUpstream: true}
	for index, manifest := range manifests {
		if manifest != nil {
			archives.Claimed = archives.Claimed.Merge(eventlog.Ranges(manifest.Blocks))
			archives.Converting = archives.Converting.Merge(eventlog.Ranges(manifest.Converting))
			archives.BalanceHeights = append(archives.BalanceHeights, manifest.BalanceHeights)
			options.Sources = append(options.Sources, sources[index])
		} else if index >= mirrorCount+len(gateways) {
			archives.HasEveryUpstream = false
		}
	}
	archives.Reader = archive.NewReader(options)
	return archives
}

// checkCommit verifies the votes of a header whose hash is verified, so the set that it names need not be trusted.
func (s *Source) checkCommit(changes []*Header, header *lightclient.Header) error {
	signers := s.FindSigners(changes, header.ValidatorsHash())
	if signers == nil {
		signers = s.GetValidators(header)
	}
	if signers == nil {
		return fmt.Errorf("validator set %s is unknown", header.ValidatorsHash())
	}
	return header.Verify(s.Identity(), signers)
}

// FetchAnchor returns the anchor at minHeight or later.
func (s *Source) FetchAnchor(ctx context.Context, minHeight uint64) (*archive.Anchor, error) {
	return archive.BuildAnchor(func(key []byte) (*lightclient.Header, []byte, error) {
		proven, err := s.ProveState(caller.NewContext(ctx, caller.Identity{}), key, minHeight)
		if err != nil {
			return nil, nil, err
		}
		return proven.Header.Header, proven.Value, nil
	})
}
