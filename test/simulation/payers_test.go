package simulation_test

import (
	"context"
	"crypto"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// payerTimeout limits a payer from its start or the last fault's recovery, whichever is later.
const payerTimeout = 90 * time.Second

// payer is a running payerProcess. It is also its crypto.Signer, so the record has every transaction that could execute.
type payer struct {
	payerProcess
	crypto.Signer
	cluster     *cluster
	sourceIndex int
	source      *client.Ledger
}

func (p *payer) Sign(random io.Reader, signedBytes []byte, options crypto.SignerOpts) ([]byte, error) {
	transaction := mustSucceed(protocol.DecodeUnsignedTransaction(signedBytes))
	p.cluster.recorder.addSignedPayment(p.name, sha256.Sum256(signedBytes), &transaction)
	return p.Signer.Sign(random, signedBytes, options)
}

// runAccount returns once all payers of planned have finished or been killed.
func (c *cluster) runAccount(planned *account) {
	var group sync.WaitGroup
	for _, call := range planned.calls {
		group.Go(func() {
			c.runPayer(planned.sourceIndex, call.payerProcess, func(ctx context.Context, p *payer) error { return p.makeCall(ctx, call) })
		})
	}
	for _, runs := range planned.payouts {
		group.Go(func() {
			// A killed process keeps its file locked, so each run works on a copy.
			storeDirectories := []string{c.createDisk()}
			for _, run := range runs {
				directory := c.createDisk()
				panicOnError(os.CopyFS(directory, os.DirFS(storeDirectories[run.storeIndex])))
				storeDirectories = append(storeDirectories, directory)
				c.runPayer(planned.sourceIndex, run.payerProcess, func(ctx context.Context, p *payer) error {
					return p.runPayout(ctx, run, filepath.Join(directory, "payout.db"))
				})
			}
		})
	}
	group.Wait()
}

// runPayer runs work in a new process on a new host, and returns once that has ended.
func (c *cluster) runPayer(sourceIndex int, planned payerProcess, work func(context.Context, *payer) error) {
	c.sleepUntil(planned.startOffset)
	process := c.network.AddHost(planned.name, customerSite).NewProcess()
	ended := make(chan struct{})
	go process.Run(func() {
		defer close(ended)
		ctx, cancel := context.WithDeadline(context.Background(), c.recorder.genesisTime.Add(c.plan.getPayerDeadline(planned.startOffset)))
		defer cancel()
		sdk := c.openClient(planned.usesGateways, client.WithTransportWrapper(c.wrapPayerTransport))
		defer sdk.Close()
		p := &payer{planned, c.plan.deriveKey(accountName).Signer(), c, sourceIndex, sdk.Ledgers()[sourceIndex]}
		if err := work(ctx, p); err != nil && !p.isMissingHistory(err) {
			c.recorder.reportViolation(ruleProgress, "%s, which began at %.3f, failed: %v", p.name, p.startOffset.Seconds(), err)
		}
	})
	if planned.killOffset == 0 {
		<-ended
		return
	}
	c.sleepUntil(planned.killOffset)
	process.Kill()
}

func (p *plan) getPayerDeadline(startOffset time.Duration) time.Duration {
	return max(startOffset, p.faults[len(p.faults)-1].recoveryOffset, p.getPaymentActivationOffset()) + payerTimeout
}

// isMissingHistory reports whether err says that old blocks are missing, and the payer may indeed have reached no archive.
// That never excuses the last run of a payout.
func (p *payer) isMissingHistory(err error) bool {
	drawn := p.cluster.plan
	isMissing := errors.Is(err, client.ErrPaymentUnproven) || client.IsHistoryMissing(err)
	lacksArchive := drawn.prunesEverywhere() && !p.usesGateways
	hasFault := p.startOffset < loadEnd && drawn.hasFault(p.startOffset, p.cluster.recorder.getOffset(), nil)
	return isMissing && (lacksArchive || drawn.pruningCount > 0 && hasFault)
}

func (p *payer) formatReceiver(paid row) string {
	ledger := p.source.Counterparty()
	if paid.isSend {
		ledger = p.source
	}
	return protocol.FormatAddress(ledger.ID(), p.cluster.plan.deriveKey(paid.id).Address())
}

// makeCall repeats the call while the ledger does not accept payment IDs, or a lookup is unavailable.
func (p *payer) makeCall(ctx context.Context, call payerCall) error {
	for {
		err := p.callOnce(ctx, call)
		if !errors.Is(err, client.ErrUnavailable) || p.isMissingHistory(err) || poll.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}

func (p *payer) callOnce(ctx context.Context, call payerCall) (err error) {
	var status *client.Status
	switch call.kind {
	case callFind:
		startOffset := p.cluster.recorder.getOffset()
		if status, err = p.source.FindPayment(ctx, p.cluster.plan.deriveKey(accountName).Address(), call.row.id); err == nil {
			p.checkFreshness(status, startOffset)
		}
	case callCancel:
		status, err = p.source.CancelPayment(ctx, p, client.CancelRequest{ID: call.row.id, FeeDenom: getNativeDenom(p.source)})
	default:
		return p.payRow(ctx, call)
	}
	if status != nil {
		p.recordStatus(call.row, status, false)
	}
	if err == nil && call.kind == callCancel && status.Included.Height == 0 {
		return fmt.Errorf("CancelPayment returned state %s without an error", status.State)
	}
	return err
}

func (p *payer) payRow(ctx context.Context, call payerCall) error {
	request := client.TransferRequest{Timeout: p.timeout, PaymentRequest: client.PaymentRequest{
		ID: call.row.id, Receiver: p.formatReceiver(call.row), Denom: getNativeDenom(p.source),
		Amount: protocol.NewAmount(call.row.amount), Validity: p.validity,
	}}
	if call.kind == callSpeedUp {
		request.Fee = protocol.NewAmount(3 * devnet.DefaultMinimumFee)
	}
	status, err := p.source.Pay(ctx, p, request, client.WaitOptions{Until: client.StateCredited})
	p.recordStatus(call.row, status, err == nil)
	switch {
	case errors.Is(err, client.ErrPaymentConflict):
		p.recordClaim(claim{row: call.row, outcome: outcomeConflict, transactionID: status.ID})
		return nil
	case err == nil && !status.State.HasReached(client.StateCredited):
		return fmt.Errorf("Pay returned state %s without an error", status.State)
	default:
		return err
	}
}

// runPayout returns nil once each row is final or in conflict. Pay refuses a whole list for one conflict, so rounds follow it.
func (p *payer) runPayout(ctx context.Context, run payoutRun, storePath string) error {
	file, err := store.OpenFile(storePath)
	if err != nil {
		return err
	}
	defer file.Close()
	opened, err := payout.Open(payout.Options{Ledger: p.source, Signer: p, Store: file, Window: client.WindowOptions{Validity: p.validity, Timeout: p.timeout}})
	if err != nil {
		return err
	}
	rows := slices.Clone(run.rows)
	if !run.usesRounds {
		entries, err := opened.Pay(ctx, p.listWithdrawals(rows), func(entries []*payout.Entry, _ error) {
			_, _ = p.recordEntries(rows, entries) // The result has the same failures.
		})
		switch {
		case err == nil:
			if rows, err = p.recordEntries(rows, entries); err == nil && len(rows) > 0 {
				err = fmt.Errorf("Pay left %d rows open, the first %s", len(rows), rows[0].id)
			}
			return err
		case !errors.Is(err, payout.ErrReusedID) && !errors.Is(err, payout.ErrUpgradeRequired):
			return err
		}
		if rejection, isRejection := errors.AsType[*protocol.Rejection](err); isRejection {
			p.recordClaim(claim{row: rows[slices.IndexFunc(rows, func(listed row) bool { return listed.id == rejection.Value })], outcome: outcomeConflict})
		}
	}
	for len(rows) > 0 {
		entries, roundErr := opened.RunRound(ctx, p.listWithdrawals(rows))
		if roundErr != nil && (!errors.Is(roundErr, client.ErrUnavailable) || poll.Sleep(ctx, retryInterval) != nil) {
			return fmt.Errorf("%d rows are open, the first %s: %w", len(rows), rows[0].id, roundErr)
		}
		if rows, err = p.recordEntries(rows, entries); err != nil {
			return err
		}
	}
	return nil
}

func (p *payer) listWithdrawals(rows []row) (withdrawals []payout.Withdrawal) {
	for _, listed := range rows {
		coin := protocol.Coin{Denom: getNativeDenom(p.source), Amount: protocol.NewAmount(listed.amount)}
		withdrawals = append(withdrawals, payout.Withdrawal{ID: listed.id, Receiver: p.formatReceiver(listed), Coin: coin})
	}
	return withdrawals
}

// recordEntries records what entries say about rows. It returns the rows that are still open, and the unexplained failures.
func (p *payer) recordEntries(rows []row, entries []*payout.Entry) (open []row, err error) {
	for index, entry := range entries {
		switch {
		case errors.Is(entry.Failure, payout.ErrReusedID):
			p.recordClaim(claim{row: rows[index], outcome: outcomeConflict})
		case entry.Failure != nil && !p.isMissingHistory(entry.Failure):
			err = errors.Join(err, fmt.Errorf("%s: %w", entry.ID, entry.Failure))
		case entry.Failure == nil && !entry.State.IsFinal():
			open = append(open, rows[index])
		}
		if entry.State.IsFinal() || entry.State == payout.StateSaved {
			p.recordClaim(claim{row: rows[index], outcome: outcome(entry.State), transactionID: entry.TransactionID, isAboutRow: entry.Failure == nil})
		}
	}
	return open, err
}
