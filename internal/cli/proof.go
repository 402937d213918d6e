package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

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

type verificationReport struct {
	*transactionReport
	Signers []signingSetReport `json:"signed_by"`
	status  *client.Status
}

func (r verificationReport) writeText(output io.Writer) {
	r.transactionReport.writeText(output)
	for _, set := range r.Signers {
		fmt.Fprintf(output, "signed by\tvalidators hash %s at %s height %d\n", set.ValidatorsHash, set.Ledger, set.Height)
	}
}

func (a *application) saveProof(
	ctx context.Context, ledger *client.Ledger, reference client.Reference, path string,
) error {
	proof, err := ledger.GetProof(ctx, reference)
	if err != nil {
		return fmt.Errorf("get proof: %w", err)
	}
	if err := durablefile.Create(path, proof.Encode(), 0o644); err != nil {
		return err
	}
	a.printProgress("Wrote the proof to %s", path)
	return nil
}

func (a *application) newVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a proof from status --proof against the network file; this needs no network",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, arguments []string) error { return a.verifyProofFile(arguments[0]) },
	}
}

func (a *application) verifyProofFile(path string) error {
	network, err := a.loadNetwork()
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	encoded, err := io.ReadAll(io.LimitReader(file, client.MaxProofFileSize+1))
	if err != nil {
		return err
	}
	result, err := verifyProof(encoded, network)
	if err != nil {
		return &exitError{exitInvalidProof, fmt.Errorf("%s proves nothing on the network of %s: %w", path, a.networkPath, err)}
	}
	a.printProgress("The proof is valid, unless keys of the validator sets that signed it have leaked.")
	return errors.Join(checkOutcome(result.status), a.printReport(result))
}

func verifyProof(encoded []byte, network *client.Network) (*verificationReport, error) {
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
	if !verified.Status.State.IsFinal() {
		result.Detail = "the proof says nothing about later blocks"
	}
	for _, set := range verified.Signers {
		result.Signers = append(result.Signers,
			signingSetReport{Ledger: set.LedgerID, Height: set.Height, ValidatorsHash: set.Hash})
	}
	return result, nil
}
