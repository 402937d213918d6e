package historyapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
)

func TestHistoryThatEndsBelowASnapshotIsNotReportedAsComplete(t *testing.T) {
	ranges := eventlog.Ranges{{First: 1, Last: 4}}
	converted, last := ConvertRanges(ranges, 13)
	require.Len(t, converted, 1)
	require.Equal(t, eventlog.HeightRange{First: 14, Last: 13}, last)

	_, last = ConvertRanges(ranges, 4)
	require.Equal(t, ranges[0], last)
}
