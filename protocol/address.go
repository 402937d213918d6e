package protocol

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

// AddressSize is the length of an Address.
const AddressSize = 20

// Address identifies an account: the first 20 bytes of the SHA-256 digest of its public key. Its
// text form is bech32m with the ledger ID as the prefix.
type Address [AddressSize]byte

// Compare orders addresses by their bytes.
func (a Address) Compare(other Address) int { return bytes.Compare(a[:], other[:]) }

// FormatAddress returns the text form of address on the ledger ledgerID.
func FormatAddress(ledgerID string, address Address) string {
	// Both calls fail only for group sizes or values outside the constant ones used here.
	groups, _ := bech32.ConvertBits(address[:], 8, 5, true)
	text, _ := bech32.EncodeM(ledgerID, groups)
	return text
}

// ParseAnyAddress parses the text form of an address of any ledger. field names the input in an
// error.
func ParseAnyAddress(field, text string) (ledgerID string, address Address, err error) {
	lowercase := strings.ToLower(text)
	if text != lowercase && text != strings.ToUpper(text) {
		return "", address, Rejectf(CodeInvalidField, field, text, "mixes upper and lower case, which bech32m forbids")
	}
	ledgerID, groups, version, err := bech32.DecodeGeneric(strings.TrimSpace(lowercase))
	if err != nil || version != bech32.VersionM {
		// The library's message contains the checksum that would make a mistyped address valid.
		return "", address, Rejectf(CodeInvalidField, field, text, "not a bech32m address with a valid checksum; check it for typing errors")
	}
	decoded, err := bech32.ConvertBits(groups, 5, 8, false)
	if err != nil || len(decoded) != AddressSize {
		return "", address, Rejectf(CodeInvalidField, field, text, "does not encode %d bytes", AddressSize)
	}
	return ledgerID, Address(decoded), nil
}

// ParseAddress parses the text form of an address and requires it to belong to ledgerID.
func ParseAddress(field, ledgerID, text string) (Address, error) {
	actualLedgerID, address, err := ParseAnyAddress(field, text)
	if err == nil && actualLedgerID != ledgerID {
		reason := fmt.Sprintf("is an address of ledger %q, expected one of ledger %q", actualLedgerID, ledgerID)
		return Address{}, &Rejection{Code: CodeWrongLedger, Field: field, Value: text, Reason: reason}
	}
	return address, err
}
