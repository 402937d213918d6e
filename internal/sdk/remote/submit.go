package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// Submit passes transactions, in order, to one validator's pool. rejections has one entry per
// transaction: nil if a validator accepted it, and otherwise the *protocol.Rejection of a quorum.
// One that only asks for a later attempt, during an overload, a disagreement or a protocol upgrade, also matches
// ErrUnavailable. Submit waits up to 10 s per request for a ledger that refuses all of it as overloaded.
//
// No result of Submit is final. An accepted transaction can be lost with its validator, and one that
// was rejected, or whose request failed, can still be executed until its valid_until_height. Submit
// the same bytes again at any time, but sign a replacement only after StateNotIncluded.
func (g *Group) Submit(
	ctx context.Context, transactions ...protocol.SignedTransaction,
) (rejections []error, err error) {
	// Each slot takes the next endpoint, so one that accepts and drops transactions cannot get every resubmission.
	slot := g.schedule.GetSlot(time.Now())
	if previousSlot := g.lastSubmitSlot.Swap(slot); previousSlot != 0 && previousSlot != slot {
		g.RotateEndpoint()
	}
	for len(transactions) > 0 {
		chunk := takeRequestChunk(transactions)
		transactions = transactions[len(chunk):]
		results, err := QueryAny(ctx, g, DefaultTiming, NewSubmitRequest(chunk))
		if err == nil {
			err = g.confirmRejections(ctx, chunk, results)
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
// censor them. It replaces each of their results by that of the quorum.
func (g *Group) confirmRejections(ctx context.Context, transactions [][]byte, results []error) error {
	var rejected [][]byte
	var resultIndexes []int
	for index, result := range results {
		if result != nil {
			rejected = append(rejected, transactions[index])
			resultIndexes = append(resultIndexes, index)
		}
	}
	if len(rejected) == 0 {
		return nil
	}
	type confirmation struct {
		party      trust.Party
		rejections []error
	}
	send := func(ctx context.Context, endpoint *Endpoint) (confirmation, error) {
		rejections, err := endpoint.Submit(ctx, rejected)
		return confirmation{party: endpoint.Party, rejections: rejections}, err
	}
	tallies := slices.Repeat([]trust.RejectionTally{{Roster: g.Roster}}, len(rejected))
	err := QueryQuorum(ctx, g, AwaitTwoThirds, send, func(answer confirmation) QuorumAction {
		action := AwaitTwoThirds
		for index, resultIndex := range resultIndexes {
			if rejection, isRejected := errors.AsType[*protocol.Rejection](answer.rejections[index]); isRejected {
				tallies[index].AddRejection(answer.party, rejection)
			} else {
				results[resultIndex] = nil
			}
			if results[resultIndex] != nil && !tallies[index].HasText {
				action = AwaitAll
			}
		}
		return action
	})
	for index, resultIndex := range resultIndexes {
		if results[resultIndex] != nil {
			disagreement := &protocol.Rejection{Code: protocol.CodeOverloaded, Reason: "no quorum of endpoints agrees on a rejection; submit it again"}
			results[resultIndex] = sdkerr.MarkRetryable(cmp.Or(tallies[index].Confirmed, disagreement))
		}
	}
	return err
}

// NewSubmitRequest returns a request that calls Endpoint.Submit with transactions.
func NewSubmitRequest(transactions [][]byte) Request[[]error] {
	return func(ctx context.Context, endpoint *Endpoint) ([]error, error) {
		return endpoint.Submit(ctx, transactions)
	}
}

// Submit sends transactions to this endpoint alone, and returns its unconfirmed rejections: one
// entry per transaction, nil if it was accepted. It sends one request, unless a proxy refuses that size.
func (e *Endpoint) Submit(ctx context.Context, transactions [][]byte) (rejections []error, err error) {
	getSize := func(index int) int { return len(transactions[index]) }
	err = SendInParts(e, len(transactions), getSize, func(start, end int) error {
		results, err := e.submitPart(ctx, transactions[start:end])
		rejections = append(rejections, results...)
		return err
	})
	if err != nil {
		return nil, err
	}
	return rejections, nil
}

func (e *Endpoint) submitPart(ctx context.Context, transactions [][]byte) (rejections []error, err error) {
	answer, err := submitMethod.CallAt(ctx, e, &proofrelayv1.SubmitTransactionsRequest{Transactions: transactions})
	if err != nil {
		return nil, err
	}
	results := answer.GetResults()
	if len(results) != len(transactions) {
		return nil, fmt.Errorf("response has %d results, expected %d", len(results), len(transactions))
	}
	rejections = make([]error, len(results))
	for index, result := range results {
		rejections[index] = ConvertRejection(result.GetRejection())
	}
	return rejections, nil
}

// ConvertRejection returns message as a *protocol.Rejection that is safe to print, or nil.
func ConvertRejection(message *proofrelayv1.Rejection) error {
	if message == nil {
		return nil
	}
	return sdkerr.MarkRetryable(&protocol.Rejection{
		Code:   protocol.Code(removeUnprintable(message.GetCode())),
		Field:  removeUnprintable(message.GetField()),
		Value:  message.GetValue(),
		Reason: removeUnprintable(message.GetReason()),
	})
}

func removeUnprintable(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return -1
	}, text)
}
