package upstream

import (
	"context"
	"io"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
)

func TestIdenticalQueriesShareOneFetchThatNoCallerCanCancel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &Source{lifetime: t.Context(), shared: newSharedRequests()}
		_, err := shareAnswer(t.Context(), source, queryKey{}, func(context.Context) (int, int, error) { return 0, 0, io.EOF })
		require.ErrorIs(t, err, io.EOF)
		fetchCount := 0
		fetchSlowly := func(ctx context.Context) (int, int, error) {
			fetchCount++
			time.Sleep(time.Second)
			return fetchCount, 0, ctx.Err()
		}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err = shareAnswer(canceled, source, queryKey{}, fetchSlowly)
		require.ErrorIs(t, err, context.Canceled)
		var callers sync.WaitGroup
		for range 10 * clientQueryRate {
			callers.Go(func() {
				value, err := shareAnswer(t.Context(), source, queryKey{}, fetchSlowly)
				assert.NoError(t, err)
				assert.Equal(t, 1, value)
			})
		}
		callers.Wait()
		value, err := shareAnswer(t.Context(), source, queryKey{height: 1}, fetchSlowly)
		require.NoError(t, err)
		require.Equal(t, 2, value)
	})
}

func TestFloodsOfDistinctQueriesLeaveQuotaForALightClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newSharedRequests()
		admittedCount := 0
		for index := range 20 * totalQueryRate {
			_, _, err := shared.joinInFlightQuery(
				queryKey{arguments: strconv.Itoa(index)},
				netip.AddrFrom4([4]byte{3: byte(index % 50)}),
			)
			if err == nil {
				admittedCount++
			}
		}
		require.InDelta(t, 1.5*totalQueryRate, admittedCount, totalQueryRate/2)
		_, _, err := shared.joinInFlightQuery(queryKey{}, netip.AddrFrom4([4]byte{1}))
		require.NoError(t, err)
	})
}

func TestExhaustedTotalQuotaDoesNotRefuseTheGatewaysOwnQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newSharedRequests()
		for index := range 2 * totalQueryRate {
			address := netip.AddrFrom4([4]byte{2: byte(index >> 8), 3: byte(index)})
			_, _, err := shared.joinInFlightQuery(queryKey{arguments: strconv.Itoa(index)}, address)
			require.NoError(t, err)
		}
		_, _, err := shared.joinInFlightQuery(queryKey{}, netip.AddrFrom4([4]byte{1}))
		require.Error(t, err)
		_, _, err = shared.joinInFlightQuery(queryKey{}, netip.Addr{})
		require.NoError(t, err)
	})
}

// slowBlockService counts the concurrent GetBlock requests.
type slowBlockService struct {
	proofrelayv1connect.LedgerServiceClient
	runningCount atomic.Int32
}

func (s *slowBlockService) GetBlock(
	context.Context, *connect.Request[proofrelayv1.GetBlockRequest],
) (*connect.Response[proofrelayv1.GetBlockResponse], error) {
	s.runningCount.Add(1)
	defer s.runningCount.Add(-1)
	time.Sleep(10 * time.Millisecond)
	return connect.NewResponse(new(proofrelayv1.GetBlockResponse)), nil
}

func TestOneClientCannotStartManyBlockDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := new(slowBlockService)
		source := NewSource(t.Context(), &chain.Ledger{Group: new(remote.Group)}, nil)
		source.pool = endpoints.NewPool([]*remote.Endpoint{{BlockService: service}}, endpoints.Options[*remote.Endpoint]{})
		ctx := caller.NewContext(t.Context(), caller.Identity{Address: netip.AddrFrom4([4]byte{1})})
		var callers sync.WaitGroup
		defer callers.Wait()
		for height := range uint64(clientQueryRate) {
			callers.Go(func() {
				_, err := source.ForwardBlock(ctx, &proofrelayv1.GetBlockRequest{Height: height}, 0)
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		require.EqualValues(t, 1, service.runningCount.Load())
	})
}

func TestCanceledRequestLastsAsLongAsTheFetchThatItsBudgetPaysFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &Source{lifetime: t.Context(), shared: newSharedRequests()}
		canceled, cancel := context.WithCancel(caller.NewContext(t.Context(), caller.Identity{Address: netip.IPv6Loopback()}))
		cancel()
		var hasFetched atomic.Bool
		_, _ = shareAnswer(canceled, source, queryKey{}, func(context.Context) (int, int, error) {
			time.Sleep(time.Second)
			hasFetched.Store(true)
			return 0, 0, nil
		})
		assert.True(t, hasFetched.Load())
		time.Sleep(time.Second)
	})
}

func TestBlockDownloadsOfOneClientDelayAnotherByOneDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := NewSource(t.Context(), &chain.Ledger{Group: new(remote.Group)}, nil)
		source.pool = endpoints.NewPool([]*remote.Endpoint{{BlockService: new(slowBlockService)}}, endpoints.Options[*remote.Endpoint]{})
		downloadBlock := func(address netip.Addr, height uint64) {
			ctx := caller.NewContext(t.Context(), caller.Identity{Address: address})
			_, err := source.ForwardBlock(ctx, &proofrelayv1.GetBlockRequest{Height: height}, 0)
			assert.NoError(t, err)
		}
		var callers sync.WaitGroup
		defer callers.Wait()
		for height := range uint64(clientQueryRate) {
			callers.Go(func() { downloadBlock(netip.AddrFrom4([4]byte{1}), height) })
			synctest.Wait()
		}
		// The second height is the last one in the first address's queue.
		for _, height := range []uint64{clientQueryRate, clientQueryRate - 1} {
			startTime := time.Now()
			downloadBlock(netip.AddrFrom4([4]byte{2}), height)
			require.Equal(t, 20*time.Millisecond, time.Since(startTime))
			synctest.Wait()
		}
	})
}
