package endpoints_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/endpoints"
)

func TestOutageNeedsTwoThirdsOfTheEndpoints(t *testing.T) {
	for name, test := range map[string]struct {
		failingCount  int
		isSilent      bool
		expectedCount int
	}{
		"four refuse":     {4, false, 0},
		"four are silent": {4, true, 0},
		"five refuse":     {5, false, 1},
		"all are silent":  {7, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				failureTime := time.Now().Add(time.Second)
				recoveryTime := failureTime.Add(10 * time.Second)
				probe := func(ctx context.Context, index int) (string, error) {
					if index >= test.failingCount || time.Now().Before(failureTime) || time.Now().After(recoveryTime) {
						return "answer", nil
					}
					if test.isSilent {
						<-ctx.Done()
					}
					return "", errors.New("no answer")
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				outageCount := 0
				for startTime, answer := range endpoints.WatchOutages(ctx, []int{0, 1, 2, 3, 4, 5, 6}, probe) {
					outageCount++
					require.Equal(t, "answer", answer)
					require.WithinRange(t, startTime, failureTime, failureTime.Add(2*time.Second))
					require.WithinRange(t, time.Now(), recoveryTime, recoveryTime.Add(2*time.Second))
				}
				require.Equal(t, test.expectedCount, outageCount)
			})
		})
	}
}
