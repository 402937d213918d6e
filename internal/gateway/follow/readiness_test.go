package follow

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
)

func TestOneEndpointNeitherConfirmsATipNorSetsTheRecoveryHeight(t *testing.T) {
	table := newReportTable(4)
	var all [3]client.Endpoint
	now := time.Now()
	addReport := func(endpointIndex int, height, recoveryHeight, tipHeight uint64) *endpointReport {
		answer := &proofrelayv1.WaitForBlockResponse{
			Height:      height,
			LightClient: &proofrelayv1.LightClientState{RecoveryHeight: recoveryHeight},
		}
		table.addReport(&all[endpointIndex], answer, tipHeight, now)
		return table.combined.Load()
	}
	addReport(0, 5, 999, 5)
	require.Zero(t, addReport(0, 5, 999, 5).confirmedAt)
	require.Zero(t, addReport(1, 9, 3, 5).confirmedAt)
	combined := addReport(2, 9, 3, 9)
	require.Equal(t, now, combined.confirmedAt)
	require.EqualValues(t, 3, combined.recoveryHeight)
}
