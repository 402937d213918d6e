package ledgerstatus

import (
	"context"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// ScheduledUpgrade is zero unless a quorum of endpoints reports an upgrade for a future block.
type ScheduledUpgrade struct {
	ScheduledVersion protocol.Version `json:"scheduled_protocol_version,omitempty"`
	ScheduledHeight  uint64           `json:"scheduled_upgrade_height,omitempty"`
}

// WriteSchedule writes a line that starts with indent if an upgrade is scheduled.
func (u ScheduledUpgrade) WriteSchedule(output io.Writer, indent string) {
	if u.ScheduledVersion != 0 {
		fmt.Fprintf(output, "%sThe upgrade to protocol version %d is scheduled for height %d\n", indent, u.ScheduledVersion, u.ScheduledHeight)
	}
}

// VersionState is the active protocol version of a ledger, with the upgrade that is scheduled or due.
type VersionState struct {
	Active    protocol.Version
	Scheduled ScheduledUpgrade
	// isUpgradeDue is false while the schedule is unknown, because another proposal would replace a scheduled height.
	isUpgradeDue bool
}

// QueryVersionState reads the schedule only below protocol.LatestVersion.
func QueryVersionState(ctx context.Context, ledger *client.Ledger, summary *protocol.BlockSummary) (state VersionState, err error) {
	if state.Active, err = ledger.GetProtocolVersion(ctx); err != nil || state.Active >= protocol.LatestVersion {
		return state, err
	}
	if summary.GovernanceSequence == 0 {
		state.isUpgradeDue = true
		return state, nil
	}
	upgrade, scheduleErr := ledger.GetScheduledUpgrade(ctx, summary.GovernanceSequence)
	// An activation since the first query has cleared the schedule.
	if state.Active, err = ledger.GetProtocolVersion(ctx); upgrade.Version > state.Active {
		state.Scheduled = ScheduledUpgrade{upgrade.Version, upgrade.ActivationHeight}
	} else {
		state.isUpgradeDue = state.Active < protocol.LatestVersion && scheduleErr == nil
	}
	return state, err
}

// FormatUpgradeStep returns the instruction that upgrades the protocol of ledgerID.
func FormatUpgradeStep(ledgerID string) string {
	return "once every validator runs this release, run: proofrelay governance propose upgrade --ledger " + ledgerID
}
