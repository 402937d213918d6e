package gateway

import (
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/gateway/saturation"
)

func TestResponsesHaveRetryAfterOnlyDuringSaturation(t *testing.T) {
	var monitor saturation.Monitor
	handler := announceSaturation(&monitor, http.NotFoundHandler())
	sampleTime := time.Now()
	getRetryAfter := func(queueLength int) string {
		sampleTime = sampleTime.Add(time.Second)
		monitor.RecordSample(queueLength, sampleTime)
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", http.NoBody))
		return recorder.Header().Get("Retry-After")
	}
	require.Empty(t, getRetryAfter(math.MaxInt))
	require.Equal(t, "1", getRetryAfter(math.MaxInt))
	require.Empty(t, getRetryAfter(0))
}
