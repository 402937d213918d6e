package withdrawals

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/big"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/protocol"
)

// paytext.StateCancelled is true of one paying ledger. Commands and SDKs make no claim, so they can still pay the ID from the other,
// and a DELETE does not say which ledger its withdrawal had. A withdrawal is therefore cancelled only once each paying ledger has that
// state, except one on which the hot wallet cannot pay a fee, and so can neither cancel nor pay.

// cancelSearch is the input of confirmCancellations for one withdrawal.
type cancelSearch struct {
	row *Withdrawal
	// mayBeSigned means that this service may have signed the payment of row, so that its ledger must be closed even without funds.
	mayBeSigned bool
	// refusedTokens has those in which the signer has refused a cancellation.
	refusedTokens []token
}

// confirmCancellations replaces each of findings that has a cancellation by the result for all paying ledgers.
func (s *Service) confirmCancellations(ctx context.Context, findings []finding, getSearch func(index int) cancelSearch) {
	var indexes []int
	var rows []*Withdrawal
	for index, result := range findings {
		if result.use != nil && result.use.isEmpty() {
			indexes, rows = append(indexes, index), append(rows, getSearch(index).row)
		}
	}
	if len(rows) == 0 {
		return
	}
	feeCounts, results := make(map[token]*big.Int), make(map[string][]finding)
	for _, ledgerID := range s.policy.ledgerIDs {
		// The lookups follow, so they show a payment that has emptied the account.
		if err := s.countFees(ctx, ledgerID, feeCounts); err != nil {
			for _, index := range indexes {
				findings[index] = finding{state: paytext.StateUnknown, err: newUnavailableError(err)}
			}
			return
		}
	}
	for ledgerID := range s.payers {
		results[ledgerID] = s.finder.findUses(ctx, ledgerID, rows)
	}
	for position, index := range indexes {
		search := getSearch(index)
		ledgerIDs := [2]string{search.row.Ledger, s.payers[search.row.Ledger].ledger.Counterparty().ID()}
		var mustClose [2]bool
		mustClose[0] = search.mayBeSigned
		for fee := range feeCounts {
			if !slices.Contains(search.refusedTokens, fee) {
				mustClose[slices.Index(ledgerIDs[:], fee.ledger)] = true
			}
		}
		findings[index] = selectCancelFinding(ledgerIDs, [2]finding{results[ledgerIDs[0]][position], results[ledgerIDs[1]][position]}, mustClose)
	}
}

// selectCancelFinding combines the findings for both ledgers, of which the row's own comes first.
func selectCancelFinding(ledgerIDs [2]string, findings [2]finding, mustClose [2]bool) finding {
	for _, result := range findings {
		if result.state == paytext.StateUnknown || (result.use != nil && !result.use.isEmpty()) {
			return result
		}
	}
	for index, result := range findings {
		if mustClose[index] && result.state != paytext.StateCancelled {
			result.cancelLedgerID = ledgerIDs[index]
			return result
		}
	}
	for _, result := range findings {
		if result.state == paytext.StateCancelled {
			return result
		}
	}
	findings[0].cancelLedgerID = ledgerIDs[0]
	return findings[0]
}

// countFees sets, for each token of one ledger in which the hot wallet can pay a fee, how many it can pay.
func (s *Service) countFees(ctx context.Context, ledgerID string, counts map[token]*big.Int) error {
	ledger := s.payers[ledgerID].ledger
	balances, err := ledger.GetBalances(ctx, s.hotAddress)
	if err != nil {
		return err
	}
	for _, coin := range balances.Coins {
		switch fee, err := ledger.GetPaymentFee(ctx, coin.Denom); {
		case err != nil && (protocol.GetRejectionCode(err) == "" || errors.Is(err, client.ErrUnavailable)):
			return err
		case err == nil && coin.Amount.Cmp(fee) >= 0:
			counts[token{ledgerID, coin.Denom}] = new(big.Int).Div(convertAmount(coin.Amount), convertAmount(cmp.Or(fee, protocol.NewAmount(1))))
		}
	}
	return nil
}

// rankCancelTokens returns the tokens of the paying ledgers in which to cancel an ID without content, the best first. It names only the
// key's home ledger if that pays, since it needs a fee there in any case. Otherwise they are ordered by their number of fees, so a stranger's dust is last.
func (s *Service) rankCancelTokens(ctx context.Context) []token {
	if homeID, _ := s.finder.resolvers[s.policy.ledgerIDs[0]].FindHome(ctx); slices.Contains(s.policy.ledgerIDs, homeID) {
		return []token{{ledger: homeID}}
	}
	counts := make(map[token]*big.Int)
	for _, ledgerID := range s.policy.ledgerIDs {
		_ = s.countFees(ctx, ledgerID, counts) // A cancellation that has to wait selects its ledger again.
	}
	ranked := slices.SortedFunc(maps.Keys(counts), func(left, right token) int {
		return cmp.Or(counts[right].Cmp(counts[left]), cmp.Compare(left.ledger, right.ledger))
	})
	if len(ranked) == 0 {
		return []token{{ledger: s.policy.ledgerIDs[0]}}
	}
	return ranked
}

// selectCancelLedger returns the ledger of the first of ranked that is not in refusedTokens, or else that of the first.
func selectCancelLedger(ranked, refusedTokens []token) string {
	return ranked[max(slices.IndexFunc(ranked, func(fee token) bool { return !slices.Contains(refusedTokens, fee) }), 0)].ledger
}

// findUnstored is that of the finder, with the result of confirmCancellations.
func (s *Service) findUnstored(ctx context.Context, rows []*Withdrawal) []finding {
	findings := s.finder.findUnstored(ctx, rows)
	s.confirmCancellations(ctx, findings, func(index int) cancelSearch { return cancelSearch{row: rows[index]} })
	return findings
}
