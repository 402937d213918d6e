package client

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASecondLargeResponseWaitsForTheDownloadSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slot, canceled := make(chan struct{}, 1), make(chan struct{})
		measureDownload := func(size int) time.Duration {
			start := time.Now()
			body, err := io.ReadAll(&downloadSlotBody{ReadCloser: io.NopCloser(bytes.NewReader(make([]byte, size))), slot: slot, canceled: canceled})
			require.NoError(t, err)
			require.Len(t, body, size)
			return time.Since(start)
		}

		require.Zero(t, measureDownload(3*largeResponseSize))
		require.Zero(t, measureDownload(largeResponseSize-1))
		require.Equal(t, maxDownloadSlotWait, measureDownload(3*largeResponseSize))
		close(canceled)
		require.Zero(t, measureDownload(3*largeResponseSize))
	})
}
