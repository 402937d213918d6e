package querycmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/paymentcmd"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

type signingSetReport struct {
	Ledger         string        `json:"ledger"`
	Height         uint64        `json:"height"`
	ValidatorsHash protocol.Hash `json:"validators_hash"`
}

type signersReport []signingSetReport

func newSignersReport(signers []client.SigningSet) (result signersReport) {
	for _, set := range signers {
		result = append(result, signingSetReport{Ledger: set.LedgerID, Height: set.Height, ValidatorsHash: set.Hash})
	}
	return result
}

func (r signersReport) WriteText(output io.Writer) {
	for _, set := range r {
		fmt.Fprintf(output, "signed by\tvalidators hash %s at %s height %d\n", set.ValidatorsHash, set.Ledger, set.Height)
	}
}

// signedReport is the content of a verified proof file.
type signedReport interface {
	console.Report
	listSigners() signersReport
}

func (r verificationReport) listSigners() signersReport        { return r.Signers }
func (r balanceVerificationReport) listSigners() signersReport { return r.Signers }

type verificationReport struct {
	*tracking.TransactionReport
	Signers signersReport `json:"signed_by"`
	status  *client.Status
}

func (r verificationReport) WriteText(output io.Writer) {
	r.TransactionReport.WriteText(output)
	r.Signers.WriteText(output)
}

type balanceVerificationReport struct {
	*balanceListReport
	Time    time.Time     `json:"time"`
	Signers signersReport `json:"signed_by"`
}

func (r balanceVerificationReport) WriteText(output io.Writer) {
	r.balanceListReport.WriteText(output)
	fmt.Fprintf(output, "time\t%s\n", r.Time.Format(time.RFC3339))
	r.Signers.WriteText(output)
}

func saveProof(
	ctx context.Context, app *console.Application, ledger *client.Ledger, reference client.Reference, winner *client.Status, path string,
) (err error) {
	var proof *client.Proof
	if loser := txstatus.DecodePayment(reference); loser != nil && !winner.PaymentID.IsZero() && winner.PaymentID != loser.PaymentID {
		// A claim has used the payment ID of reference, and names that of winner.
		proof, err = ledger.GetPaymentProof(ctx, loser.Sender(), winner.PaymentID)
	} else {
		proof, err = ledger.GetProof(ctx, reference)
	}
	if err != nil {
		return fmt.Errorf("get proof: %w", err)
	}
	return writeProofFile(app, path, proof.Encode())
}

func writeProofFile(app *console.Application, path string, encoded []byte) error {
	if err := durablefile.Create(path, encoded, 0o644); err != nil {
		return err
	}
	app.PrintProgress("Wrote the proof to %s", path)
	return nil
}

// NewVerifyCommand returns the command "proofrelay verify".
func NewVerifyCommand(app *console.Application) *cobra.Command {
	var identifier string
	var isOffline bool
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a proof from status --proof or balance --proof against the current validator sets",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return verifyProofFile(command.Context(), app, arguments[0], identifier, isOffline)
		},
	}
	paymentcmd.AddIDFlag(command, &identifier, "refuse the proof unless it proves this payment `ID`")
	command.Flags().BoolVar(&isOffline, "offline", false,
		"open no connection, and take the network file's validator sets for the current ones; keys that have retired since could then forge a proof")
	return command
}

func readProofFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, client.MaxProofFileSize+1))
}

