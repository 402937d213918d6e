package validator

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// loadStoredVersion returns the protocol version of the latest stored block. The peer mesh needs it
// before the state is recovered. If that block is unreadable, the recovery reports it.
func (n *node) loadStoredVersion() protocol.Version {
	if latest, err := n.store.GetBlock(n.store.LatestHeight()); err == nil {
		if header, err := lightclient.DecodeHeader(latest.SignedHeader); err == nil {
			return header.Trailer.Version()
		}
	}
	return n.genesis.Version
}

// followVersion applies each published height's protocol version until ctx ends. It stops the validator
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
		if latest.State.Version() >= protocol.Version2 {
			n.mesh.RequireVersion2()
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
