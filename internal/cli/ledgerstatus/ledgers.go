package ledgerstatus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

// Report is the verified state of one ledger at its tip.
type Report struct {
	Ledger string    `json:"ledger"`
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	// Stall is empty unless the next block is overdue.
	Stall           string                 `json:"stall,omitempty"`
	ProtocolVersion protocol.Version       `json:"protocol_version"`
	UpgradeDue      bool                   `json:"upgrade_due"`
	LightClient     LightClientReport      `json:"light_client"`
	Supplies        []protocol.DenomSupply `json:"supplies"`
	ScheduledUpgrade
}

type ledgersReport struct {
	Ledgers []Report `json:"ledgers"`
}

func (r ledgersReport) WriteText(output io.Writer) {
	for _, ledger := range r.Ledgers {
		fmt.Fprintf(output, "%s: height %d at %s; its light client of %s is %s at height %d; protocol version %d\n",
			ledger.Ledger, ledger.Height, ledger.Time.Format(time.RFC3339),
			ledger.LightClient.Counterparty, ledger.LightClient.FormatState(), ledger.LightClient.LatestHeight, ledger.ProtocolVersion)
		if ledger.Stall != "" {
			fmt.Fprintln(output, "  "+ledger.Stall)
		}
		ledger.WriteSchedule(output, "  ")
		if ledger.UpgradeDue {
			fmt.Fprintf(output, "  The upgrade to protocol version %d is due: %s\n",
				protocol.LatestVersion, FormatUpgradeStep(ledger.Ledger))
		}
		fmt.Fprintln(output, "  DENOM\tSUPPLY\tESCROWED\tHELD FEES")
		for _, supply := range ledger.Supplies {
			fmt.Fprintf(output, "  %s\t%s\t%s\t%s\n", supply.Denom, supply.Total, supply.Escrowed, supply.HeldFees)
		}
	}
}

// ShowLedgers prints the reports that QueryLedgers could get, and returns its errors.
func ShowLedgers(ctx context.Context, app *console.Application, ledgerID string) error {
	ledgers, err := QueryLedgers(ctx, app, ledgerID)
	if len(ledgers) == 0 {
		return err
	}
	return errors.Join(err, app.PrintReport(ledgersReport{ledgers}))
}

// QueryLedgers describes the ledger ledgerID, or both if it is empty. It returns what it could get,
// with an error for each ledger that is unavailable or whose light client is frozen.
func QueryLedgers(ctx context.Context, app *console.Application, ledgerID string) (results []Report, failures error) {
	ledgers, err := app.SelectLedgers(ledgerID)
	if err != nil {
		return nil, err
	}
	for _, ledger := range ledgers {
		header, summary, err := ledger.GetSummary(ctx)
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		version, err := QueryVersionState(ctx, ledger, summary)
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		failures = errors.Join(failures, CheckNotFrozen(ledger, summary))
		results = append(results, Report{
			Ledger: ledger.ID(), Height: header.Height(), Time: header.CommitTime().UTC(),
			Stall:            statusreport.QueryStall(ctx, chain.Unwrap(ledger), header),
			ProtocolVersion:  version.Active,
			ScheduledUpgrade: version.Scheduled,
			UpgradeDue:       version.isUpgradeDue,
			LightClient:      NewLightClientReport(ledger, summary), Supplies: summary.Supplies,
		})
	}
	if len(results) == 2 {
		for index := range results {
			results[index].LightClient.setLag(results[1-index].Height)
		}
	}
	return results, failures
}
