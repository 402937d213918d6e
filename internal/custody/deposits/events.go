package deposits

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/sdk/accounting"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	depositsPerLookup    = 1024
	maxConcurrentLookups = 6
)

// Types of the events that a scan appends.
const (
	EventDeposit = "deposit"
	EventSweep   = "sweep"
	// EventIncome reports the fees that an address has earned as a relayer's or a validator's, and the supply of a new denom.
	EventIncome = "income"
)

// Payment is the data of each of those events. An EventIncome has no Sender.
type Payment struct {
	Ledger string    `json:"ledger"`
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	// Address is the receiver.
	Address    string `json:"address"`
	CustomerID string `json:"customer_id,omitempty"`
	Sender     string `json:"sender,omitempty"`
	protocol.Coin
	Memo string `json:"memo,omitempty"`
	// Fee is set for a sweep.
	Fee           protocol.Amount `json:"fee,omitzero"`
	TransactionID protocol.Hash   `json:"transaction_id,omitzero"`
}

// FormatSweepTopic returns the topic of the deposits to customers' addresses on a ledger.
func FormatSweepTopic(ledgerID string) string { return "sweep/" + ledgerID }

// blockDeposit is a deposit to any address, with the height of its block.
type blockDeposit struct {
	*client.Deposit
	height   uint64
	isIncome bool
}

// buildEvents returns the events of pages in order. It looks the receivers up on several connections.
func (s *Scanner) buildEvents(ctx context.Context, identity database.Identity, pages []accounting.CreditPage) ([]events.Event, error) {
	var all []blockDeposit
	for _, page := range pages {
		for index := range page.Deposits {
			all = append(all, blockDeposit{&page.Deposits[index], page.Height, false})
		}
		for _, income := range page.Income {
			all = append(all, blockDeposit{&client.Deposit{
				ID: fmt.Sprintf("income/%s:%d:%s", protocol.FormatAddress(s.ledger.ID(), income.Receiver), page.Height, income.Denom), Time: page.Time,
				Receiver: income.Receiver, Denom: income.Denom, Amount: income.Amount,
			}, page.Height, true})
		}
	}
	chunks := slices.Collect(slices.Chunk(all, depositsPerLookup))
	reported := make([][]events.Event, len(chunks))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for index, chunk := range chunks {
		group.Go(func() (err error) {
			reported[index], err = s.selectEvents(ctx, identity, chunk)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(reported...), err
}

func (s *Scanner) selectEvents(ctx context.Context, identity database.Identity, chunk []blockDeposit) (reported []events.Event, _ error) {
	receivers := make([]protocol.Address, len(chunk))
	for index, deposit := range chunk {
		receivers[index] = deposit.Receiver
	}
	batch := database.Batch{Identity: identity}
	records := queryAddresses(&batch, s.ledger.ID(), receivers)
	if err := s.service.DB.Read(ctx, &batch); err != nil {
		return nil, err
	}
	for _, deposit := range chunk {
		switch record, isRegistered := records[deposit.Receiver]; {
		case s.isSweep(deposit.Deposit):
			data := s.convertDeposit(deposit)
			data.Fee, data.Memo = deposit.SendFee, ""
			reported = append(reported, events.Event{ID: "sweep/" + deposit.ID, Type: EventSweep, Height: deposit.height, Data: data})
		case isRegistered && deposit.height >= record.startHeight && !record.imported.Contains(deposit.height):
			data := s.convertDeposit(deposit)
			event := events.Event{ID: deposit.ID, Type: EventDeposit, Height: deposit.height, Data: data}
			if deposit.isIncome {
				event.Type = EventIncome
			}
			if data.CustomerID = record.customerID; data.CustomerID != "" {
				event.Topic = FormatSweepTopic(s.ledger.ID())
			}
			reported = append(reported, event)
		}
	}
	return reported, nil
}

func (s *Scanner) isSweep(deposit *client.Deposit) bool {
	isToCold := deposit.Sender == s.service.HotAddress && IsColdMemo(deposit.Memo, deposit.Receiver)
	return deposit.Kind == protocol.OperationSend && (isToCold || s.service.Seed.isSweep(deposit))
}

func (s *Scanner) convertDeposit(deposit blockDeposit) *Payment {
	payment := &Payment{
		Ledger: s.ledger.ID(), Height: deposit.height, Time: deposit.Time.UTC(),
		Address: protocol.FormatAddress(s.ledger.ID(), deposit.Receiver),
		Coin:    protocol.Coin{Denom: deposit.Denom, Amount: deposit.Amount}, Memo: deposit.Memo, TransactionID: deposit.TransactionID,
	}
	if !deposit.isIncome {
		payment.Sender = protocol.FormatAddress(deposit.SourceLedgerID, deposit.Sender)
	}
	return payment
}
