package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"

	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// requestQueueLength bounds how many requests share one database transaction.
const requestQueueLength = 4096

type withdrawalRequest struct {
	// ID is the caller's idempotency key. It is also the transfer's memo.
	ID       string          `json:"id"`
	Receiver string          `json:"receiver"`
	Denom    string          `json:"denom"`
	Amount   protocol.Amount `json:"amount"`
	// DecodeError says why the input's id or amount is invalid. That field is then zero, which is never paid.
	DecodeError string `json:"decode_error,omitempty"`
}

func (r withdrawalRequest) convertToPayout() payout.Withdrawal {
	return payout.Withdrawal{ID: r.ID, Receiver: r.Receiver, Coin: protocol.Coin{Denom: r.Denom, Amount: r.Amount}, Memo: r.ID}
}

func (r withdrawalRequest) describePayment() string {
	return fmt.Sprintf("%s %q to %q", r.Amount, r.Denom, r.Receiver)
}

// acceptRequests stores the requests in input until it or ctx ends, or one is malformed or reuses an ID. After each
// write it sends to arrivals, unless that would block.
func acceptRequests(ctx context.Context, db store.Store, input io.Reader, arrivals chan<- struct{}) error {
	queue := make(chan withdrawalRequest, requestQueueLength)
	var decodeErr error
	go func() {
		defer close(queue)
		decodeErr = decodeRequests(input, queue)
	}()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case first, ok := <-queue:
			if !ok {
				return decodeErr
			}
			requests := []withdrawalRequest{first}
			for range len(queue) {
				requests = append(requests, <-queue)
			}
			var conflict error
			err := db.Update(func(tx store.Transaction) error {
				err := storeNewRequests(tx, requests)
				if errors.Is(err, payout.ErrReusedID) {
					conflict = err
					return nil // The requests before it are committed.
				}
				return err
			})
			if err := cmp.Or(err, conflict); err != nil {
				return err
			}
			select {
			case arrivals <- struct{}{}:
			default:
			}
		}
	}
}

func decodeRequests(input io.Reader, queue chan<- withdrawalRequest) error {
	decoder := json.NewDecoder(input)
	decoder.DisallowUnknownFields()
	for number := 1; ; number++ {
		var fields struct {
			ID, Amount      json.RawMessage
			Receiver, Denom string
		}
		if err := decoder.Decode(&fields); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("withdrawal request %d: %w", number, err)
		}
		request := withdrawalRequest{Receiver: fields.Receiver, Denom: fields.Denom}
		if json.Unmarshal(fields.Amount, &request.Amount) != nil {
			request.Amount = protocol.Amount{}
			request.DecodeError = fmt.Sprintf("amount `%.100s`: expected a string with a whole number of base units", fields.Amount)
		}
		if json.Unmarshal(fields.ID, &request.ID) != nil || request.ID == "" {
			request.DecodeError = fmt.Sprintf("id `%.100s`: expected a non-empty string", fields.ID)
		}
		queue <- request
	}
}

// buildKey returns the ID or, if that is empty or too long for a memo, a digest that fits a database's index and equals no valid ID.
func (r withdrawalRequest) buildKey() string {
	if r.ID == "" {
		return fmt.Sprintf("%*s...%s", protocol.MaxMemoSize, "", protocol.HashBytes([]byte(r.DecodeError+r.describePayment())))
	}
	if len(r.ID) <= protocol.MaxMemoSize {
		return r.ID
	}
	return fmt.Sprintf("%.*s...%s", protocol.MaxMemoSize, r.ID, protocol.HashBytes([]byte(r.ID)))
}

func storeNewRequests(tx store.Transaction, requests []withdrawalRequest) error {
	keys := make([]string, len(requests))
	for index, request := range requests {
		keys[index] = request.buildKey()
	}
	stored, openErr := openWithdrawals.GetAll(tx, keys)
	closed, closedErr := closedWithdrawals.GetAll(tx, keys)
	maps.Copy(stored, closed)
	err := cmp.Or(openErr, closedErr)
	for index := 0; index < len(requests) && err == nil; index++ {
		request, key := requests[index], keys[index]
		switch known := stored[key]; {
		case known == nil && key == request.ID:
			stored[key] = &withdrawal{withdrawalRequest: request}
			err = openWithdrawals.Put(tx, key, stored[key])
		case known == nil:
			outcome := "invalid " + cmp.Or(request.DecodeError, fmt.Sprintf("id: %d bytes exceed the limit of %d", len(request.ID), protocol.MaxMemoSize))
			slog.Warn("withdrawal needs attention", "id", key, "cause", outcome)
			stored[key] = &withdrawal{withdrawalRequest: request, Outcome: outcome}
			err = closedWithdrawals.Put(tx, key, stored[key])
		case !known.convertToPayout().HasSamePayment(request.convertToPayout()):
			err = fmt.Errorf("%w: id %q asks for %s, but is stored as %s",
				payout.ErrReusedID, request.ID, request.describePayment(), known.describePayment())
		}
	}
	return err
}
