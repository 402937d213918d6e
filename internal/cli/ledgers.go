package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

// ledgerReport is the verified state of one ledger at its tip.
type ledgerReport struct {
	Ledger string    `json:"ledger"`
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	// Stall is empty unless the next block is overdue.
	Stall           string                 `json:"stall,omitempty"`
	ProtocolVersion protocol.Version       `json:"protocol_version"`
	UpgradeDue      bool                   `json:"upgrade_due"`
	LightClient     lightClientReport      `json:"light_client"`
	Supplies        []protocol.DenomSupply `json:"supplies"`
	scheduledUpgrade
}

type ledgersReport struct {
	Ledgers []ledgerReport `json:"ledgers"`
}

func (r ledgersReport) writeText(output io.Writer) {
	for _, ledger := range r.Ledgers {
		fmt.Fprintf(output, "%s: height %d at %s; its light client of %s is %s at height %d; protocol version %d\n",
			ledger.Ledger, ledger.Height, ledger.Time.Format(time.RFC3339),
			ledger.LightClient.Counterparty, ledger.LightClient.formatState(), ledger.LightClient.LatestHeight, ledger.ProtocolVersion)
		if ledger.Stall != "" {
			fmt.Fprintln(output, "  "+ledger.Stall)
		}
		ledger.writeSchedule(output, "  ")
		if ledger.UpgradeDue {
			fmt.Fprintf(output, "  The upgrade to protocol version %d is due: %s\n",
				protocol.LatestVersion, formatUpgradeStep(ledger.Ledger))
		}
		fmt.Fprintln(output, "  DENOM\tSUPPLY\tESCROWED\tHELD FEES")
		for _, supply := range ledger.Supplies {
			fmt.Fprintf(output, "  %s\t%s\t%s\t%s\n", supply.Denom, supply.Total, supply.Escrowed, supply.HeldFees)
		}
	}
}

func (a *application) showLedgers(ctx context.Context, ledgerID string) error {
	ledgers, err := a.queryLedgers(ctx, ledgerID)
	if len(ledgers) == 0 {
		return err
	}
	return errors.Join(err, a.printReport(ledgersReport{ledgers}))
}

// queryLedgers describes the ledger ledgerID, or both if it is empty. It returns what it could get,
// with an error for each ledger that is unavailable or whose light client is frozen.
func (a *application) queryLedgers(ctx context.Context, ledgerID string) (results []ledgerReport, failures error) {
	ledgers, err := a.selectLedgers(ledgerID)
	if err != nil {
		return nil, err
	}
	for _, ledger := range ledgers {
		header, summary, err := ledger.GetSummary(ctx)
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		version, err := queryVersionState(ctx, ledger, summary)
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		failures = errors.Join(failures, checkNotFrozen(ledger, summary))
		results = append(results, ledgerReport{
			Ledger: ledger.ID(), Height: header.Height(), Time: header.CommitTime().UTC(),
			Stall:            statusreport.QueryStall(ctx, ledger, header),
			ProtocolVersion:  version.active,
			scheduledUpgrade: version.scheduled,
			UpgradeDue:       version.isUpgradeDue,
			LightClient:      newLightClientReport(ledger, summary), Supplies: summary.Supplies,
		})
	}
	if len(results) == 2 {
		for index := range results {
			results[index].LightClient.setLag(results[1-index].Height)
		}
	}
	return results, failures
}

func (a *application) selectLedgers(ledgerID string) ([]*client.Ledger, error) {
	if ledgerID != "" {
		ledger, err := a.openLedger(ledgerID)
		return []*client.Ledger{ledger}, err
	}
	sdk, err := a.openClient()
	if err != nil {
		return nil, err
	}
	ledgers := sdk.Ledgers()
	return ledgers[:], nil
}
