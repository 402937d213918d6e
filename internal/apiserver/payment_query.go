package apiserver

import "github.com/proofrelay/proofrelay/protocol"

// ParsePaymentQuery checks the sender and payment_ids fields of a request.
func ParsePaymentQuery(sender []byte, encodedIDs [][]byte) (address protocol.Address, ids []protocol.PaymentID, err error) {
	if len(sender) != len(address) {
		return address, nil, protocol.Rejectf(protocol.CodeInvalidField, "sender", "", "has %d bytes, expected %d", len(sender), len(address))
	}
	if len(encodedIDs) == 0 || len(encodedIDs) > protocol.MaxPaymentLookups {
		return address, nil, protocol.Rejectf(protocol.CodeInvalidField, "payment_ids", "",
			"has %d elements, expected 1 to %d", len(encodedIDs), protocol.MaxPaymentLookups)
	}
	ids = make([]protocol.PaymentID, len(encodedIDs))
	for index, encoded := range encodedIDs {
		if len(encoded) != protocol.PaymentIDSize {
			return address, nil, protocol.Rejectf(protocol.CodeInvalidField, "payment_ids", "",
				"element %d has %d bytes, expected %d", index, len(encoded), protocol.PaymentIDSize)
		}
		ids[index] = protocol.PaymentID(encoded)
	}
	return protocol.Address(sender), ids, nil
}
