package statement

import (
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// A deposit's ID is its permanent key, so its format must never change. It consists only of what the crediting ledger
// executes at most once: a send's transaction, or one packet of a batch. The crediting block, a transfer proof and a row
// of a gateway's index each contain those, so every reader derives the same ID without the other ledger.

// FormatSendDepositID returns the ID of the deposit by the send transactionID on ledgerID.
func FormatSendDepositID(ledgerID string, transactionID protocol.Hash) string {
	return ledgerID + ":" + transactionID.String()
}

// FormatTransferDepositID returns the ID of the deposit by a packet that ledgerID credited.
func FormatTransferDepositID(ledgerID string, batch BatchDigest, packetIndex int) string {
	return fmt.Sprintf("%s:%x:%d", ledgerID, batch[:], packetIndex)
}

// FormatDepositID returns the ID of c, a change on ledgerID, or "" if c is not a deposit.
func (c *Change) FormatDepositID(ledgerID string) string {
	switch {
	case c.HasOrigin():
		return FormatTransferDepositID(ledgerID, c.Origin.Batch, c.Origin.PacketIndex)
	case c.Kind == KindDeposit:
		return FormatSendDepositID(ledgerID, c.TransactionID)
	default:
		return ""
	}
}
