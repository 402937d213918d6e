package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// A scan reads up to maxScanWorkers segments at once. Each worker runs ahead of the caller by at most two batches of
	// blocks, and a batch ends with the block that passes scanBatchSize.
	maxScanWorkers = 8
	scanBatchSize  = 4 << 20
	// cachedGroupCount groups of hashes take 2 MB.
	cachedGroupCount = 1024
	manifestTimeout  = 10 * time.Second
)

// ReaderOptions configures a Reader.
type ReaderOptions struct {
	Identity protocol.LedgerIdentity
	// Sources are tried in this order at first.
	Sources []Source
	// ProofSources, if set, replace Sources for the hashes and later headers that verify a block. They let a caller check
	// one copy, which may be older than the anchor.
	ProofSources []Source
	// TrustCommit, if set, returns nil for a header that a validator set signed which the caller trusts at that height.
	// It is asked only about blocks before the accumulator, and saves following parent hashes down to them.
	TrustCommit func(context.Context, *lightclient.Header) error
	// CheckCommit verifies the votes of a header whose hash is already verified. A caller that serves the votes to
	// others must set it. Without it, votes may be forged.
	CheckCommit func(context.Context, *lightclient.Header) error
	// OnSegmentLinked, if set, is called when parent hashes have first led through a segment. A later call continues there.
	OnSegmentLinked func()
	// SuspendsSilentSources skips a source for suspensionDuration after its last timeout. It suits a background copy, which
	// would otherwise wait for that source at every block that the others lack.
	SuspendsSilentSources bool
}

// Reader returns verified blocks of one ledger. It is safe for concurrent use, with any anchors of that ledger.
type Reader struct {
	options      ReaderOptions
	sources      *sourceList
	proofSources *sourceList
	groups       *lru.Cache[groupKey, []protocol.Hash]
	links        *parentLinks

	sealMutex sync.Mutex
	// sealIndex is the last index with which a block verified, under indexedSeal.
	sealIndex   *layout.SealIndex
	indexedSeal protocol.HistorySeal
}

// NewReader returns a Reader.
func NewReader(options ReaderOptions) *Reader {
	groups, _ := lru.New[groupKey, []protocol.Hash](cachedGroupCount) // It fails only for a size that is not positive.
	reader := &Reader{options: options, sources: newSourceList(options.Sources, options.SuspendsSilentSources), groups: groups, links: newParentLinks()}
	if reader.proofSources = reader.sources; options.ProofSources != nil {
		reader.proofSources = newSourceList(options.ProofSources, options.SuspendsSilentSources)
	}
	return reader
}

// SelectSources returns a Reader that reads blocks only from sources, and also uses the sources of r to verify them.
func (r *Reader) SelectSources(sources []Source) *Reader {
	options := r.options
	options.Sources, options.ProofSources = sources, slices.Concat(r.proofSources.listSources(), sources)
	return NewReader(options)
}

// query selects what a scan reads.
type query struct {
	anchor *Anchor
	series layout.Series
	kinds  []protocol.EventKind
}

// ReadBlock returns the block at height, with the bodies of the events that have one of kinds.
func (r *Reader) ReadBlock(ctx context.Context, anchor *Anchor, height uint64, kinds []protocol.EventKind) (block *Block, err error) {
	err = r.ScanBlocks(ctx, anchor, eventlog.HeightRange{First: height, Last: height}, kinds, func(scanned *Block) error {
		block = scanned
		return nil
	})
	return block, err
}

// ScanBlocks calls visit with each block of heights in ascending order, with the bodies of the events that have one of
// kinds. It stops at the first error of visit, or before the first block that no source serves.
func (r *Reader) ScanBlocks(ctx context.Context, anchor *Anchor, heights eventlog.HeightRange, kinds []protocol.EventKind, visit func(*Block) error) error {
	return r.scan(ctx, query{anchor: anchor, series: layout.Blocks, kinds: kinds}, heights, visit)
}

// ScanCommits is ScanBlocks for the signed headers of blocks whose own records have no votes.
func (r *Reader) ScanCommits(ctx context.Context, anchor *Anchor, heights eventlog.HeightRange, visit func(*lightclient.Header) error) error {
	return r.scan(ctx, query{anchor: anchor, series: layout.Commits}, heights, func(block *Block) error { return visit(block.Header) })
}

// segmentScan is the output of one worker. err is valid once batches is closed.
type segmentScan struct {
	batches chan []*Block
	err     error
}

