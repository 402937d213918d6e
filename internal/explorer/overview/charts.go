package overview

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"
)

// Point is a Unix time in milliseconds and a value.
type Point [2]float64

// Charts describes the transfers from one ledger to the other. Each point is one block.
type Charts struct {
	// Rate is the transfers saved per second.
	Rate []Point `json:"rate"`
	// LatencyP50 and LatencyP99 are the seconds from the saving block to the crediting block.
	LatencyP50 []Point `json:"latency_p50"`
	LatencyP99 []Point `json:"latency_p99"`
	// HeaderLag is how many finalized source blocks the destination's light client is behind.
	HeaderLag []Point `json:"header_lag"`
	// Backlog is the transfers that are saved and neither acknowledged nor refunded.
	Backlog []Point `json:"backlog"`
}

func buildCharts(source, destination *Tracker, start time.Time) Charts {
	buildLatencySeries := func(quantile float64) []Point {
		return destination.buildSeries(start, func(sample blockSample) (float64, bool) { return source.computeLatency(sample, quantile) })
	}
	return Charts{
		Rate:       source.buildSeries(start, source.computeRate),
		LatencyP50: buildLatencySeries(0.5),
		LatencyP99: buildLatencySeries(0.99),
		HeaderLag:  destination.buildSeries(start, source.computeHeaderLag),
		Backlog:    source.buildBacklogSeries(start),
	}
}

// buildSeries returns a point for each block after start for which computeValue has a value.
func (t *Tracker) buildSeries(start time.Time, computeValue func(blockSample) (float64, bool)) []Point {
	points := []Point{}
	for _, sample := range t.Samples[t.countSamplesUntil(start):] {
		if value, ok := computeValue(sample); ok {
			points = append(points, Point{float64(sample.Time.UnixMilli()), math.Round(value*1000) / 1000})
		}
	}
	return points
}

func (t *Tracker) countSamplesUntil(instant time.Time) int {
	return sort.Search(len(t.Samples), func(index int) bool { return t.Samples[index].Time.After(instant) })
}

// computeRate divides by whole slots, so that the jitter of commit times does not show as load.
func (t *Tracker) computeRate(sample blockSample) (float64, bool) {
	elapsed := t.blockInterval
	if previousIndex, isFound := t.searchSamples(sample.Height - 1); isFound {
		elapsed = max(elapsed, sample.Time.Sub(t.Samples[previousIndex].Time).Round(t.blockInterval))
	}
	return float64(sample.SavedCount) / elapsed.Seconds(), true
}

// buildBacklogSeries works backward from the current backlog, as far as the counted heights have no gap.
func (t *Tracker) buildBacklogSeries(start time.Time) []Point {
	heights := t.getLatestRange()
	backlog := t.countUnsettled()
	backlogs := make(map[uint64]int, len(t.Samples))
	for _, sample := range slices.Backward(t.Samples) {
		backlogs[sample.Height] = backlog
		backlog += sample.SettledCount - sample.SavedCount
	}
	isKnown := heights.First == 1
	uncountedBacklog := 0
	for _, claim := range t.backlogClaims {
		if counted, isSampled := backlogs[claim.Height]; isSampled && heights.First > 1 && heights.Contains(claim.Height) {
			isKnown = true
			uncountedBacklog = max(0, claim.PacketCount-counted)
		}
	}
	return t.buildSeries(start, func(sample blockSample) (float64, bool) {
		return float64(backlogs[sample.Height] + uncountedBacklog), isKnown && heights.Contains(sample.Height)
	})
}

// computeHeaderLag compares a block of the destination with the height of t at that block's time.
func (t *Tracker) computeHeaderLag(destinationBlock blockSample) (float64, bool) {
	sampleCount := t.countSamplesUntil(destinationBlock.Time)
	if sampleCount == 0 {
		return 0, false
	}
	return max(0, float64(t.Samples[sampleCount-1].Height)-float64(destinationBlock.ClientHeight)), true
}

// computeLatency returns a quantile over the packets of t that a block of the destination credited.
func (t *Tracker) computeLatency(destinationBlock blockSample, quantile float64) (float64, bool) {
	totalCount := 0
	for _, count := range destinationBlock.CreditCounts {
		totalCount += count
	}
	cumulativeCount := 0
	for _, sourceHeight := range slices.Backward(slices.Sorted(maps.Keys(destinationBlock.CreditCounts))) {
		cumulativeCount += destinationBlock.CreditCounts[sourceHeight]
		if cumulativeCount > 0 && float64(cumulativeCount) >= quantile*float64(totalCount) {
			savedTime, ok := t.estimateBlockTime(sourceHeight)
			return max(0, destinationBlock.Time.Sub(savedTime).Seconds()), ok
		}
	}
	return 0, false
}

// estimateBlockTime is exact for a sampled block. For an older one it assumes no skipped slots.
func (t *Tracker) estimateBlockTime(height uint64) (time.Time, bool) {
	index, _ := t.searchSamples(height)
	if index == len(t.Samples) {
		return time.Time{}, false
	}
	later := t.Samples[index]
	return later.Time.Add(-time.Duration(later.Height-height) * t.blockInterval), true
}
