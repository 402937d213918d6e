package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestSlotsThatPassBeforeTheStateIsRecoveredHaveNoDueWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &Replica{options: Options{Tip: chain.NewTip(), Now: time.Now}}
		r.options.Genesis.Schedule = protocol.Schedule{GenesisTime: time.Now(), BlockInterval: 12 * time.Second}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, r.trackDueWork(ctx), context.DeadlineExceeded)
		require.Nil(t, r.due.Load())
	})
}
