package protocol

// RefuseZeroAddress fails for the all-zero address, which is the value of an unset Address. A ledger credits it like any
// other, so this check is for the programs that choose a receiver. field names the input in the error.
func RefuseZeroAddress(field string, address Address) error {
	if address != (Address{}) {
		return nil
	}
	return Rejectf(CodeInvalidField, field, "", "is the all-zero address, which no key controls, so its funds would be lost")
}
