package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

func TestLoadStartsAtASlotOfBothLedgers(t *testing.T) {
	network := &client.Network{GenesisTime: time.Unix(1000, 0), Ledgers: make([]client.LedgerConfig, 2)}
	network.Ledgers[0].BlockInterval.Duration = 4 * time.Second
	network.Ledgers[1].BlockInterval.Duration = 6 * time.Second
	for earliest, expected := range map[int64]int64{1001: 1012, 1012: 1012, 1013: 1024} {
		require.Equal(t, expected, alignStartTime(network, time.Unix(earliest, 0)).Unix())
	}
}
