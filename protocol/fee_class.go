package protocol

import "cmp"

// FeeClass ranks a fee for the validators' pools, which admit and propose a higher class first when demand exceeds a
// block. A fee of at least 2^c times the lowest one that its transaction needs has class c. No ledger rule depends on it.
type FeeClass int

// MaxFeeClass has every fee from 512 times the lowest one.
const MaxFeeClass FeeClass = 9

// ConvertFeeClass returns the class that an API message encodes as value, which may be out of range.
func ConvertFeeClass(value uint32) FeeClass { return FeeClass(min(value, uint32(MaxFeeClass))) }

// ClassifyFee returns the class of fee. minimumFee is that of its denom, of which 0 counts as 1, and feeCount is the
// result of CountMinimumFees.
func ClassifyFee(fee, minimumFee Amount, feeCount uint64) (class FeeClass) {
	for class < MaxFeeClass {
		threshold, isInRange := (class + 1).ComputeFee(minimumFee, feeCount)
		if !isInRange || fee.Cmp(threshold) < 0 {
			break
		}
		class++
	}
	return class
}

// Multiple returns how many times its lowest fee a transaction pays at least to have class c.
func (c FeeClass) Multiple() uint64 { return 1 << c }

// ComputeFee returns the lowest fee of class c. The parameters are those of ClassifyFee.
func (c FeeClass) ComputeFee(minimumFee Amount, feeCount uint64) (fee Amount, isInRange bool) {
	if c > 0 {
		minimumFee = cmp.Or(minimumFee, NewAmount(1))
	}
	return minimumFee.Mul(feeCount * c.Multiple())
}

// LocateFee returns the denom of the fee of operation and a pointer to its field, which is nil if operation pays none.
func LocateFee(operation Operation) (denom string, fee *Amount) {
	switch operation := operation.(type) {
	case *Transfer:
		return operation.Denom, &operation.Fee
	case *Send:
		return operation.Denom, &operation.Fee
	case *OpenChannel:
		return operation.FeeDenom, &operation.Fee
	case *CloseChannel:
		return operation.FeeDenom, &operation.Fee
	case *CancelPayment:
		return operation.FeeDenom, &operation.Fee
	default:
		return "", nil
	}
}
