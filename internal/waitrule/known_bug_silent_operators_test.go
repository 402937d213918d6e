//go:build knownbugs

package waitrule_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// An operator that withholds its answer looks like an overloaded one, so it doubles the backoff that an overload has begun.
func TestKnownBugSilentOperatorsProlongTheBackoffOfAnOverload(t *testing.T) {
	measureDelay := func(behaviors [operatorCount]operatorBehavior) time.Duration {
		config := (&testCase{Keys: true, DefersSaved: true, RoundLength: operatorCount - 1}).buildConfig()
		endTime := convertOffset(20_000)
		return (&waitModel{behaviors: behaviors, config: config, jitter: 0.5, resultTime: endTime, overloadEndTime: endTime}).measureDelay()
	}
	const maxDelay = 12 * time.Second
	require.Less(t, measureDelay([operatorCount]operatorBehavior{0: behaviorStale}), maxDelay)
	delay := measureDelay([operatorCount]operatorBehavior{0: behaviorStale, 4: behaviorSilent, 5: behaviorSilent})
	require.Less(t, delay, maxDelay, "BUG: two silent operators of seven delay the result by %s after an overload of 7 s", delay)
}
