package admission

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
)

// blockingRoute has one budget, and a procedure that blocks until its request ends. Only that of /poll is evictable.
type blockingRoute struct {
	controller   *Controller
	handler      http.Handler
	startedCount atomic.Int64
}

func newBlockingRoute(class Class, elementCount int) *blockingRoute {
	b := &blockingRoute{controller: NewController(DefaultLimits, nil)}
	b.handler = b.controller.TrackDeliveries(b.controller.WrapHandler(class, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = ChargeResponses(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
			if request.URL.Path == "/queue" {
				if err := CheckQueueShare(ctx); err != nil {
					return nil, err
				}
			}
			b.startedCount.Add(1)
			if request.URL.Path == "/poll" {
				_, _ = WaitForSignal(ctx, nil, time.Now().Add(time.Hour))
			}
			if request.URL.Path == "/reserve" {
				time.Sleep(time.Second)
				if err := ReserveResponseBytes(ctx, RequestOverheadBytes); err != nil {
					return nil, err
				}
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})(request.Context(), connect.NewRequest(&proofrelayv1.SubmitTransactionsRequest{Transactions: make([][]byte, elementCount)}))
	})))
	return b
}

func (b *blockingRoute) startRequests(t *testing.T, address, path string, requestCount int) (startedCount int) {
	ctx := b.controller.RegisterConnection(t.Context(), &fakeSocket{address: netip.MustParseAddr(address)})
	for range requestCount {
		go b.handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
		synctest.Wait()
	}
	return int(b.startedCount.Swap(0))
}

func TestBlockedHandlersOfOneAddressLeaveMemoryToOthers(t *testing.T) {
	for name, budgetCount := range map[string]int{"one budget": 1, "budgets of a pool": 4} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const capacity = 64
				class := Class{MemoryBytes: capacity * RequestOverheadBytes}
				class.Pool = &membudget.Pool{CapacityBytes: class.MemoryBytes}
				var routes []*blockingRoute
				for range budgetCount {
					routes = append(routes, newBlockingRoute(class, 0))
				}
				for _, route := range routes {
					route.startRequests(t, "192.0.2.1", "/", capacity)
				}
				for _, route := range routes {
					require.Equal(t, 2, route.startRequests(t, "192.0.2.2", "/", 2))
				}
			})
		})
	}
}

func TestReservationsAfterAWaitLeaveMemoryToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 63
		route := newBlockingRoute(Class{MemoryBytes: capacity * RequestOverheadBytes}, 0)
		for range capacity / 3 {
			route.startRequests(t, "192.0.2.1", "/reserve", 1)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Minute)
		require.Equal(t, 2, route.startRequests(t, "192.0.2.2", "/", 2))
	})
}

func TestListEvictsAHeavierAddressBeforeItIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 64
		route := newBlockingRoute(Class{MemoryBytes: capacity * RequestOverheadBytes}, freeElementCount+1)
		route.startRequests(t, "192.0.2.1", "/poll", capacity)
		require.Equal(t, capacity*3/8, route.startRequests(t, "192.0.2.2", "/", capacity*3/8))
	})
}

func TestFullPoolEvictsTheAddressThatUsesMostOfAllItsBudgets(t *testing.T) {
	heavy, light := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	controller := NewController(DefaultLimits, nil)
	class := Class{MemoryBytes: 80, Pool: &membudget.Pool{CapacityBytes: 80}}
	var victims []netip.Addr
	var budget *membudget.Budget
	for _, address := range []netip.Addr{light, heavy, heavy, heavy} {
		budget = controller.NewBudget(class)
		lease := budget.NewLease(address, 0, func() { victims = append(victims, address) })
		require.True(t, lease.ReserveBytes(map[netip.Addr]int64{light: 36, heavy: 28}[address]))
		lease.SetEvictable(true)
	}
	require.True(t, budget.NewLease(light.Next(), 0, nil).ReserveBytes(1))
	require.Equal(t, []netip.Addr{heavy}, victims)
}

func TestQueuedRequestsLeaveMemoryToTheirAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 64
		route := newBlockingRoute(Class{MemoryBytes: capacity * RequestOverheadBytes}, 0)
		require.Equal(t, capacity/8*3, route.startRequests(t, "192.0.2.1", "/queue", capacity))
		require.Equal(t, 2, route.startRequests(t, "192.0.2.1", "/", 2))
		require.Equal(t, 2, route.startRequests(t, "192.0.2.2", "/queue", 2))
	})
}
