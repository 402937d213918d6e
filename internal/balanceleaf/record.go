package balanceleaf

import (
	"encoding/binary"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	recordHeaderSize  = protocol.AddressSize + 2
	balanceHeaderSize = 2
)

// Balance is an account's amount of one denom.
type Balance struct {
	DenomIndex uint8
	Amount     protocol.Amount
}

// Record is one encoded account. A nil Record is an account with no balances.
type Record []byte

// Address returns a pointer into a non-nil record. The caller must not write through it.
func (r Record) Address() *protocol.Address { return (*protocol.Address)(r) }

// GetAmount returns the account's amount of the denom at denomIndex.
func (r Record) GetAmount(denomIndex uint8) protocol.Amount {
	for offset := recordHeaderSize; offset < len(r); {
		index, encoded, next := r.readBalance(offset)
		if index == denomIndex {
			return decodeAmount(encoded)
		}
		offset = next
	}
	return protocol.Amount{}
}

// AppendBalances appends the account's nonzero balances in denom order.
func (r Record) AppendBalances(balances []Balance) []Balance {
	for offset := recordHeaderSize; offset < len(r); {
		index, encoded, next := r.readBalance(offset)
		balances = append(balances, Balance{DenomIndex: index, Amount: decodeAmount(encoded)})
		offset = next
	}
	return balances
}

func (r Record) readBalance(offset int) (denomIndex uint8, amount []byte, nextOffset int) {
	nextOffset = offset + balanceHeaderSize + int(r[offset+1])
	return r[offset], r[offset+1 : nextOffset], nextOffset
}

func decodeAmount(encoded []byte) protocol.Amount {
	return protocol.NewReader(encoded).ReadAmount("amount")
}

func (r Record) hasCanonicalBalances() bool {
	previousIndex := -1
	for rest := r[recordHeaderSize:]; len(rest) > 0; {
		if len(rest) <= balanceHeaderSize {
			return false
		}
		index, length := int(rest[0]), int(rest[1])
		rest = rest[balanceHeaderSize:]
		if index <= previousIndex || length == 0 || length >= protocol.MaxAmountSize || length > len(rest) || rest[0] == 0 {
			return false
		}
		previousIndex, rest = index, rest[length:]
	}
	return previousIndex >= 0
}

// AppendRecord appends the record of address, whose balances must be in denom
// order. It omits zero amounts, and appends nothing if all are zero.
func AppendRecord(buffer Bucket, address *protocol.Address, balances []Balance) Bucket {
	start := len(buffer)
	buffer = append(append(buffer, address[:]...), 0, 0)
	for index := range balances {
		if balance := &balances[index]; !balance.Amount.IsZero() {
			buffer = protocol.AppendAmount(append(buffer, balance.DenomIndex), balance.Amount)
		}
	}
	return finishRecord(buffer, start)
}

// finishRecord sets the length of the record from start to the end of buffer, or removes the record if it has no balance.
func finishRecord(buffer Bucket, start int) Bucket {
	balancesSize := len(buffer) - start - recordHeaderSize
	if balancesSize == 0 {
		return buffer[:start]
	}
	binary.BigEndian.PutUint16(buffer[start+protocol.AddressSize:], uint16(balancesSize))
	return buffer
}

// AppendEncodedRecord is AppendRecord for amounts, which is protocol.AppendAmount of each denom index from 0.
func AppendEncodedRecord(buffer Bucket, address *protocol.Address, amounts []byte) Bucket {
	start := len(buffer)
	buffer = append(append(buffer, address[:]...), 0, 0)
	for denomIndex := uint8(0); len(amounts) > 0; denomIndex++ {
		size := 1 + int(amounts[0])
		if size > 1 {
			buffer = append(append(buffer, denomIndex), amounts[:size]...)
		}
		amounts = amounts[size:]
	}
	return finishRecord(buffer, start)
}
