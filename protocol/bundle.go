package protocol

// Limits of a bundle, which are also the limits of one SubmitTransactions request.
const (
	MaxBundleTransactions = 4096
	MaxBundleSize         = 3 << 20
)

// EncodeBundle returns the body of a bundle: each transaction, prefixed by its length.
func EncodeBundle[T ~[]byte](transactions []T) []byte {
	const maxPrefixSize = 3
	size := 0
	for _, transaction := range transactions {
		size += maxPrefixSize + len(transaction)
	}
	body := make([]byte, 0, size)
	for _, transaction := range transactions {
		body = AppendBytes(body, transaction)
	}
	return body
}

// SplitBundle returns the transactions of a bundle body without decoding them. A bundle is never
// empty.
func SplitBundle(body []byte) ([]SignedTransaction, error) {
	reader := NewReader(body)
	if len(body) == 0 || len(body) > MaxBundleSize {
		reader.Failf("bundle", "has %d bytes, expected 1 to %d", len(body), MaxBundleSize)
	}
	transactionCount := 0
	for ; reader.Len() > 0; transactionCount++ {
		if transactionCount == MaxBundleTransactions {
			reader.Failf("bundle", "has more than %d transactions", MaxBundleTransactions)
		}
		reader.ReadBytes("transaction", MaxTransactionSize)
	}
	if err := reader.Err(); err != nil {
		return nil, err
	}
	reader = NewReader(body)
	transactions := make([]SignedTransaction, transactionCount)
	for index := range transactions {
		transactions[index] = reader.ReadBytes("transaction", MaxTransactionSize)
	}
	return transactions, nil
}
