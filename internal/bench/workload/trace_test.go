package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	traceHeader = "offset_ms,source,channel,sender,receiver,denom,amount,timeout_s\n"
	traceRows   = "5,kestrel,unordered,1,2,uusd,70,0\n5,kestrel,unordered,1,2,uusd,70,0\n1500,osprey,ordered,2,9,uwbtc,8,30\n"
)

func writeTrace(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "trace.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestTraceGivesTheSameTransfersHoweverItWasSaved(t *testing.T) {
	repeated := Transfer{Offset: 5 * time.Millisecond, Sender: 1, Receiver: 2, Denom: Denom{Index: 1}, Amount: protocol.NewAmount(70)}
	voucher := Transfer{
		Offset: 1500 * time.Millisecond, SourceIndex: 1, Channel: ChannelOrdered, Sender: 2, Receiver: 9,
		Denom: Denom{Index: 2}, Amount: protocol.NewAmount(8), Timeout: 30 * time.Second,
	}
	clean := traceHeader + traceRows
	for name, text := range map[string]string{
		"clean":                    clean,
		"no header":                traceRows,
		"no final newline":         strings.TrimSpace(clean),
		"byte order mark and CRLF": "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"upper case":               strings.ToUpper(clean),
		"spaces":                   strings.ReplaceAll(clean, ",", " , "),
		"empty rows":               "\n" + strings.ReplaceAll(clean, "\n", "\n\n  \n,,,,,,,\n"),
		"trailing empty column":    strings.ReplaceAll(clean, "\n", ",\n"),
		"extra column":             strings.Replace(clean, "\n", ",note\n", 2),
		"quotes":                   strings.ReplaceAll(clean, "kestrel", `"kestrel"`),
		"reordered columns":        strings.NewReplacer("sender,receiver", "receiver,sender", ",1,2,", ",2,1,", ",2,9,", ",9,2,").Replace(clean),
	} {
		workload, err := OpenTrace(writeTrace(t, text), new(scenario.Scenario), Unsharded)
		require.NoError(t, err, name)
		require.Equal(t, []Transfer{repeated, repeated, voucher}, collectTransfers(t, workload), name)
		require.Equal(t, [2]bool{false, true}, workload.UsesOrdered, name)
		require.Equal(t, voucher.Offset, workload.Duration, name)
	}
}

func TestInvalidTraceNamesTheLineColumnAndValue(t *testing.T) {
	for row, expected := range map[string]string{
		"1,kestrel,unordered,1,2,uusd,7,0":         `line 5: offset_ms is "1", expected at least 1500`,
		"NaN,kestrel,unordered,1,2,uusd,7,0":       `offset_ms is "nan"`,
		"2000,heron,unordered,1,2,uusd,7,0":        `source is "heron"`,
		"2000,kestrel,fast,1,2,uusd,7,0":           `channel is "fast"`,
		"2000,kestrel,unordered,-1,2,uusd,7,0":     `sender is "-1"`,
		"2000,kestrel,unordered,1,,uusd,7,0":       "has no receiver",
		"2000,kestrel,unordered,1,2,ueur,7,0":      `denom is "ueur"`,
		"2000,kestrel,unordered,1,2,uusd,1E+15,0":  `amount is "1e+15"`,
		"2000,kestrel,unordered,1,2,uusd,7,-3":     `timeout_s is "-3"`,
		"2000;kestrel;unordered;1;2;uusd;7;0":      "has no source",
		"2000,kestrel,unordered,1,2,uusd,1,000,60": "row has 9 cells",
	} {
		_, err := OpenTrace(writeTrace(t, traceHeader+traceRows+row), new(scenario.Scenario), Unsharded)
		require.ErrorContains(t, err, expected, row)
	}
	_, err := OpenTrace(writeTrace(t, strings.Replace(traceHeader, "amount", "value", 1)), new(scenario.Scenario), Unsharded)
	require.ErrorContains(t, err, `lacks the columns ["amount"]`)
	_, err = OpenTrace(writeTrace(t, traceHeader), new(scenario.Scenario), Unsharded)
	require.ErrorContains(t, err, "has no transfers")
}

func TestTraceIsShardedBySender(t *testing.T) {
	for shardIndex, expectedCount := range []int{1, 2} {
		workload, err := OpenTrace(writeTrace(t, traceRows), new(scenario.Scenario), Shard{Index: shardIndex, Count: 2})
		require.NoError(t, err)
		require.Len(t, collectTransfers(t, workload), expectedCount)
	}
}
