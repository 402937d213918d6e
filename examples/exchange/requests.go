package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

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
}

func (r withdrawalRequest) convertToPayout() payout.Withdrawal {
	return payout.Withdrawal{ID: r.ID, Receiver: r.Receiver, Coin: protocol.Coin{Denom: r.Denom, Amount: r.Amount}, Memo: r.ID}
}

func (r withdrawalRequest) describePayment() string {
	return fmt.Sprintf("%s %q to %q", r.Amount, r.Denom, r.Receiver)
}

// acceptRequests stores the requests in input until it or ctx ends, or one is invalid.
func acceptRequests(ctx context.Context, db store.Store, input io.Reader) error {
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
		}
	}
}

func decodeRequests(input io.Reader, queue chan<- withdrawalRequest) error {
	decoder := json.NewDecoder(input)
	decoder.DisallowUnknownFields()
	for number := 1; ; number++ {
		var request withdrawalRequest
		if err := decoder.Decode(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("withdrawal request %d: %w", number, err)
		}
		if request.ID == "" {
			return fmt.Errorf("withdrawal request %d has no id", number)
		}
		queue <- request
	}
}

func storeNewRequests(tx store.Transaction, requests []withdrawalRequest) error {
	for _, request := range requests {
		known, err := openWithdrawals.Get(tx, request.ID)
		if known == nil && err == nil {
			known, err = closedWithdrawals.Get(tx, request.ID)
		}
		if known == nil && err == nil {
			err = openWithdrawals.Put(tx, request.ID, &withdrawal{withdrawalRequest: request})
		}
		if err != nil {
			return err
		}
		if known != nil && known.withdrawalRequest != request {
			return fmt.Errorf("%w: id %q asks for %s, but is stored as %s",
				payout.ErrReusedID, request.ID, request.describePayment(), known.describePayment())
		}
	}
	return nil
}
