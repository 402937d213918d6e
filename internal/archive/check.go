package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// Check verifies every file of one copy of an archive.
type Check struct {
	// Options.Sources supply the hashes and headers that Subject lacks because it is older than Anchor.
	Options ReaderOptions
	Subject Source
	Anchor  *Anchor
	// Heights are those that Subject must have. If Last is 0, they end with the last height that it claims.
	Heights eventlog.HeightRange
	// ReportProgress, if set, is called after each block with the number of heights that are done, and the total.
	ReportProgress func(doneCount, totalCount uint64)
}

// CheckReport is the result of a Check.
type CheckReport struct {
	Heights    eventlog.HeightRange
	BlockCount uint64
	// OldGaps are the heights before the accumulator and below the copy's end that it does not claim to have. Earlier releases
	// pruned history, so no copy of them may exist.
	OldGaps eventlog.Ranges
	// UnprovenBatchNames are the well-formed copied batches that no settlement in Heights proves.
	UnprovenBatchNames []string
	// Faults has one entry for each missing or damaged file.
	Faults []*FileError

	faultyNames map[string]bool
}

func (r *CheckReport) addFault(fault *FileError) {
	if r.faultyNames == nil {
		r.faultyNames = make(map[string]bool)
	}
	if !r.faultyNames[fault.Name] {
		r.faultyNames[fault.Name] = true
		r.Faults = append(r.Faults, fault)
	}
}

// recordFault adds the fault that err blames, and returns any other error.
func (r *CheckReport) recordFault(err error) error {
	if fault := FindFault(err); fault != nil {
		r.addFault(fault)
		return nil
	}
	return err
}

// Run returns an error only if it cannot tell what is wrong with a file, as when Subject does not answer or is still
// being converted.
func (c Check) Run(ctx context.Context) (*CheckReport, error) {
	if err := c.Anchor.checkReached(c.Heights.Last); err != nil {
		return nil, err
	}
	report := &CheckReport{Heights: eventlog.HeightRange{First: max(c.Heights.First, 1), Last: c.Heights.Last}}
	everything := layout.Heights{{First: 1, Last: c.Anchor.Header.Height()}}
	manifest, err := ReadManifest(ctx, c.Subject, c.Options.Identity)
	if fault := FindFault(err); fault != nil && c.Heights.Last == 0 {
		report.Heights.Last = report.Heights.First - 1 // Nothing says where the copy ends.
		report.addFault(fault)
		return report, nil
	} else if fault != nil {
		report.addFault(fault)
		manifest = &layout.Manifest{Blocks: everything}
	} else if err != nil {
		return nil, err
	}
	if err := CheckConversion(manifest, eventlog.HeightRange{First: report.Heights.First, Last: cmp.Or(c.Heights.Last, math.MaxInt64)}); err != nil {
		return nil, fmt.Errorf("%s: %w", c.Subject, err)
	}
	claimed := eventlog.Ranges(manifest.Blocks)
	var lastClaimedHeight uint64
	if len(claimed) > 0 {
		lastClaimedHeight = claimed[len(claimed)-1].Last
	}
	report.Heights.Last = cmp.Or(c.Heights.Last, min(lastClaimedHeight, c.Anchor.Header.Height()))
	oldHeights := eventlog.HeightRange{First: report.Heights.First, Last: min(report.Heights.Last, lastClaimedHeight, c.Anchor.GetLastOldHeight())}
	report.OldGaps = claimed.Complement(oldHeights)
	options := c.Options
	options.Sources, options.ProofSources = []Source{c.Subject}, append([]Source{c.Subject}, c.Options.Sources...)
	reader := NewReader(options)
	for _, sealed := range reader.ListSealedHeights(ctx, c.Anchor.Seal) {
		report.OldGaps = report.OldGaps.Overlap(sealed.Complement(oldHeights)) // A sealed block exists.
	}
	expected := report.OldGaps.Complement(report.Heights)
	// A node that restores from this copy needs the commit of each block, whatever the manifest lists.
	signedApart := eventlog.HeightRange{First: c.Anchor.getLastInlineHeight() + 1, Last: report.Heights.Last}
	commits := eventlog.Ranges(manifest.Commits).Merge(expected.Intersect(signedApart)).Intersect(report.Heights)
	var doneCount uint64
	advance := func(heightCount uint64) {
		if doneCount += heightCount; c.ReportProgress != nil {
			c.ReportProgress(doneCount, expected.Count()+commits.Count())
		}
	}
	batches := &copiedBatchCheck{source: &timedSource{source: c.Subject, timeout: longTimeout}}
	if err := report.recordFault(batches.readList(ctx, manifest.CopiedBatchCount)); err != nil {
		return nil, err
	}
	blockQuery := query{anchor: c.Anchor, series: layout.Blocks, kinds: protocol.ListEventKinds()}
	if report.BlockCount, err = reader.checkSeries(ctx, blockQuery, expected, report, advance, batches.recordSettlements); err != nil {
		return nil, err
	}
	if err := batches.checkFiles(ctx, report); err != nil {
		return nil, err
	}
	if _, err = reader.checkSeries(ctx, query{anchor: c.Anchor, series: layout.Commits}, commits, report, advance, func(*Block) {}); err != nil {
		return nil, err
	}
	if err := reader.checkBalances(ctx, c.Subject, c.Anchor, manifest.BalanceHeights, report); err != nil {
		return nil, err
	}
	if err := reader.checkHashes(ctx, c.Subject, c.Anchor, report); err != nil {
		return nil, err
	}
	if err := checkSeal(ctx, c.Subject, c.Anchor.Seal, report); !errors.Is(err, errNoSealIndex) {
		return report, err
	}
	// Only a node with all sealed blocks can have the tree. A restore needs it for blocks below a gap, which parent hashes cannot cross.
	if gaps := report.OldGaps; len(report.Faults) == 0 && len(gaps) > 0 && gaps[len(gaps)-1].First > report.Heights.First {
		report.addFault(&FileError{Name: layout.FormatSealIndexName(c.Anchor.Seal), Err: fs.ErrNotExist})
	}
	return report, nil
}

