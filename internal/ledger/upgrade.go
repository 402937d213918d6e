package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// ErrUnsupportedVersion means that governance has activated a protocol version that this build lacks.
var ErrUnsupportedVersion = errors.New("unsupported protocol version")

// Upgrade is a protocol version and the height of its first block.
type Upgrade = protocol.Upgrade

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

// storeVersion makes the version provable from its first block. The block before it must have the roots that the
// previous release computes, because validators of that release execute it before they stop.
func (e *execution) storeVersion() {
	if e.active.Version >= protocol.Version3 && e.active.ActivationHeight == e.height {
		e.channels.SetEntry(protocol.BuildVersionKey(), protocol.AppendUpgrade(nil, e.active))
	}
}

// HasLaterVersion reports whether bundle has a transaction of a later version than the next block's, which that block
// cannot hold even as a skipped one.
func (s *State) HasLaterVersion(bundle *Bundle) bool {
	return s.active.Version < protocol.LatestVersion &&
		slices.ContainsFunc(bundle.Transactions, func(transaction Transaction) bool { return transaction.getVersion() > s.active.Version })
}

// checkTransactionVersion requires that the next block accepts the encoding of transaction. Each version from 3 on
// accepts those from version 2 on, except a governance proposal that would never expire. Version 4 refuses an announcement.
func (m *metadata) checkTransactionVersion(transaction *Transaction) error {
	switch version := transaction.getVersion(); {
	case transaction.isAnnouncement && m.active.Version >= protocol.Version4:
		// Release 0.3.0 would retry protocol.CodeObsoleteVersion forever.
		return protocol.Rejectf(protocol.CodeUnauthorized, "memo", protocol.AnnouncementMemoPrefix,
			"announces payments without payment IDs, which ledger %s refuses from protocol version 4 on; install release 0.4.0 or later",
			m.parameters.LedgerID)
	case version == m.active.Version:
		return nil
	case version > m.active.Version:
		return protocol.Rejectf(protocol.CodeUpgradePending, "version", version,
			"ledger %s has not activated this protocol version; retry after its upgrade", m.parameters.LedgerID)
	case version == protocol.Version1:
		return protocol.Rejectf(protocol.CodeObsoleteVersion, "version", version,
			"ledger %s runs protocol version %d; rebuild with the new SDK, run `proofrelay network upgrade`, and sign again",
			m.parameters.LedgerID, m.active.Version)
	case transaction.Kind == protocol.OperationGovernance && version < protocol.Version3:
		return protocol.Rejectf(protocol.CodeObsoleteVersion, "version", version,
			"ledger %s runs protocol version %d, in which a proposal needs valid_until_height; propose and approve again",
			m.parameters.LedgerID, m.active.Version)
	default:
		return nil
	}
}
