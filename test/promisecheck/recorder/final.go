package recorder

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const statusSampleCount = 20

func (r *run) queryFinalState(ctx context.Context) error {
	r.Logger.Info("querying the final state")
	if err := r.forEachLedger(ctx, (*ledger).queryAllEndpoints); err != nil {
		return err
	}
	return r.forEachLedger(ctx, (*ledger).runFinalCommands)
}

// queryAllEndpoints reads every balance and every retained block from every endpoint.
func (l *ledger) queryAllEndpoints(ctx context.Context) error {
	var actions []func(context.Context) error
	for _, endpoint := range l.endpoints {
		actions = append(actions, func(ctx context.Context) error {
			return l.waitUntil(ctx, func() error {
				err := l.queryEndpoint(ctx, endpoint)
				l.checkAnswer(endpoint, err)
				return err
			})
		})
	}
	return runConcurrently(ctx, actions...)
}

func (l *ledger) queryEndpoint(ctx context.Context, endpoint *cluster.Endpoint) error {
	for _, address := range l.addresses {
		if err := l.queryBalances(ctx, endpoint, address); err != nil {
			return err
		}
	}
	for height := l.getHeight(); height > 0; height-- {
		if _, err := l.queryBlock(ctx, endpoint, height); err != nil {
			current, statusErr := l.queryStatus(ctx, endpoint)
			// A gateway retains every block, and must refill a lost index.
			if statusErr == nil && !l.IsGateway(endpoint.Index) && height < current.EarliestHeight && errors.Is(err, cluster.ErrNoAnswer) {
				return nil
			}
			return err
		}
	}
	return nil
}

// waitForFollowers waits until the recorded history reaches every height that an answer named.
func (l *ledger) waitForFollowers(ctx context.Context) error {
	return l.waitForHeight(ctx, l.getHeaderHeight())
}

func (l *ledger) runFinalCommands(parent context.Context) error {
	ctx, cancel := context.WithTimeout(parent, l.run.ProgressTimeout)
	defer cancel()
	lastHeight := l.getHeight() - 1
	err := l.readDeposits(ctx)
	for _, id := range l.sampleFinishedTransactions() {
		err = errors.Join(err, l.readStatus(ctx, id))
	}
	for _, address := range l.statementAddresses {
		err = errors.Join(err, l.readStatement(ctx, address, lastHeight))
	}
	if l.index == 0 { // The audit covers both ledgers.
		_, auditErr := l.run.cluster.RunCommand(ctx, "audit")
		err = errors.Join(err, auditErr)
	}
	if err != nil {
		l.addIncident(record.CommandFailure, err)
	}
	return context.Cause(parent)
}

// sampleFinishedTransactions picks executed transactions, and expired ones whether executed or not.
func (l *ledger) sampleFinishedTransactions() (ids []wire.Hash) {
	l.withLock(func() {
		for range min(statusSampleCount, len(l.expiringIDs)) {
			if inclusions := pickElement(l.Blocks).Inclusions; len(inclusions) > 0 {
				ids = append(ids, pickElement(inclusions).ID)
			}
			if id := pickElement(l.expiringIDs); l.Transactions[id].ValidUntilHeight+1 < uint64(len(l.Blocks)) {
				ids = append(ids, id)
			}
		}
	})
	return ids
}

// drawNetworkFlag makes a command use either the gateways or only the validators.
func (l *ledger) drawNetworkFlag() string { return l.run.cluster.GetNetworkFlag(rand.IntN(2) == 0) }

// readStatus records the state that `status` prints, and requires `verify` to read the same one from its proof.
func (l *ledger) readStatus(ctx context.Context, id wire.Hash) error {
	subject := id.String()
	// Only the signed bytes can prove not_included.
	if encoded := l.expiringEncodings[id]; encoded != nil {
		l.withLock(func() { l.SignedStatusIDs = append(l.SignedStatusIDs, id) })
		subject = filepath.Join(l.run.Directory, l.ID+".tx")
		if err := os.WriteFile(subject, base64.StdEncoding.AppendEncode(nil, encoded), 0o600); err != nil {
			return err
		}
	}
	state, err := l.readState(ctx, "status", subject, l.drawNetworkFlag())
	if err != nil {
		return err
	}
	l.withLock(func() { l.FinalStates[id] = state })
	// Neither state has a proof. The rules check that each is the expected one.
	if state == "not_included" || state == "unknown" {
		return nil
	}
	proofPath := filepath.Join(l.run.Directory, l.ID+".proof")
	if _, err := l.readState(ctx, "status", subject, l.drawNetworkFlag(), "--proof", proofPath); err != nil {
		return err
	}
	provenState, err := l.readState(ctx, "verify", proofPath)
	// The proof of a conflict is that of the payment which used the ID.
	if err == nil && provenState != state && (state != "conflict" || provenState == "") {
		err = fmt.Errorf("verify printed state %s for %v, expected %s", provenState, id, state)
	}
	return errors.Join(err, os.Remove(proofPath))
}

func (l *ledger) readState(ctx context.Context, arguments ...string) (string, error) {
	// The exit code is not 0 for a refunded or expired transaction.
	output, err := l.run.cluster.RunCommand(ctx, append(arguments, "--json")...)
	var result struct{ State string }
	if decodeErr := json.NewDecoder(bytes.NewReader(output)).Decode(&result); decodeErr != nil {
		return "", errors.Join(err, decodeErr)
	}
	return result.State, nil
}

// followDeposits runs the deposit stream and kills it at a random time.
func (l *ledger) followDeposits(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(8*time.Second))
	defer cancel()
	if err := l.readDeposits(ctx, "--follow"); ctx.Err() == nil {
		l.addIncident(record.CommandFailure, errors.Join(errors.New("deposits --follow ended by itself"), err))
	}
}

// readDeposits resumes the deposit stream from the cursor of its last complete line.
func (l *ledger) readDeposits(ctx context.Context, flags ...string) error {
	arguments := append([]string{"deposits", l.DepositAddress.FormatBech32(l.ID), "--json", "--cursor", l.depositCursor}, flags...)
	arguments = append(arguments, l.drawNetworkFlag())
	output, err := l.run.cluster.RunCommand(ctx, arguments...)
	for line := range bytes.Lines(output[:bytes.LastIndexByte(output, '\n')+1]) {
		var entry struct {
			Cursor  string
			Deposit *record.Deposit
		}
		if json.Unmarshal(line, &entry) != nil || entry.Cursor == "" {
			return errors.Join(fmt.Errorf("deposits printed %q, expected a line with a cursor", line), err)
		}
		l.depositCursor = entry.Cursor
		if entry.Deposit != nil {
			l.withLock(func() { l.Deposits = append(l.Deposits, *entry.Deposit) })
		}
	}
	return err
}
