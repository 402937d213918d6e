// Package payoutfile reads the CSV files of the payout command, and guards against what a spreadsheet does to them.
package payoutfile

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/csvfile"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

const maxIDLength = 256

var withdrawalsSchema = csvfile.Schema{Required: []string{"receiver", "id", "amount", "denom"}, Optional: []string{"memo"}}

// NormalizeID is paytext.NormalizeID.
func NormalizeID(id string) string { return paytext.NormalizeID(id) }

// isUnassigned reports whether Unicode has given character no meaning yet. A later version may give it a case folding or
// a composition, which would change the payment ID of an id that contains it.
func isUnassigned(character rune) bool { return unicode.Is(unicode.Cn, character) }

// ReadWithdrawals validates the whole CSV file at path. Unless isVerbatim, it refuses an ID or a memo that a
// spreadsheet appears to have rewritten. Unless confirmUnusual, it refuses an ID with an invisible first or last character.
func ReadWithdrawals(path string, network *client.Network, isVerbatim, confirmUnusual bool) (withdrawals []payout.Withdrawal, err error) {
	linesByID := make(map[string]int)
	ids := damageDetector{column: "id", kinds: idDamageKinds}
	memos := damageDetector{column: "memo", kinds: memoDamageKinds}
	err = csvfile.ScanFile(path, withdrawalsSchema, func(row csvfile.Row) error {
		withdrawal, err := parseWithdrawal(row, network)
		// RecordListing compares the remaining spellings, whose equality depends on the store.
		key := paytext.SimplifyID(withdrawal.ID)
		if err == nil && !isVerbatim {
			err = cmp.Or(ids.checkCell(row), memos.checkCell(row))
		}
		if err == nil && !confirmUnusual {
			err = paytext.CheckVisibleEnds(withdrawal.ID)
		}
		if err != nil {
			return err
		}
		if line := linesByID[key]; line != 0 {
			return protocol.Rejectf(protocol.CodeDuplicate, "id", withdrawal.ID,
				"is also on line %d; give each withdrawal its own", line)
		}
		linesByID[key] = row.Line
		withdrawals = append(withdrawals, withdrawal)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(ids.checkRounding(), memos.checkRounding()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(withdrawals) == 0 {
		return nil, fmt.Errorf("%s has no row below the header", path)
	}
	return withdrawals, nil
}

func parseWithdrawal(row csvfile.Row, network *client.Network) (payout.Withdrawal, error) {
	id := row.GetText("id")
	if len(id) > maxIDLength || !utf8.ValidString(id) {
		return payout.Withdrawal{}, protocol.Rejectf(protocol.CodeInvalidField, "id", id, "expected at most %d bytes of UTF-8",
			maxIDLength)
	}
	if strings.ContainsFunc(id, isUnassigned) {
		return payout.Withdrawal{}, protocol.Rejectf(protocol.CodeInvalidField, "id", id, "has a code point that Unicode %s has not assigned",
			unicode.Version)
	}
	ledgerID, receiver, receiverErr := protocol.ParseAnyAddress("receiver", row.GetText("receiver"))
	amount, amountErr := row.ParseAmount("amount")
	if err := errors.Join(receiverErr, amountErr); err != nil {
		return payout.Withdrawal{}, err
	}
	if _, err := network.GetLedger(ledgerID); err != nil {
		return payout.Withdrawal{}, fmt.Errorf("receiver: %w", err)
	}
	withdrawal := payout.Withdrawal{
		ID:       id,
		Receiver: protocol.FormatAddress(ledgerID, receiver),
		Coin:     protocol.Coin{Denom: strings.ToLower(row.GetText("denom")), Amount: amount},
		Memo:     row.GetText("memo"),
	}
	payment := protocol.Payment{Amount: amount, Memo: withdrawal.Memo}
	return withdrawal, cmp.Or(payment.Validate(), payment.ValidateMemoCharacters())
}
