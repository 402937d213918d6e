package validator

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// followVersion logs each scheduled upgrade until ctx ends. It stops the validator
// before the first height whose version this build lacks.
func (n *node) followVersion(ctx context.Context) error {
	var announced ledger.Upgrade
	for height := uint64(0); ; {
		latest, err := n.tip.WaitForHeight(ctx, height)
		if err != nil {
			return err
		}
		if err := latest.State.CheckVersion(); err != nil {
			return err
		}
		if upgrade, isPending := latest.State.ScheduledUpgrade(); isPending && upgrade != announced {
			announced = upgrade
			n.logScheduledUpgrade(upgrade)
		}
		height = latest.Height + 1
	}
}

func (n *node) logScheduledUpgrade(upgrade ledger.Upgrade) {
	logger := n.logger.With("protocol_version", upgrade.Version, "activation_height", upgrade.ActivationHeight)
	if upgrade.Version > protocol.LatestVersion {
		logger.Error("this release will stop before the scheduled upgrade; install a newer one")
	} else {
		logger.Info("an upgrade is scheduled")
	}
}