func (r *Reader) scan(ctx context.Context, query query, heights eventlog.HeightRange, visit func(*Block) error) error {
	switch {
	case heights.IsEmpty():
		return nil
	case heights.First == 0:
		return errors.New("the first height is 0, but the first block has height 1")
	}
	if err := query.anchor.checkReached(heights.Last); err != nil {
		return err
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var running []*segmentScan
	visitOldest := func() error {
		oldest := running[0]
		running = running[1:]
		for batch := range oldest.batches {
			for _, block := range batch {
				if err := visit(block); err != nil {
					return err
				}
			}
		}
		return oldest.err
	}
	// The number of workers grows with each finished segment, so a caller that stops early wastes little.
	workerCount := 1
	for part := range layout.SplitBySegment(heights) {
		if len(running) == workerCount {
			if err := visitOldest(); err != nil {
				return err
			}
			workerCount = min(2*workerCount, maxScanWorkers, max(runtime.GOMAXPROCS(0), 2))
		}
		scan := &segmentScan{batches: make(chan []*Block, 1)}
		running = append(running, scan)
		workers.Go(func() { r.runWorker(ctx, query, part, scan) })
	}
	for len(running) > 0 {
		if err := visitOldest(); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) runWorker(ctx context.Context, query query, heights eventlog.HeightRange, scan *segmentScan) {
	defer close(scan.batches)
	var batch []*Block
	batchSize := 0
	sendBatch := func() error {
		select {
		case scan.batches <- batch:
			batch, batchSize = nil, 0
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	scan.err = r.readSegment(ctx, heights, query.series, func(segment *segmentReader, height uint64) error {
		block, err := r.readBlock(ctx, query, segment, height)
		if err != nil {
			return err
		}
		batch = append(batch, block)
		for index := range block.Events {
			batchSize += 2*protocol.HashSize + len(block.Events[index].Body)
		}
		if batchSize >= scanBatchSize {
			return sendBatch()
		}
		return nil
	})
	if err := sendBatch(); err != nil {
		scan.err = err
	}
}

// readSegment calls readHeight once successfully for each of heights, which are in one segment, in ascending order.
// After a failure it continues with another source.
func (r *Reader) readSegment(ctx context.Context, heights eventlog.HeightRange, series layout.Series, readHeight func(*segmentReader, uint64) error) error {
	readFromSource := func(source *timedSource) error {
		segment, err := openSegment(ctx, source, series, heights.Last)
		for err == nil && !heights.IsEmpty() {
			if err = segment.describeError(readHeight(segment, heights.First)); err == nil {
				heights.First++
			}
		}
		return err
	}
	for {
		firstHeight := heights.First
		err := r.sources.try(ctx, fmt.Sprintf("height %d of ledger %s", firstHeight, r.options.Identity.LedgerID), func(source *timedSource) error {
			err := readFromSource(source)
			if errors.Is(err, errRenamed) {
				err = readFromSource(source)
			}
			return err
		})
		// After progress, a source that lacked an earlier block may have the next one.
		if !isUnavailable(err) {
			return err
		} else if heights.First == firstHeight {
			return &UnavailableBlockError{Height: firstHeight, cause: err}
		}
	}
}

func (r *Reader) readBlock(ctx context.Context, query query, segment *segmentReader, height uint64) (*Block, error) {
	head, header, err := segment.readHead(ctx, height, r.options.Identity)
	if err != nil {
		return nil, err
	}
	if err := r.verifyHash(ctx, query.anchor, header, r.options.TrustCommit); err != nil {
		return nil, err
	}
	needsVotes := query.series == layout.Commits || height <= query.anchor.getLastInlineHeight()
	if r.options.CheckCommit != nil && (needsVotes || header.HasVotes()) {
		if err := r.options.CheckCommit(ctx, header); err != nil {
			return nil, fmt.Errorf("the commit of height %d: %w", height, err)
		}
	}
	block := &Block{Header: header}
	if query.series == layout.Commits {
		return block, nil
	}
	block.Events = make([]protocol.EncodedEvent, len(head.Events))
	var selectedIndexes []int
	for index, event := range head.Events {
		block.Events[index] = protocol.EncodedEvent{Kind: event.Kind, BodyHash: event.BodyHash}
		if slices.Contains(query.kinds, event.Kind) {
			selectedIndexes = append(selectedIndexes, index)
		}
	}
	if err := header.VerifyEvents(block.Events); err != nil {
		return nil, err
	}
	if header.Trailer.Version() != protocol.Version1 {
		// The root does not bind the number of leaves, but the list has one for each verified event.
		if block.EntriesHashes = head.EntriesHashes; protocol.ComputeMerkleRoot(block.EntriesHashes) != header.Trailer.EntriesRoot {
			return nil, fmt.Errorf("%w: the entries hashes do not match entries_root at height %d", lightclient.ErrInvalidProof, height)
		}
	}
	return block, segment.readBodies(ctx, height, head, selectedIndexes, block.Events)
}

// ReadManifest returns what source claims about itself, after checking that it claims to hold the ledger identity.
func ReadManifest(ctx context.Context, source Source, identity protocol.LedgerIdentity) (*layout.Manifest, error) {
	manifest := new(layout.Manifest)
	if err := readJSON(ctx, &timedSource{source: source, timeout: longTimeout}, layout.ManifestName, manifest); err != nil {
		return nil, err
	}
	if err := manifest.Check(identity); err != nil {
		return nil, &FileError{Name: layout.ManifestName, Err: err}
	}
	return manifest, nil
}

func readJSON(ctx context.Context, source *timedSource, name string, value any) error {
	encoded, err := source.read(ctx, name, 0, layout.MaxJSONSize)
	if err == nil {
		err = json.Unmarshal(encoded, value)
	}
	if err != nil {
		return &FileError{Name: name, Err: err}
	}
	return nil
}

// ReadManifests returns the manifests of the sources that answer. They are hints for where to resume after a gap, and
// prove neither presence nor absence.
func (r *Reader) ReadManifests(ctx context.Context) []*layout.Manifest {
	ctx, cancel := context.WithTimeout(ctx, manifestTimeout)
	defer cancel()
	sources := r.sources.listSources()
	manifests := make([]*layout.Manifest, len(sources))
	var requests sync.WaitGroup
	for index, source := range sources {
		requests.Go(func() { manifests[index], _ = ReadManifest(ctx, source, r.options.Identity) })
	}
	requests.Wait()
	return slices.DeleteFunc(manifests, func(manifest *layout.Manifest) bool { return manifest == nil })
}
