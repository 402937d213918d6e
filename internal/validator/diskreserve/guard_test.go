package diskreserve

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestGuardFollowsTheLocalDiskAndAThirdOfThePower(t *testing.T) {
	const reserveBytes = 800
	mesh := peertest.StartMeshes(t, 1)[0]
	validators := protocol.ValidatorSet{
		{PublicKey: protocol.PublicKey(mesh.LocalID()), Power: 1},
		{PublicKey: protocol.PublicKey{1}, Power: 2},
		{PublicKey: protocol.PublicKey{2}, Power: 6},
	}
	var availableBytes uint64
	var readError error
	guard := NewGuard(Options{
		Mesh: mesh, Logger: slog.New(slog.DiscardHandler),
		ReadAvailableBytes: func() (uint64, error) { return availableBytes, readError },
		GetReserveBytes:    func() uint64 { return reserveBytes },
		GetValidators:      func() protocol.ValidatorSet { return validators },
	})
	now := time.Now()
	for _, step := range []struct {
		name                               string
		availableBytes                     uint64
		readError                          error
		reporter                           peer.ID
		isBelow                            bool
		refusesSubmissions, refusesBundles bool
	}{
		{name: "unknown free space", readError: errors.ErrUnsupported},
		{name: "at the reserve", availableBytes: 800},
		{name: "local disk alone", availableBytes: 799, refusesSubmissions: true},
		{name: "within the margin", availableBytes: 899, refusesSubmissions: true},
		{name: "above the margin", availableBytes: 900},
		{name: "peer outside the set", availableBytes: 900, reporter: peer.ID{9}, isBelow: true},
		{name: "peer with under a third", availableBytes: 900, reporter: peer.ID{1}, isBelow: true},
		{name: "exactly a third", availableBytes: 0, refusesSubmissions: true},
		{name: "after the grace period", availableBytes: 0, refusesSubmissions: true, refusesBundles: true},
		{name: "only peers", availableBytes: 900, reporter: peer.ID{2}, isBelow: true, refusesSubmissions: true, refusesBundles: true},
		{name: "peer has recovered", availableBytes: 900, reporter: peer.ID{2}},
	} {
		availableBytes, readError = step.availableBytes, step.readError
		guard.receiveReport(step.reporter, protocol.AppendBool(nil, step.isBelow))
		now = now.Add(gracePeriod)
		guard.updateDecision(now)
		require.Equal(t, step.refusesSubmissions, guard.RefusesSubmissions(), step.name)
		require.Equal(t, step.refusesBundles, guard.RefusesBundles(), step.name)
	}
}

func TestTaskPausesWhileTheLocalDiskIsBelowTheReserve(t *testing.T) {
	mesh := peertest.StartMeshes(t, 1)[0]
	guard := NewGuard(Options{Mesh: mesh})
	synctest.Test(t, func(t *testing.T) {
		setIsBelow := func(isBelow bool) {
			guard.receiveReport(mesh.LocalID(), protocol.AppendBool(nil, isBelow))
			time.Sleep(2 * sampleInterval)
			synctest.Wait()
		}
		starts, result := make(chan context.Context, 3), make(chan error)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			result <- guard.RunAboveReserve(ctx, func(ctx context.Context) error {
				starts <- ctx
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		first := <-starts
		setIsBelow(true)
		require.Error(t, first.Err())
		require.Empty(t, starts)
		setIsBelow(false)
		require.NoError(t, (<-starts).Err())
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
	})
}
