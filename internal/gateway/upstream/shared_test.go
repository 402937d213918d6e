package upstream

import (
	"context"
	"io"
	"net/netip"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestIdenticalQuestionsShareOneFetchThatNoCallerCanCancel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &Source{lifetime: t.Context(), shared: newSharedRequests()}
		_, err := shareAnswer(t.Context(), source, questionKey{}, func(context.Context) (int, int, error) { return 0, 0, io.EOF })
		require.ErrorIs(t, err, io.EOF)
		fetchCount := 0
		fetchSlowly := func(ctx context.Context) (int, int, error) {
			fetchCount++
			time.Sleep(time.Second)
			return fetchCount, 0, ctx.Err()
		}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err = shareAnswer(canceled, source, questionKey{}, fetchSlowly)
		require.ErrorIs(t, err, context.Canceled)
		var callers sync.WaitGroup
		for range 10 * clientQueryRate {
			callers.Go(func() {
				value, err := shareAnswer(t.Context(), source, questionKey{}, fetchSlowly)
				assert.NoError(t, err)
				assert.Equal(t, 1, value)
			})
		}
		callers.Wait()
		value, err := shareAnswer(t.Context(), source, questionKey{height: 1}, fetchSlowly)
		require.NoError(t, err)
		require.Equal(t, 2, value)
	})
}

func TestFloodsOfDistinctQuestionsLeaveQuotaForALightClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newSharedRequests()
		admittedCount := 0
		for index := range 20 * totalQueryRate {
			_, _, err := shared.joinQuestion(
				questionKey{arguments: strconv.Itoa(index)},
				netip.AddrFrom4([4]byte{3: byte(index % 50)}),
			)
			if err == nil {
				admittedCount++
			}
		}
		require.InDelta(t, 1.5*totalQueryRate, admittedCount, totalQueryRate/2)
		_, _, err := shared.joinQuestion(questionKey{}, netip.AddrFrom4([4]byte{1}))
		require.NoError(t, err)
	})
}
