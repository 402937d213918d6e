package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
)

func TestOneEndpointNeitherConfirmsATipNorSetsTheRecoveryHeight(t *testing.T) {
	table := newReportTable(4)
	var all [3]remote.Endpoint
	now := bootclock.Now()
	addReport := func(endpointIndex int, height, recoveryHeight uint64) *endpointReport {
		answer := &proofrelayv1.WaitForBlockResponse{
			Height:      height,
			LightClient: &proofrelayv1.LightClientState{RecoveryHeight: recoveryHeight},
		}
		table.addReport(&all[endpointIndex], answer, now)
		return table.combined.Load()
	}
	addReport(0, 5, 999)
	table.recordTip(5)
	require.Zero(t, addReport(0, 5, 999).confirmedAt)
	require.Zero(t, addReport(1, 9, 3).confirmedAt)
	table.recordTip(9)
	combined := addReport(2, 9, 3)
	require.Equal(t, now, combined.confirmedAt)
	require.EqualValues(t, 3, combined.recoveryHeight)
}

func TestReachingAnAnnouncedHeightConfirmsTheTip(t *testing.T) {
	const blockInterval = 200 * time.Millisecond
	start := bootclock.Now()
	getBlockTime := func(height uint64) bootclock.Time { return start.Add(time.Duration(height) * blockInterval) }
	table := newReportTable(1)
	for height := uint64(2); height <= 100; height++ {
		table.addReport(nil, &proofrelayv1.WaitForBlockResponse{Height: height}, getBlockTime(height))
		table.recordTip(height)
		require.Equal(t, getBlockTime(height), table.combined.Load().confirmedAt, "the confirmation needs no further answer")
	}
	for height := uint64(101); height <= 200; height++ {
		table.addReport(nil, &proofrelayv1.WaitForBlockResponse{Height: height}, getBlockTime(height))
	}
	require.Equal(t, getBlockTime(100), table.combined.Load().confirmedAt, "a tip that stops advancing gets no later confirmation")
}

func TestTipDatedInTheFutureAgesFromItsArrival(t *testing.T) {
	urls := []string{"http://127.0.0.1:1"}
	sdk, err := chain.New(networkfile.Build(ledgertest.NewPair(t, ledgertest.Options{}).Genesis, map[string][]string{"kestrel": urls, "osprey": urls}))
	require.NoError(t, err)
	defer sdk.Close()
	f := &Follower{Options: Options{Source: &upstream.Source{Ledger: sdk.Ledgers()[0]}}, reports: newReportTable(1)}
	synctest.Test(t, func(t *testing.T) {
		f.tip.Store(&Tip{Height: 5, commitTime: time.Now().Add(48 * time.Hour)})
		f.head.Store(f.GetTip())
		f.reports.addReport(nil, &proofrelayv1.WaitForBlockResponse{Height: 5}, bootclock.Now())
		f.reports.recordTip(5)
		f.reports.combined.Store(&endpointReport{answeredAt: bootclock.Now()})
		require.NoError(t, f.CheckCurrent(), "a block that has just arrived needs no confirmation")
		time.Sleep(4 * time.Second)
		f.reports.combined.Store(&endpointReport{answeredAt: bootclock.Now()})
		require.ErrorContains(t, f.CheckCurrent(), "catching up")
		f.reports.combined.Store(&endpointReport{answeredAt: bootclock.Now(), confirmedAt: bootclock.Now()})
		require.NoError(t, f.CheckCurrent())
		bootclock.SimulateSuspension(time.Hour)
		require.ErrorContains(t, f.CheckCurrent(), "no answer", "answers from before a suspension do not count")
	})
}
