package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// scheduledUpgrade is zero unless a quorum of endpoints reports an upgrade for a future block.
type scheduledUpgrade struct {
	ScheduledVersion protocol.Version `json:"scheduled_protocol_version,omitempty"`
	ScheduledHeight  uint64           `json:"scheduled_upgrade_height,omitempty"`
}

func (u scheduledUpgrade) writeSchedule(output io.Writer, indent string) {
	if u.ScheduledVersion != 0 {
		fmt.Fprintf(output, "%sThe upgrade to protocol version %d is scheduled for height %d\n", indent, u.ScheduledVersion, u.ScheduledHeight)
	}
}

type versionState struct {
	active    protocol.Version
	scheduled scheduledUpgrade
	// isUpgradeDue is false while the schedule is unknown, because another proposal would replace a scheduled height.
	isUpgradeDue bool
}

// queryVersionState reads the schedule only below protocol.LatestVersion.
func queryVersionState(ctx context.Context, ledger *client.Ledger, summary *protocol.BlockSummary) (state versionState, err error) {
	if state.active, err = ledger.GetProtocolVersion(ctx); err != nil || state.active >= protocol.LatestVersion {
		return state, err
	}
	if summary.GovernanceSequence == 0 {
		state.isUpgradeDue = true
		return state, nil
	}
	upgrade, scheduleErr := ledger.GetScheduledUpgrade(ctx, summary.GovernanceSequence)
	// An activation since the first query has cleared the schedule.
	if state.active, err = ledger.GetProtocolVersion(ctx); upgrade.Version > state.active {
		state.scheduled = scheduledUpgrade{upgrade.Version, upgrade.ActivationHeight}
	} else {
		state.isUpgradeDue = state.active < protocol.LatestVersion && scheduleErr == nil
	}
	return state, err
}