func verifyProofFile(ctx context.Context, app *console.Application, path, identifier string, isOffline bool) error {
	network, err := app.LoadNetwork()
	if err != nil {
		return err
	}
	encoded, err := readProofFile(path)
	if err != nil {
		return err
	}
	verifyProof := verifyTransferProof
	if client.IsBalanceProof(encoded) {
		verifyProof = verifyBalanceProof
	}
	result, err := verifyProof(encoded, network)
	if err == nil && !isOffline {
		if err := confirmValidatorSets(ctx, network, result.listSigners()); err != nil {
			return fmt.Errorf("confirm that the validators that signed %s have not retired: %w; --offline skips that", path, err)
		}
		result, err = verifyProof(encoded, network)
	}
	if err != nil {
		return console.NewExitError(console.ExitInvalidProof, fmt.Errorf("%s proves nothing on the network of %s: %w", path, app.NetworkPath, err))
	}
	var provenID protocol.PaymentID
	if transfer, ok := result.(*verificationReport); ok {
		provenID = transfer.status.PaymentID
		if normalized := paytext.NormalizeID(identifier); normalized != identifier && provenID == protocol.DerivePaymentID(normalized) {
			app.PrintProgress("The proof has the ID %q, which is how payout and the custody service spell %q.", normalized, identifier)
			identifier = normalized
		}
		transfer.Identifier, err = identifier, tracking.CheckOutcome(transfer.status)
		if paytext.NewUse(paytext.Slot{}, transfer.status, nil).Kind == paytext.UseClaim {
			err = console.NewExitError(console.ExitUndetermined, errors.New("the transaction only reserves its payment ID, and proves no payment"))
		}
	}
	if mismatch := paymentcmd.MatchIdentifier(identifier, provenID); mismatch != nil {
		return console.NewExitError(console.ExitInvalidProof, mismatch)
	}
	if isOffline {
		app.PrintProgress("The proof is valid, unless the sets that signed it have retired since the network file was written.")
	}
	return errors.Join(err, app.PrintReport(result))
}

// confirmValidatorSets gives network a current checkpoint of each ledger among signers. The other ledger may be down.
func confirmValidatorSets(ctx context.Context, network *client.Network, signers signersReport) error {
	sdk, err := client.New(network)
	if err != nil {
		return err
	}
	defer sdk.Close()
	ledgers := slices.Clone(network.Ledgers)
	for index, config := range ledgers {
		if !slices.ContainsFunc(signers, func(set signingSetReport) bool { return set.Ledger == config.ID }) {
			continue
		}
		ledger, err := sdk.GetLedger(config.ID)
		if err != nil {
			return err
		}
		tip, err := ledger.GetTip(ctx)
		if err != nil {
			return err
		}
		if config.Checkpoint == nil || config.Checkpoint.Height < tip.Height() {
			ledgers[index].Checkpoint = new(chain.Unwrap(ledger).Tracker.NewCheckpoint(tip))
		}
	}
	network.Ledgers = ledgers
	return nil
}

func verifyBalanceProof(encoded []byte, network *client.Network) (signedReport, error) {
	verified, err := client.VerifyBalanceProof(network, encoded)
	if err != nil {
		return nil, err
	}
	selection := denomSelection{ledgerID: verified.LedgerID, units: client.SelectNativeUnits(verified.Denoms)}
	return balanceVerificationReport{
		balanceListReport: selection.buildListReport(verified.Height, verified.Addresses, verified.Balances),
		Time:              verified.Time.UTC(),
		Signers:           slices.Compact(newSignersReport(verified.Signers)),
	}, nil
}

func verifyTransferProof(encoded []byte, network *client.Network) (signedReport, error) {
	proof, err := client.DecodeProof(encoded)
	if err != nil {
		return nil, err
	}
	verified, err := proof.Verify(network)
	if err != nil {
		return nil, err
	}
	sdk, err := client.New(network)
	if err != nil {
		return nil, err
	}
	ledger, err := sdk.GetLedger(verified.LedgerID)
	if err != nil {
		return nil, err
	}
	result := &verificationReport{TransactionReport: tracking.NewTransactionReport(ledger, verified.Status), status: verified.Status}
	if !verified.Status.State.IsFinal() && verified.Status.Decline == nil {
		result.Detail = "the proof says nothing about later blocks"
	}
	result.Signers = newSignersReport(verified.Signers)
	return result, nil
}