// CheckConversion returns ErrUnavailable if manifest is still converting any of heights. Its Blocks then do not show which
// of them exist.
func CheckConversion(manifest *layout.Manifest, heights eventlog.HeightRange) error {
	if converting := eventlog.Ranges(manifest.Converting).Intersect(heights); len(converting) > 0 {
		return convertingError(converting)
	}
	return nil
}

type convertingError eventlog.Ranges

func (e convertingError) Error() string {
	return fmt.Sprintf("the node is still converting heights %s from the format of an earlier release; retry once %s lists none under \"converting\"",
		eventlog.Ranges(e), layout.ManifestName)
}

func (convertingError) Unwrap() error { return ErrUnavailable }

var errNoSealIndex = errors.New("the archive has no index of the seal")

// HasIntactSeal reports whether subject has the index and every hash of seal.
func HasIntactSeal(ctx context.Context, subject Source, seal protocol.HistorySeal) bool {
	report := new(CheckReport)
	return checkSeal(ctx, subject, seal, report) == nil && len(report.Faults) == 0
}

// checkSeal verifies the tree of seal in subject.
func checkSeal(ctx context.Context, subject Source, seal protocol.HistorySeal, report *CheckReport) error {
	if seal.LeafCount == 0 {
		return nil
	}
	index, err := readSealIndex(ctx, &timedSource{source: subject, timeout: longTimeout}, seal)
	if errors.Is(err, fs.ErrNotExist) {
		return errNoSealIndex
	} else if fault := FindFault(err); fault != nil {
		report.addFault(fault)
		return nil
	} else if err != nil {
		return err
	}
	reader := NewReader(ReaderOptions{Sources: []Source{subject}})
	tree := getSealTree(seal, index)
	for leafIndex := uint64(0); leafIndex < seal.LeafCount; {
		groups, err := reader.readGroups(ctx, tree, leafIndex)
		if fault := FindFault(err); fault != nil {
			report.addFault(fault)
			leafIndex += layout.GroupSize - leafIndex%layout.GroupSize
		} else if err != nil {
			return err
		} else {
			leafIndex += uint64(len(groups[0]))
		}
	}
	return nil
}

