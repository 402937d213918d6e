package multisigcmd

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
	"github.com/proofrelay/proofrelay/protocol"
)

// minimumFeeTable carries a ledger's current minimum fees, by denom, to the offline steps of a k-of-n transaction. The
// network file has only those of the genesis. It implements pflag.Value.
type minimumFeeTable map[string]protocol.Amount

func addMinimumFeesFlag(command *cobra.Command, table *minimumFeeTable) {
	command.Flags().Var(table, "minimum-fees",
		"the ledger's current minimum fees as `DENOM=AMOUNT,...`, which multisig sequence prints (default: the network file's)")
}

func queryMinimumFees(ctx context.Context, ledger *client.Ledger) (minimumFeeTable, error) {
	denoms, err := denomtable.QueryDenoms(ctx, ledger)
	table := make(minimumFeeTable)
	for _, denom := range denoms {
		table[denom.Name] = denom.MinimumFee
	}
	return table, err
}

func (t *minimumFeeTable) Type() string { return "fees" }

func (t *minimumFeeTable) String() string {
	var pairs []string
	for _, denom := range slices.Sorted(maps.Keys(*t)) {
		pairs = append(pairs, fmt.Sprintf("%s=%s", denom, (*t)[denom]))
	}
	return strings.Join(pairs, ",")
}

func (t *minimumFeeTable) Set(text string) (err error) {
	*t = make(minimumFeeTable)
	for pair := range strings.SplitSeq(text, ",") {
		denom, fee, hasSeparator := strings.Cut(pair, "=")
		if !hasSeparator {
			return fmt.Errorf("entry is %q, expected DENOM=AMOUNT", pair)
		}
		if (*t)[console.NormalizeName(denom)], err = console.ParseAmount("minimum fee", fee); err != nil {
			return err
		}
	}
	return nil
}

// getMinimumFee uses the network file for a denom that t lacks.
func (t *minimumFeeTable) getMinimumFee(ledger *client.Ledger, denom string) (protocol.Amount, error) {
	if fee, isListed := (*t)[denom]; isListed {
		return fee, nil
	}
	return ledger.Config().GetMinimumFee(denom)
}

// checkUnusual refuses an evident mistake in transaction, whose fee is in denom, without a network.
func (t *minimumFeeTable) checkUnusual(ledger *client.Ledger, transaction *protocol.Transaction, denom string) error {
	minimumFee, _ := t.getMinimumFee(ledger, denom) // An unknown denom gives 0, which is the strictest value.
	return client.CheckUnusualOffline(transaction, minimumFee)
}
