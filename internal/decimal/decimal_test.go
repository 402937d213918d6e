package decimal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntegersAreDecimal(t *testing.T) {
	for text, expected := range map[string]string{"010": "10", "09": "9", "1_000": "1000", "+7": "7", "-010": "-10", "000": "0"} {
		actual, err := NormalizeInteger(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual)
	}
	for _, text := range []string{"", "0x10", "0o10", "0b1", "1e3", "1.0", "1,000", "_1", "1__0", "--1"} {
		_, err := NormalizeInteger(text)
		require.Error(t, err, text)
	}
}

func TestDurationsAcceptDays(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"7d": 168 * time.Hour, "1d12h": 36 * time.Hour, "0.5d": 12 * time.Hour, "010s": 10 * time.Second, "-1s": -time.Second, "0": 0,
	} {
		actual, err := ParseDuration(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual)
	}
	for _, text := range []string{"", "168", "d", "1d12", "1d-1h", "106752d", "106751d24h"} {
		_, err := ParseDuration(text)
		require.Error(t, err, text)
	}
}
