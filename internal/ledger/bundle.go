package ledger

import (
	"fmt"

	"github.com/proofrelay/proofrelay/internal/batchhash"
	"github.com/proofrelay/proofrelay/protocol"
)

// Bundle is a prepared, non-empty list of user transactions. It comes from PrepareBundle or
// NewBundle, and must not be modified.
type Bundle struct {
	Body      []byte
	Reference protocol.BodyReference
	// Transactions alias Body.
	Transactions []Transaction
	// ChannelUseCount is the number of transactions on a channel other than channel 0.
	ChannelUseCount int

	load            load
	governanceCount int
	// These let execution queue the transactions by sender without reading them.
	shardIndexes []uint8 // by transaction index
	shardSizes   [shardCount]uint16
}

// PrepareBundle parses the body of a bundle, which the result aliases. It fails if any transaction
// fails PrepareTransaction.
func (p *Parameters) PrepareBundle(body []byte) (*Bundle, error) {
	return p.PrepareHashedBundle(body, protocol.NewBodyReference(body))
}

// PrepareHashedBundle is PrepareBundle for a caller that has computed reference from body.
func (p *Parameters) PrepareHashedBundle(body []byte, reference protocol.BodyReference) (*Bundle, error) {
	encodedTransactions, err := protocol.SplitBundle(body)
	if err != nil {
		return nil, err
	}
	// A valid transaction has a signature, so a body of empty ones allocates nothing here.
	transactions := make([]Transaction, 0, min(len(encodedTransactions), len(body)/protocol.SignatureSize))
	var parser transactionParser
	for index, encoded := range encodedTransactions {
		transaction, err := p.prepareTransaction(&parser, encoded)
		if err != nil {
			return nil, fmt.Errorf("transaction %d of the bundle: %w", index, err)
		}
		transactions = append(transactions, transaction)
	}
	ids := batchhash.SHA256.StartBatch()
	for index := range transactions {
		ids.AddMessage(transactions[index].ID[:], nil, transactions[index].Encoded.SignedBytes())
	}
	ids.Finish()
	return assembleBundle(body, reference, transactions), nil
}

// NewBundle encodes prepared transactions as a bundle, and takes ownership of the slice. The result
// does not alias their original bytes. It fails if there is none, or if they exceed a bundle's limits.
func NewBundle(transactions []Transaction) (*Bundle, error) {
	encodedTransactions := make([]protocol.SignedTransaction, len(transactions))
	for index := range transactions {
		encodedTransactions[index] = transactions[index].Encoded
	}
	body := protocol.EncodeBundle(encodedTransactions)
	encodedTransactions, err := protocol.SplitBundle(body)
	if err != nil {
		return nil, err
	}
	for index, encoded := range encodedTransactions {
		transactions[index].Encoded = encoded
	}
	return assembleBundle(body, protocol.NewBodyReference(body), transactions), nil
}

func assembleBundle(body []byte, reference protocol.BodyReference, transactions []Transaction) *Bundle {
	bundle := &Bundle{
		Body:         body,
		Reference:    reference,
		Transactions: transactions,
		shardIndexes: make([]uint8, len(transactions)),
	}
	for index := range transactions {
		shardIndex := getShardIndex(&transactions[index].Sender)
		bundle.shardIndexes[index] = shardIndex
		bundle.shardSizes[shardIndex]++
		bundle.load.addLoad(transactions[index].getLoad(), 1)
		if transactions[index].channelID != 0 {
			bundle.ChannelUseCount++
		}
		if transactions[index].Kind == protocol.OperationGovernance {
			bundle.governanceCount++
		}
	}
	return bundle
}

// SignatureCount returns the sum of Transaction.SignatureCount.
func (b *Bundle) SignatureCount() int { return b.load.signatureCount }
