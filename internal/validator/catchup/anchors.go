package catchup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// A download follows block hashes down from an anchor: a height whose block hash is known to be this ledger's.
// A stored header anchors the end of each gap. Below a height that no peer has, the chain is broken, and the
// download needs another anchor. A stored validator set change is no anchor: the set chain covers only its height and
// its set, so a snapshot's source with retired keys could have replaced the rest of that header.

// anchorAtStoredHeader starts the download at heights.Last. It returns store.ErrPruned if the log has neither
// that header nor the next.
func (d *gapDownload) anchorAtStoredHeader(heights eventlog.HeightRange) error {
	if header, err := loadHeader(d.Store, heights.Last); err == nil {
		d.setAnchor(heights, header.Hash())
	} else if header, err = loadHeader(d.Store, heights.Last+1); err == nil {
		d.setAnchor(heights, header.ParentHash())
	} else {
		return err
	}
	return nil
}

// anchorWithinGap starts the download at heights.Last, which source claims to have.
func (d *gapDownload) anchorWithinGap(ctx context.Context, source peersync.Source, heights eventlog.HeightRange) error {
	if err := d.anchorAtStoredHeader(heights); !errors.Is(err, store.ErrPruned) {
		return err
	}
	header, err := d.fetchConfirmedHeader(ctx, source, heights.Last)
	if err == nil {
		d.setAnchor(heights, header.Hash())
	}
	return err
}

// fetchConfirmedHeader returns source's header at height if more than a third of the current voting power signed
// it or serves it. That includes an honest validator, whichever retired keys have leaked.
func (d *gapDownload) fetchConfirmedHeader(
	ctx context.Context, source peersync.Source, height uint64,
) (*lightclient.Header, error) {
	latest, err := loadHeader(d.Store, d.Store.LatestHeight())
	if err != nil {
		return nil, err
	}
	current := d.validatorSets[latest.NextValidatorsHash()]
	if current == nil {
		return nil, fmt.Errorf("no loaded change leads to the validator set after height %d", latest.Height())
	}
	header, _, err := fetchEventList(ctx, source, height)
	if err != nil {
		return nil, err
	}
	if !d.isSignedByOneThird(header, current) && !d.isServedByOneThird(ctx, header, current) {
		return nil, fmt.Errorf("at most a third of the current voting power confirms the header of height %d", height)
	}
	return header, nil
}

// isSignedByOneThird is false at version 1, whose headers the same keys may have signed for another network.
func (d *gapDownload) isSignedByOneThird(header *lightclient.Header, current protocol.ValidatorSet) bool {
	signers := d.validatorSets[header.ValidatorsHash()]
	if header.Trailer.Version() == protocol.Version1 || signers == nil || header.Verify(d.Genesis.HostIdentity(), signers) != nil {
		return false
	}
	return trust.IncludesHonestSigner(current, header.ListVoters(signers))
}

func (d *gapDownload) isServedByOneThird(ctx context.Context, header *lightclient.Header, current protocol.ValidatorSet) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	expectedHash := header.Hash()
	var power atomic.Uint64
	var requests sync.WaitGroup
	for _, id := range d.Mesh.ConnectedPeers() {
		requests.Go(func() {
			served, _, err := fetchEventList(ctx, peersync.Source{Mesh: d.Mesh, Peer: id}, header.Height())
			if err == nil && served.Hash() == expectedHash &&
				current.ExceedsOneThird(power.Add(current.GetPower(protocol.PublicKey(id)))) {
				cancel()
			}
		})
	}
	requests.Wait()
	return current.ExceedsOneThird(power.Load())
}
