package devnet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservablePortsEndBelowTheEphemeralRange(t *testing.T) {
	for ephemeralRange, expectedEnd := range map[string]int{
		"32768\t60999\n": 32768,
		"16384\t32767\n": 16384,
		"49152\t65535\n": 32768,
		"1024\t65535\n":  32768,
		"":               32768,
	} {
		require.Equal(t, expectedEnd, computeFirstReservablePort(ephemeralRange)+reservablePortCount, "range %q",
			ephemeralRange)
	}
}
