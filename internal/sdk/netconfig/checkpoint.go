package netconfig

import (
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// CheckpointFormatVersion is the version of a Checkpoint.
const CheckpointFormatVersion = 1

// LedgerCheckpoint is a ledger's validator set after a verified block.
type LedgerCheckpoint = trust.Checkpoint

// Checkpoint is what a client has verified about the validator sets of a network. A client that starts from it downloads
// and verifies only the later set changes. It is trusted like the network file, so store it where only its owner can
// write. It can be encoded as JSON.
type Checkpoint struct {
	Version   int           `json:"version"`
	NetworkID protocol.Hash `json:"network_id"`
	// Ledgers is keyed by ledger ID.
	Ledgers map[string]LedgerCheckpoint `json:"ledgers"`
}

// ImportCheckpoint makes later clients of n start from checkpoint. A ledger keeps its own checkpoint if that is at least
// as high. LedgerConfig.Validators stays, so older blocks remain verifiable. An error leaves n unchanged.
func (n *Network) ImportCheckpoint(checkpoint *Checkpoint) error {
	if err := tomlfile.CheckVersion(checkpoint.Version, CheckpointFormatVersion); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	if n.NetworkID.IsZero() {
		return sdkerr.ErrNetworkFileOutdated
	}
	if checkpoint.NetworkID != n.NetworkID {
		return protocol.Rejectf(protocol.CodeWrongNetwork, "network_id", checkpoint.NetworkID, "the network file has %s", n.NetworkID)
	}
	ledgers := slices.Clone(n.Ledgers)
	for index := range ledgers {
		ledger := &ledgers[index]
		entry := checkpoint.Ledgers[ledger.ID]
		if err := validateCheckpoint(&entry); err != nil {
			return fmt.Errorf("ledger %s: %w", ledger.ID, err)
		}
		if ledger.Checkpoint == nil || ledger.Checkpoint.Height < entry.Height {
			ledger.Checkpoint = &entry
		}
	}
	n.Ledgers = ledgers
	return nil
}

// validateCheckpoint accepts nil. A tracker makes the costly check of the keys before it first uses them.
func validateCheckpoint(checkpoint *LedgerCheckpoint) error {
	if checkpoint == nil {
		return nil
	}
	if checkpoint.Height == 0 {
		return errors.New("checkpoint.height is missing or 0")
	}
	if err := checkpoint.Validators.Validate(); err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	return nil
}
