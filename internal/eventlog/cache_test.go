package eventlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedLoadIsNotTheAnswerOfALaterCaller(t *testing.T) {
	cache := NewBlockCache[string]()
	// This is the state that a caller sees if it gets the entry of a load which then fails.
	failed := &cacheEntry[string]{err: ErrPruned}
	failed.once.Do(func() {})
	cache.entries.Add(7, failed)

	value, err := cache.GetOrLoad(7, func() (string, int, error) { return "stored meanwhile", 1, nil })
	require.NoError(t, err)
	require.Equal(t, "stored meanwhile", value)
}
