package governancecmd

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/ledgerstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// setChangeReport describes the counterparty's light client once it has passed a set change.
type setChangeReport struct {
	LightClient ledgerstatus.LightClientReport `json:"light_client"`
}

func (r setChangeReport) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%s has passed the change: its light client of %s is at height %d and trusts validators hash %s\n",
		r.LightClient.Host, r.LightClient.Counterparty, r.LightClient.LatestHeight, r.LightClient.ValidatorsHash)
}

func newValidatorsCommand(app *console.Application) *cobra.Command {
	var additions, removals []string
	propose := newProposeCommand(app, "validators", "Add, remove or reweight validators", protocol.ActionUpdateValidators,
		func(_ context.Context, _ *client.Ledger, host governanceState, draft *proposal) (err error) {
			draft.Validators, err = editValidatorSet(host.Validators, additions, removals)
			return err
		})
	propose.Flags().StringSliceVar(&additions, "add", nil,
		"`PUBLIC_KEY[:POWER]` to add, or to give a new power; POWER defaults to 1")
	propose.Flags().StringSliceVar(&removals, "remove", nil, "`PUBLIC_KEY` to remove")
	propose.MarkFlagsOneRequired("add", "remove")
	return propose
}

func editValidatorSet(current protocol.ValidatorSet, additions, removals []string) (protocol.ValidatorSet, error) {
	var edited []protocol.Validator
	replaced := map[protocol.PublicKey]bool{}
	for _, text := range additions {
		validator, err := parseValidator(text)
		if err != nil {
			return nil, err
		}
		edited = append(edited, validator)
		replaced[validator.PublicKey] = true
	}
	for _, text := range removals {
		publicKey, err := protocol.ParsePublicKey("remove", text)
		if err != nil {
			return nil, err
		}
		if current.GetPower(publicKey) == 0 || replaced[publicKey] {
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "remove", text,
				"is not a current validator, or is named twice")
		}
		replaced[publicKey] = true
	}
	for _, validator := range current {
		if !replaced[validator.PublicKey] {
			edited = append(edited, validator)
		}
	}
	next, err := protocol.NewValidatorSet(edited)
	if err == nil && slices.Equal(next, current) {
		err = protocol.Rejectf(protocol.CodeInvalidField, "add", strings.Join(additions, ","),
			"leaves the validator set unchanged")
	}
	return next, err
}

// parseValidator parses PUBLIC_KEY or PUBLIC_KEY:POWER.
func parseValidator(text string) (validator protocol.Validator, err error) {
	keyText, powerText, hasPower := strings.Cut(text, ":")
	if !hasPower {
		powerText = "1"
	}
	if validator.Power, err = strconv.ParseUint(powerText, 10, 64); err != nil {
		return validator, protocol.Rejectf(protocol.CodeInvalidField, "power", powerText, "expected a positive integer")
	}
	validator.PublicKey, err = protocol.ParsePublicKey("add", keyText)
	return validator, err
}

// waitForSetChange returns once the new set has signed a block, and the counterparty's light client has passed the
// change. The header at announcedHeight, or an earlier one, announces it.
func waitForSetChange(ctx context.Context, app *console.Application, ledger *client.Ledger, announcedHeight uint64) error {
	app.PrintProgress("Waiting for the new validators to sign a block. Keep the retired ones running until then.")
	if _, err := ledger.WaitForBlock(ctx, announcedHeight); err != nil {
		return err
	}
	return waitForLightClient(ctx, app, ledger.Counterparty(), announcedHeight)
}

// checkClientState fails unless the light client in summary holds a block of ledger, and trusts the set that follows it.
func checkClientState(ctx context.Context, ledger *client.Ledger, summary *protocol.BlockSummary) error {
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	if summary.ClientHeight > tip.Height() {
		return fmt.Errorf("its light client is at height %d, but %s is at height %d", summary.ClientHeight, ledger.ID(), tip.Height())
	}
	header, err := ledger.GetHeader(ctx, summary.ClientHeight)
	if err == nil && header.NextValidatorsHash() != summary.ClientValidatorsHash {
		return fmt.Errorf("its light client trusts validators hash %s after height %d, expected %s",
			summary.ClientValidatorsHash, summary.ClientHeight, header.NextValidatorsHash())
	}
	return err
}

func waitForLightClient(ctx context.Context, app *console.Application, host *client.Ledger, announcedHeight uint64) error {
	app.PrintProgress("Waiting for a relayer to prove the change to %s. Keep the retired keys secret until then.", host.ID())
	tip, err := host.WaitForBlock(ctx, 0)
	if err != nil {
		return err
	}
	for block, err := range host.FollowEvents(ctx, tip.Height(), protocol.EventBlockSummary) {
		if err != nil {
			return err
		}
		for _, event := range block.Events {
			summary, isSummary := event.(*protocol.BlockSummary)
			if !isSummary {
				continue
			}
			if err := ledgerstatus.CheckNotFrozen(host, summary); err != nil {
				return err
			}
			// The trusted hash alone shows nothing: the same set may also precede a retired one.
			if summary.ClientHeight < announcedHeight {
				continue
			}
			if err := checkClientState(ctx, host.Counterparty(), summary); err != nil {
				app.PrintProgress("Still waiting for %s: %v", host.ID(), err)
				continue
			}
			return app.PrintReport(setChangeReport{ledgerstatus.NewLightClientReport(host, summary)})
		}
	}
	return ctx.Err()
}
