package shedding

import (
	"hash/maphash"
	"math"
	"time"
)

// decayStepCount is the number of times per window that the counters decay.
const decayStepCount = 8

// Sketch is a count-min sketch with exponential decay: a steady rate r gives an estimate near r times the
// window. Its memory does not depend on the number of keys, which other parties choose, and its seed is
// random, so that they cannot select a key that collides with another's.
type Sketch[K comparable] struct {
	seed      maphash.Seed
	window    time.Duration
	decayTime time.Time
	counters  []float32
}

// NewSketch returns an empty sketch. counterCount must be a power of two.
func NewSketch[K comparable](counterCount int, window time.Duration) *Sketch[K] {
	return &Sketch[K]{seed: maphash.MakeSeed(), window: window, counters: make([]float32, counterCount)}
}

// AdvanceTime applies the decay up to now.
func (s *Sketch[K]) AdvanceTime(now time.Time) {
	elapsed := now.Sub(s.decayTime)
	if elapsed < s.window/decayStepCount {
		return
	}
	s.decayTime = now
	factor := float32(math.Exp(-elapsed.Seconds() / s.window.Seconds()))
	for index, count := range s.counters {
		if count > 0 {
			// The constant term ends the decay before it reaches subnormal numbers, which are slow.
			s.counters[index] = max(0, count*factor-1.0/1024)
		}
	}
}

func (s *Sketch[K]) findCounters(key K) (first, second *float32) {
	hash := maphash.Comparable(s.seed, key)
	mask := uint64(len(s.counters) - 1)
	return &s.counters[hash&mask], &s.counters[hash>>32&mask]
}

// GetWeight returns the estimate for key.
func (s *Sketch[K]) GetWeight(key K) int {
	first, second := s.findCounters(key)
	return int(min(*first, *second))
}

// AddWeight adds weight to key, and returns the new estimate.
func (s *Sketch[K]) AddWeight(key K, weight int) int {
	first, second := s.findCounters(key)
	estimate := min(*first, *second) + float32(weight)
	*first = max(*first, estimate)
	*second = max(*second, estimate)
	return int(estimate)
}
