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

func buildCharts(source, destination *ledgerHistory, start time.Time) Charts {
	buildLatencySeries := func(quantile float64) []Point {
		return destination.buildSeries(start, func(sample blockSample) (float64, bool) { return source.computeLatency(sample, quantile) })
	}
	return Charts{
		Rate:       source.buildSeries(start, source.computeRate),
		LatencyP50: buildLatencySeries(0.5),
		LatencyP99: buildLatencySeries(0.99),
		HeaderLag:  destination.buildSeries(start, source.computeHeaderLag),
		Backlog:    source.buildSeries(start, source.computeBacklog),
	}
}

// buildSeries returns a point for each block after start for which computeValue has a value.
func (h *ledgerHistory) buildSeries(start time.Time, computeValue func(blockSample) (float64, bool)) []Point {
	points := []Point{}
	for _, sample := range h.samples[h.countSamplesUntil(start):] {
		if value, ok := computeValue(sample); ok {
			points = append(points, Point{float64(sample.time.UnixMilli()), math.Round(value*1000) / 1000})
		}
	}
	return points
}

func (h *ledgerHistory) countSamplesUntil(instant time.Time) int {
	return sort.Search(len(h.samples), func(index int) bool { return h.samples[index].time.After(instant) })
}

// computeRate divides by whole slots, so that the jitter of commit times does not show as load.
func (h *ledgerHistory) computeRate(sample blockSample) (float64, bool) {
	elapsed := h.blockInterval
	if previous, ok := h.findSample(sample.height - 1); ok {
		elapsed = max(elapsed, sample.time.Sub(previous.time).Round(h.blockInterval))
	}
	return float64(sample.savedCount) / elapsed.Seconds(), true
}

func (h *ledgerHistory) computeBacklog(sample blockSample) (float64, bool) {
	if h.initialBacklog == nil {
		return 0, false
	}
	return float64(*h.initialBacklog + sample.backlogChange), true
}

// computeHeaderLag compares a block of the destination with the height of h at that block's time.
func (h *ledgerHistory) computeHeaderLag(destinationBlock blockSample) (float64, bool) {
	sampleCount := h.countSamplesUntil(destinationBlock.time)
	if sampleCount == 0 {
		return 0, false
	}
	return max(0, float64(h.samples[sampleCount-1].height)-float64(destinationBlock.clientHeight)), true
}

// computeLatency returns a quantile over the packets of h that a block of the destination credited.
func (h *ledgerHistory) computeLatency(destinationBlock blockSample, quantile float64) (float64, bool) {
	totalCount := 0
	for _, count := range destinationBlock.creditCounts {
		totalCount += count
	}
	cumulativeCount := 0
	for _, sourceHeight := range slices.Backward(slices.Sorted(maps.Keys(destinationBlock.creditCounts))) {
		cumulativeCount += destinationBlock.creditCounts[sourceHeight]
		if cumulativeCount > 0 && float64(cumulativeCount) >= quantile*float64(totalCount) {
			savedTime, ok := h.estimateBlockTime(sourceHeight)
			return max(0, destinationBlock.time.Sub(savedTime).Seconds()), ok
		}
	}
	return 0, false
}

// estimateBlockTime is exact for a sampled block. For an older one it assumes no skipped slots.
func (h *ledgerHistory) estimateBlockTime(height uint64) (time.Time, bool) {
	if len(h.samples) > 0 && height < h.samples[0].height {
		return h.samples[0].time.Add(-time.Duration(h.samples[0].height-height) * h.blockInterval), true
	}
	sample, ok := h.findSample(height)
	return sample.time, ok
}