// FindFault returns the file that err blames, or nil if the source did not answer or the proof was unavailable.
func FindFault(err error) *FileError {
	if unavailable, isUnavailable := errors.AsType[*unavailableError](err); isUnavailable && len(unavailable.causes) > 0 {
		err = unavailable.causes[0]
	}
	fault, _ := errors.AsType[*FileError](err)
	if isFailedRequest(err) {
		return nil
	}
	return fault
}

// checkSeries scans ranges. After a fault it continues with the next segment.
func (r *Reader) checkSeries(
	ctx context.Context, query query, ranges eventlog.Ranges, report *CheckReport, advance func(uint64), visit func(*Block),
) (blockCount uint64, err error) {
	for _, heights := range ranges {
		for !heights.IsEmpty() {
			err := r.scan(ctx, query, heights, func(block *Block) error {
				visit(block)
				blockCount++
				heights.First++
				advance(1)
				return nil
			})
			if err == nil {
				break
			}
			fault := FindFault(err)
			if fault == nil || fault.Name != query.series.FormatSegmentName(heights.First, layout.SealedSuffix) &&
				fault.Name != query.series.FormatSegmentName(heights.First, layout.PartialSuffix) {
				return blockCount, err
			}
			report.addFault(fault)
			next := min(layout.GetSegmentHeights(heights.First).Last, heights.Last) + 1
			advance(next - heights.First)
			heights.First = next
		}
	}
	return blockCount, nil
}

// checkHashes compares the accumulator's nodes in subject with the verified ones, where all their leaves are in report.Heights.
func (r *Reader) checkHashes(ctx context.Context, subject Source, anchor *Anchor, report *CheckReport) error {
	tree, firstHeight := getAccumulatorTree(anchor), anchor.Accumulator.FirstHeight
	if tree.peaks.LeafCount == 0 || report.Heights.Last < firstHeight {
		return nil
	}
	firstLeaf, endLeaf := max(report.Heights.First, firstHeight)-firstHeight, min(report.Heights.Last-firstHeight+1, tree.peaks.LeafCount)
	source := &timedSource{source: subject, timeout: longTimeout}
	// nextNodes[i] is the first node of stored level i that is not compared yet.
	var nextNodes [64/layout.LevelStride + 1]uint64
	for leafIndex := firstLeaf; leafIndex < endLeaf; leafIndex = nextNodes[0] {
		groups, err := r.readGroups(ctx, tree, leafIndex)
		if err != nil {
			return err
		}
		if top := groups[len(groups)-1]; len(top) == layout.GroupSize { // The peak is stored too, and later paths need it.
			groups = append(groups, []protocol.Hash{protocol.ComputeMerkleRoot(top)})
		}
		for index, group := range groups {
			level := index * layout.LevelStride
			groupStart := leafIndex >> level &^ uint64(len(group)-1)
			start := max(groupStart, nextNodes[index], (firstLeaf+1<<level-1)>>level)
			nextNodes[index] = groupStart + uint64(len(group))
			end := min(nextNodes[index], endLeaf>>level)
			name, offset := tree.directory.LocateNode(level, start)
			if start >= end || report.faultyNames[name] {
				continue
			}
			expected := group[start-groupStart : end-groupStart]
			_, err := readGroup(ctx, source, name, offset, protocol.ComputeMerkleRoot(expected), make([]byte, len(expected)*protocol.HashSize))
			if err := report.recordFault(err); err != nil {
				return err
			}
		}
	}
	return nil
}
