package ledger

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// ErrUnsupportedVersion means that governance has activated a protocol version that this build lacks.
var ErrUnsupportedVersion = errors.New("unsupported protocol version")

// minUpgradeDelay is the fewest blocks from an ActionUpgrade to its activation. The block in between migrates
// the state.
const minUpgradeDelay = 2

// Upgrade is a protocol version and the height of its first block.
type Upgrade struct {
	Version          protocol.Version
	ActivationHeight uint64
}

// Version returns the protocol version of the next block.
func (s *State) Version() protocol.Version { return s.active.Version }

// ActivationHeight returns the first height of Version.
func (s *State) ActivationHeight() uint64 { return s.active.ActivationHeight }

// ScheduledUpgrade returns the upgrade that governance has approved for a block after the next.
func (s *State) ScheduledUpgrade() (upgrade Upgrade, isPending bool) {
	return s.scheduledUpgrade, s.scheduledUpgrade != Upgrade{}
}

// CheckVersion fails with ErrUnsupportedVersion if this build cannot execute the next block.
func (s *State) CheckVersion() error {
	if s.active.Version <= protocol.LatestVersion {
		return nil
	}
	return fmt.Errorf("%w: ledger %s runs version %d from height %d, and this build implements up to %d; install a newer release",
		ErrUnsupportedVersion, s.parameters.LedgerID, s.active.Version, s.active.ActivationHeight, protocol.LatestVersion)
}

// activateUpgrade switches to the scheduled version if the next block is its first.
func (e *execution) activateUpgrade() {
	if e.scheduledUpgrade.ActivationHeight != e.height+1 {
		return
	}
	if e.isVersion1() {
		e.migrateToVersion2()
	}
	e.active = e.scheduledUpgrade
	e.scheduledUpgrade = Upgrade{}
}

// checkTransactionVersion requires that transaction is signed for the version of the next block.
func (m *metadata) checkTransactionVersion(transaction *Transaction) error {
	switch {
	case transaction.isVersion1 == m.isVersion1():
		return nil
	case transaction.isVersion1:
		return protocol.Rejectf(protocol.CodeObsoleteVersion, "version", protocol.Version1,
			"ledger %s runs protocol version %d; rebuild with the new SDK, run `proofrelay network upgrade`, and sign again",
			m.parameters.LedgerID, m.active.Version)
	default:
		return protocol.Rejectf(protocol.CodeUpgradePending, "version", protocol.Version2,
			"ledger %s has not activated this protocol version; retry after its upgrade", m.parameters.LedgerID)
	}
}
