package cli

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
	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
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

func (r signersReport) writeText(output io.Writer) {
	for _, set := range r {
		fmt.Fprintf(output, "signed by\tvalidators hash %s at %s height %d\n", set.ValidatorsHash, set.Ledger, set.Height)
	}
}

type verificationReport struct {
	*transactionReport
	Signers signersReport `json:"signed_by"`
	status  *client.Status
}

func (r verificationReport) writeText(output io.Writer) {
	r.transactionReport.writeText(output)
	r.Signers.writeText(output)
}

type balanceVerificationReport struct {
	*balanceListReport
	Time    time.Time     `json:"time"`
	Signers signersReport `json:"signed_by"`
}

func (r balanceVerificationReport) writeText(output io.Writer) {
	r.balanceListReport.writeText(output)
	fmt.Fprintf(output, "time\t%s\n", r.Time.Format(time.RFC3339))
	r.Signers.writeText(output)
}

func (a *application) saveProof(
	ctx context.Context, ledger *client.Ledger, reference client.Reference, path string,
) error {
	proof, err := ledger.GetProof(ctx, reference)
	if err != nil {
		return fmt.Errorf("get proof: %w", err)
	}
	return a.writeProofFile(path, proof.Encode())
}

func (a *application) writeProofFile(path string, encoded []byte) error {
	if err := durablefile.Create(path, encoded, 0o644); err != nil {
		return err
	}
	a.printProgress("Wrote the proof to %s", path)
	return nil
}

func (a *application) newVerifyCommand() *cobra.Command {
	var identifier string
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a proof from status --proof or balance --proof against the network file; this needs no network",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, arguments []string) error { return a.verifyProofFile(arguments[0], identifier) },
	}
	addIDFlag(command, &identifier, "refuse the proof unless it proves this payment `ID`")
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

func (a *application) verifyProofFile(path, identifier string) error {
	network, err := a.loadNetwork()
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
	if err != nil {
		return &exitError{exitInvalidProof, fmt.Errorf("%s proves nothing on the network of %s: %w", path, a.networkPath, err)}
	}
	var provenID protocol.PaymentID
	if transfer, ok := result.(*verificationReport); ok {
		provenID, transfer.Identifier = transfer.status.PaymentID, identifier
		err = checkOutcome(transfer.status)
	}
	if mismatch := matchIdentifier(identifier, provenID); mismatch != nil {
		return &exitError{exitInvalidProof, mismatch}
	}
	a.printProgress("The proof is valid, unless the sets that signed it have retired since the network file was written; network refresh updates that.")
	return errors.Join(err, a.printReport(result))
}

func verifyBalanceProof(encoded []byte, network *client.Network) (report, error) {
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

func verifyTransferProof(encoded []byte, network *client.Network) (report, error) {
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
	result := &verificationReport{transactionReport: newTransactionReport(ledger, verified.Status), status: verified.Status}
	if !verified.Status.State.IsFinal() && verified.Status.Decline == nil {
		result.Detail = "the proof says nothing about later blocks"
	}
	result.Signers = newSignersReport(verified.Signers)
	return result, nil
}
