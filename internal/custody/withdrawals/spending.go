package withdrawals

import (
	"context"
	"encoding/json"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/protocol"
)

// daySlotMargin covers blocks that are finalized in a later slot than that of their proposal.
const daySlotMargin = 4

// dailySpending is what the hot wallet has paid in the blocks of Day up to Height. Any replica's value is correct, however old.
type dailySpending struct {
	Day    time.Time       `json:"day"`
	Height uint64          `json:"height"`
	Totals amounts[string] `json:"totals"`
}

// advanceSpending reads the blocks up to tipHeight, and stores spending so that a later call continues there.
func (s *Service) advanceSpending(ctx context.Context, ledger *client.Ledger, spending *dailySpending, tipHeight uint64, tipTime time.Time) error {
	if day := tipTime.UTC().Truncate(24 * time.Hour); day.After(spending.Day) {
		blockCount := ledger.Schedule().CountBlocks(tipTime.Sub(day)) + daySlotMargin
		height, err := findEarlierHeight(day, tipHeight-min(tipHeight, blockCount), func(height uint64) (time.Time, error) {
			header, err := ledger.GetHeader(ctx, height)
			if err != nil {
				return time.Time{}, err
			}
			return header.CommitTime(), nil
		})
		if err != nil {
			return err
		}
		*spending = dailySpending{Day: day, Height: height, Totals: make(amounts[string])}
	}
	storeTime := time.Now()
	for block, err := range ledger.ReadEvents(ctx, spending.Height+1, tipHeight, protocol.EventBatchSent, protocol.EventSendsExecuted) {
		if err != nil {
			return err
		}
		if spending.Height = block.Height(); !block.Header.CommitTime().Before(spending.Day) {
			if err := s.addPayments(ledger, block, spending.Totals); err != nil {
				return err
			}
		}
		if spending.Height == tipHeight || time.Since(storeTime) > baselineInterval {
			encoded, err := json.Marshal(spending)
			if err != nil {
				return err
			}
			const query = `INSERT INTO daily_spending VALUES ($1, $2) ON CONFLICT (ledger) DO UPDATE SET checkpoint = excluded.checkpoint`
			if err := s.DB.Exec(ctx, query, ledger.ID(), string(encoded)); err != nil {
				return err
			}
			storeTime = time.Now()
		}
	}
	return nil
}

// findEarlierHeight returns 0, or a height up to estimate whose block precedes day. An estimate from the block interval is too
// high if the validators' clocks were set back, because the blocks' times then advance more slowly than their slots.
func findEarlierHeight(day time.Time, estimate uint64, getCommitTime func(height uint64) (time.Time, error)) (uint64, error) {
	for step := uint64(daySlotMargin); estimate > 0; step *= 2 {
		if commitTime, err := getCommitTime(estimate); err != nil || commitTime.Before(day) {
			return estimate, err
		}
		estimate -= min(estimate, step)
	}
	return 0, nil
}

// addPayments adds what block pays from the hot wallet to totals, whichever program signed it.
func (s *Service) addPayments(ledger *client.Ledger, block *client.Block, totals amounts[string]) error {
	addPayment := func(sender protocol.Address, receiverLedger *client.Ledger, payment *protocol.Payment) {
		if sender != s.hotAddress {
			return
		}
		// A send to the hot wallet itself, such as a claim or a term, moves nothing.
		isOwnMove := receiverLedger == ledger && (payment.Receiver == sender || deposits.IsColdMemo(payment.Memo, payment.Receiver))
		if !isOwnMove && !s.isCold[account{receiverLedger.ID(), payment.Receiver}] {
			totals.addAmount(payment.Denom, convertAmount(payment.Amount))
		}
	}
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.SendsExecuted:
			for index := range event.Sends {
				addPayment(event.Sends[index].Sender, ledger, &event.Sends[index].Payment)
			}
		case *protocol.BatchSent:
			err := event.Batch.ScanPackets(event.Packets, func(_ int, packet protocol.Packet, _ []byte) {
				addPayment(packet.Sender, ledger.Counterparty(), &packet.Payment)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// account is an address of one ledger.
type account struct {
	ledger  string
	address protocol.Address
}

func parseAccounts(texts []string) (map[account]bool, error) {
	accounts := make(map[account]bool)
	for _, text := range texts {
		ledgerID, address, err := protocol.ParseAnyAddress("cold_address", text)
		if err != nil {
			return nil, err
		}
		accounts[account{ledgerID, address}] = true
	}
	return accounts, nil
}
