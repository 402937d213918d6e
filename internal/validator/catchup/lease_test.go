package catchup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
)

func openTestLease(t *testing.T, directory string) *SetLease {
	lease, err := OpenSetLease(filepath.Join(directory, "set-lease"))
	require.NoError(t, err)
	return lease
}

func TestLeaseSurvivesOnlyARestartOfTheProcess(t *testing.T) {
	directory := t.TempDir()
	lease := openTestLease(t, directory)
	require.False(t, lease.coversHeight(localHeight), "missing file")
	require.NoError(t, lease.renewAt(localHeight, bootclock.Now()))
	require.True(t, openTestLease(t, directory).coversHeight(localHeight))
	require.False(t, openTestLease(t, directory).coversHeight(localHeight-1), "lost blocks")

	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	require.False(t, openTestLease(t, copyDirectory).coversHeight(localHeight), "copied directory")

	contents, err := os.ReadFile(lease.path)
	require.NoError(t, err)
	for index := range contents {
		contents[index] ^= 1
		require.NoError(t, os.WriteFile(lease.path, contents, 0o600))
		require.False(t, openTestLease(t, directory).coversHeight(localHeight), "damaged byte %d", index)
		contents[index] ^= 1
	}

	require.NoError(t, lease.renewAt(localHeight, bootclock.Now().Add(-leaseDuration)))
	require.False(t, openTestLease(t, directory).coversHeight(localHeight), "expired")

	lease.bootID = "earlier boot"
	require.NoError(t, lease.renewAt(localHeight, bootclock.Now()))
	require.False(t, openTestLease(t, directory).coversHeight(localHeight), "reboot")
}

func TestLeaseAtHeightZeroNeedsTheConfiguredPeers(t *testing.T) {
	for peerCount, expectRenewal := range map[int]bool{11: true, 12: false} {
		lease := openTestLease(t, t.TempDir())
		require.NoError(t, lease.renewAt(0, bootclock.Now().Add(-time.Second)))
		previousExpiry := lease.record.Expiry
		quorum := buildQuorumStatus(make([]peersync.Status, 4)...)
		quorum.Height = 0
		quorum.responses[0].Height = 0
		quorum.ObservedAt = bootclock.Now()
		for index := range peerCount {
			quorum.Peers = append(quorum.Peers, getKey(index+1).PublicKey())
		}
		require.NoError(t, NewSyncer(Options{Lease: lease}).RenewLease(quorum))
		require.Equal(t, expectRenewal, lease.record.Expiry > previousExpiry, "%d configured peers", peerCount)
	}
}

func TestLeaseLastsForItsWholeDuration(t *testing.T) {
	lease := openTestLease(t, t.TempDir())
	now := time.Hour
	lease.ReadClock = func() time.Duration { return now }
	observedAt := bootclock.Now()
	require.NoError(t, lease.renewAt(localHeight, observedAt))
	renewalDuration := bootclock.Since(observedAt)
	now = time.Hour + 27*time.Second - renewalDuration
	require.True(t, lease.coversHeight(localHeight))
	now = time.Hour + 27500*time.Millisecond
	require.False(t, lease.coversHeight(localHeight))
}

// Close must store the lease again after another entry of its directory has changed.
func TestLeaseSurvivesADirectoryChangeBeforeItsClose(t *testing.T) {
	directory := t.TempDir()
	lease := openTestLease(t, directory)
	require.NoError(t, lease.renewAt(localHeight, bootclock.Now()))
	// The change time advances in steps of a clock tick.
	require.Eventually(t, func() bool {
		_, err := os.MkdirTemp(directory, "entry")
		return err == nil && openTestLease(t, directory).record == leaseRecord{}
	}, 10*time.Second, time.Millisecond)
	require.NoError(t, lease.Close())
	require.Equal(t, lease.record, openTestLease(t, directory).record)
}

// Four peers answer, which with the local validator are a quorum of the set.
func TestVotingPowerAloneRenewsOnlyAnUnexpiredLease(t *testing.T) {
	for name, test := range map[string]struct {
		leaseAge      time.Duration
		peerCount     int
		status        peersync.Status
		expectRenewal bool
	}{
		"unexpired":               {time.Second, 12, idle, true},
		"expired":                 {leaseDuration, 12, idle, false},
		"expired, and few listed": {leaseDuration, 11, idle, true},
		"wiped peers":             {time.Second, 6, peersync.Status{}, false},
		"peers with old disks":    {time.Second, 6, peersync.Status{Height: localHeight / 2}, false},
		"peers are ahead":         {time.Second, 6, farAhead, false},
	} {
		t.Run(name, func(t *testing.T) {
			lease := openTestLease(t, t.TempDir())
			require.NoError(t, lease.renewAt(localHeight, bootclock.Now().Add(-test.leaseAge)))
			previousExpiry := lease.record.Expiry
			quorum := buildQuorumStatus(test.status, test.status, test.status, test.status)
			quorum.ObservedAt = bootclock.Now()
			for index := range test.peerCount {
				quorum.Peers = append(quorum.Peers, getKey(index+1).PublicKey())
			}
			syncer := NewSyncer(Options{Lease: lease})
			syncer.confirmer = new(confirmer)
			require.NoError(t, syncer.RenewLease(quorum))
			require.Equal(t, test.expectRenewal, lease.record.Expiry > previousExpiry)
		})
	}
}

func TestAnswersFromBeforeASuspensionRenewNothing(t *testing.T) {
	syncer, gate, quorum := buildResumedSyncer(t, 0, idle)
	bootclock.SimulateSuspension(leaseDuration)
	require.NoError(t, syncer.RenewLease(quorum))
	syncer.UpdateGate(gate, quorum, true)
	require.False(t, syncer.options.Lease.coversHeight(localHeight))
	require.False(t, gate.IsOpen())
}
