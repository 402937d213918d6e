//go:build knownbugs

package waitrule_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/waitrule"
)

// See journal/bugs/wallet-watches-two-validators.md. The times are those of that simulation, 48 s earlier.
func TestKnownBugWalletWithoutGatewaysWatchesTwoValidators(t *testing.T) {
	config := (&testCase{Keys: true, SlowSource: true, RoundLength: 2}).buildConfig()
	wait := waitrule.NewWait(config, convertOffset(4144), waitrule.AwaitingInclusion, time.Time{})
	handleEvent := func(offsetMs int64, event waitrule.Event) waitrule.Actions {
		event.Time, event.Jitter = convertOffset(offsetMs), 0.5
		return wait.HandleEvent(event)
	}
	validatorAnswer := waitrule.Event{Kind: waitrule.EventAnswer, Role: waitrule.RoleProbe, IsValidator: true}
	handleEvent(4200, waitrule.Event{Kind: waitrule.EventFailure, Role: waitrule.RolePrimary})
	require.True(t, handleEvent(4200, waitrule.Event{Kind: waitrule.EventTimer}).StartProbe)
	require.True(t, handleEvent(5185, validatorAnswer).PromoteProbe)

	if handleEvent(6144, waitrule.Event{Kind: waitrule.EventTimer}).StartProbe {
		actions := handleEvent(6193, validatorAnswer)
		require.True(t, actions.CancelProbe || actions.PromoteProbe, "BUG: two validators have answered, and the wallet keeps a watch at each")
	}
}
