package plot

import (
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/report"
)

// parseLines returns the points attribute of each line of a well-formed image.
func parseLines(t *testing.T, image string) (lines []string) {
	t.Helper()
	var document struct {
		Lines []struct {
			Points string `xml:"points,attr"`
		} `xml:"g>polyline"`
	}
	require.NoError(t, xml.Unmarshal([]byte(image), &document))
	for _, line := range document.Lines {
		lines = append(lines, line.Points)
	}
	return lines
}

func TestLatencyPointsAreSortedByRateAndScaledFromZero(t *testing.T) {
	image, err := DrawLatency([]*report.Report{
		{OfferedRate: 60_000, CreditLatency: map[string]*report.Latency{"kestrel": {P99: 20}}},
		{OfferedRate: 30_000, CreditLatency: map[string]*report.Latency{"kestrel": {P99: 10}}},
	})
	require.NoError(t, err)
	require.Equal(t, []string{"295.0,168.0 530.0,56.0"}, parseLines(t, image), "the center, then the top right corner")
}

func TestGrowthDrawsOnlyMeasuredFigures(t *testing.T) {
	result := report.New()
	_, err := DrawGrowth(result)
	require.ErrorContains(t, err, "no series")

	result.ProcessFigures = &report.ProcessFigures{Series: []report.SeriesPoint{
		{Transfers: 1_000_000, Ledgers: map[string]report.LedgerSample{"kestrel": {DiskBytes: 5_000_000}}},
	}}
	image, err := DrawGrowth(result)
	require.NoError(t, err)
	require.Equal(t, []string{"530.0,56.0"}, parseLines(t, image))
}
