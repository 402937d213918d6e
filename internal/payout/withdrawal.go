package payout

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/csvfile"
	"github.com/proofrelay/proofrelay/protocol"
)

const maxIDLength = 256

var withdrawalsSchema = csvfile.Schema{Required: []string{"receiver", "id", "amount", "denom"}, Optional: []string{"memo"}}

// Withdrawal is one row of the input.
type Withdrawal struct {
	// ID is the caller's idempotency key.
	ID string `json:"id"`
	// Receiver is a lowercase address of either ledger.
	Receiver string `json:"receiver"`
	protocol.Coin
	Memo string `json:"memo,omitempty"`
}

var numericIDPattern = regexp.MustCompile(`^0*(\d+)(?:\.0+)?$`)

// normalizeID returns a key that survives a change of letter case, and a tool that rewrites 007 as 7 or 7.0.
func normalizeID(id string) string {
	return numericIDPattern.ReplaceAllString(strings.ToLower(id), "$1")
}

// omitID returns what w pays.
func (w Withdrawal) omitID() Withdrawal {
	w.ID = ""
	return w
}

// ReadWithdrawals validates the whole CSV file at path.
func ReadWithdrawals(path string, network *client.Network) (withdrawals []Withdrawal, err error) {
	linesByID := make(map[string]int)
	err = csvfile.ScanFile(path, withdrawalsSchema, func(row csvfile.Row) error {
		withdrawal, err := parseWithdrawal(row, network)
		if err != nil {
			return err
		}
		key := normalizeID(withdrawal.ID)
		if line := linesByID[key]; line != 0 {
			return protocol.Rejectf(protocol.CodeDuplicate, "id", withdrawal.ID,
				"is also on line %d; give each withdrawal its own", line)
		}
		linesByID[key] = row.Line
		withdrawals = append(withdrawals, withdrawal)
		return nil
	})
	if err == nil && len(withdrawals) == 0 {
		err = fmt.Errorf("%s has no row below the header", path)
	}
	return withdrawals, err
}

func parseWithdrawal(row csvfile.Row, network *client.Network) (Withdrawal, error) {
	id := row.GetText("id")
	if len(id) > maxIDLength || !utf8.ValidString(id) {
		return Withdrawal{}, protocol.Rejectf(protocol.CodeInvalidField, "id", id, "expected at most %d bytes of UTF-8",
			maxIDLength)
	}
	ledgerID, receiver, receiverErr := protocol.ParseAnyAddress("receiver", row.GetText("receiver"))
	amount, amountErr := row.ParseAmount("amount")
	if err := errors.Join(receiverErr, amountErr); err != nil {
		return Withdrawal{}, err
	}
	if _, err := network.GetLedger(ledgerID); err != nil {
		return Withdrawal{}, fmt.Errorf("receiver: %w", err)
	}
	withdrawal := Withdrawal{
		ID:       id,
		Receiver: protocol.FormatAddress(ledgerID, receiver),
		Coin:     protocol.Coin{Denom: strings.ToLower(row.GetText("denom")), Amount: amount},
		Memo:     row.GetText("memo"),
	}
	return withdrawal, (&protocol.Payment{Amount: amount, Memo: withdrawal.Memo}).Validate()
}
