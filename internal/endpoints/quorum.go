package endpoints

import (
	"context"
	"iter"
	"math"
)

// CountOverOneThird returns the fewest of totalCount endpoints that must include an honest one.
func CountOverOneThird(totalCount int) int { return totalCount/3 + 1 }

// AskAll is Ask with every attempt started at once, and no timeout but that of ctx.
func AskAll[E, T any](ctx context.Context, all []E, send SendFunc[E, T]) iter.Seq[Response[E, T]] {
	return Ask(ctx, all, Timing{InitialCount: len(all), HedgeDelay: math.MaxInt64, Timeout: math.MaxInt64}, send)
}

// FindAgreement asks every endpoint, and returns the first value that more than a third of them give.
// ok is false if there is none when all have responded or ctx ends.
func FindAgreement[E any, T comparable](ctx context.Context, all []E, send SendFunc[E, T]) (value T, ok bool) {
	voteCounts := make(map[T]int)
	for response := range AskAll(ctx, all, send) {
		if response.Err != nil {
			continue
		}
		voteCounts[response.Value]++
		if voteCounts[response.Value] >= CountOverOneThird(len(all)) {
			return response.Value, true
		}
	}
	return value, false
}
