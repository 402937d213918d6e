package client

import (
	"context"
	"fmt"
	"strings"
	"unicode"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

// Submit passes transactions, in order, to one validator's pool. rejections has one entry per
// transaction: nil if a validator accepted it, and otherwise a *protocol.Rejection that more than a
// third of the validators confirmed.
//
// No result of Submit is final. An accepted transaction can be lost with its validator, and one that
// was rejected, or whose request failed, can still be executed until its valid_until_height. Submit
// the same bytes again at any time, but sign a replacement only after StateNotIncluded.
func (l *Ledger) Submit(ctx context.Context, transactions ...protocol.SignedTransaction) (rejections []error, err error) {
	for len(transactions) > 0 {
		chunk := takeRequestChunk(transactions)
		transactions = transactions[len(chunk):]
		results, err := queryAny(ctx, l, defaultTiming, newSubmitRequest(chunk))
		if err == nil {
			err = l.confirmRejections(ctx, chunk, results)
		}
		if err != nil {
			return nil, err
		}
		rejections = append(rejections, results...)
	}
	return rejections, nil
}

// takeRequestChunk returns the longest prefix of transactions that fits one request, and at least
// one transaction.
func takeRequestChunk(transactions []protocol.SignedTransaction) (chunk [][]byte) {
	const maxPrefixSize = 3
	size := 0
	for _, transaction := range transactions[:min(len(transactions), protocol.MaxBundleTransactions)] {
		if size += maxPrefixSize + len(transaction); size > protocol.MaxBundleSize && len(chunk) > 0 {
			break
		}
		chunk = append(chunk, transaction)
	}
	return chunk
}

// confirmRejections offers the rejected transactions to a quorum, so that one validator cannot
// censor them. It clears the result of each one that is then accepted.
func (l *Ledger) confirmRejections(ctx context.Context, transactions [][]byte, results []error) error {
	var rejected [][]byte
	var resultIndexes []int
	for index, result := range results {
		if result != nil {
			rejected, resultIndexes = append(rejected, transactions[index]), append(resultIndexes, index)
		}
	}
	if len(rejected) == 0 {
		return nil
	}
	return queryQuorum(ctx, l, newSubmitRequest(rejected), func(confirmations []error) bool {
		for index, confirmation := range confirmations {
			if confirmation == nil && results[resultIndexes[index]] != nil {
				results[resultIndexes[index]] = nil
				l.rotateEndpoint()
			}
		}
		return false
	})
}

func newSubmitRequest(transactions [][]byte) request[[]error] {
	return func(ctx context.Context, endpoint *Endpoint) ([]error, error) {
		return endpoint.Submit(ctx, transactions)
	}
}

// Submit sends one request to this validator alone, and returns its unconfirmed rejections: one
// entry per transaction, nil if it was accepted.
func (e *Endpoint) Submit(ctx context.Context, transactions [][]byte) (rejections []error, err error) {
	answer, err := e.Service.SubmitTransactions(ctx, connect.NewRequest(&proofrelayv1.SubmitTransactionsRequest{Transactions: transactions}))
	if err != nil {
		return nil, err
	}
	results := answer.Msg.GetResults()
	if len(results) != len(transactions) {
		return nil, fmt.Errorf("response has %d results, expected %d", len(results), len(transactions))
	}
	rejections = make([]error, len(results))
	for index, result := range results {
		rejections[index] = convertRejection(result.GetRejection())
	}
	return rejections, nil
}

// convertRejection returns message as a *protocol.Rejection that is safe to print, or nil.
func convertRejection(message *proofrelayv1.Rejection) error {
	if message == nil {
		return nil
	}
	return &protocol.Rejection{
		Code:   protocol.Code(removeUnprintable(message.GetCode())),
		Field:  removeUnprintable(message.GetField()),
		Value:  message.GetValue(),
		Reason: removeUnprintable(message.GetReason()),
	}
}

func removeUnprintable(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return -1
	}, text)
}
