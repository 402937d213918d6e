package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const (
	walletInterval = 100 * time.Millisecond
	statePrefix    = "TRANSACTION_STATE_"
	// inclusionLead is how long before a slot a transaction must be pooled to be due in that slot's block.
	inclusionLead = time.Second
)

var (
	unprovenStates = []string{"", "unknown", "pending", "rejected"}
	finalStates    = []string{"rejected", "not_included", wire.StateExecuted, wire.StateAcknowledged, wire.StateRefunded}
)

// transactionUpdate is a WatchTransactionResponse.
type transactionUpdate struct {
	State      string
	Proof      []byte
	Rejection  struct{ Code, Field string }
	Statements []struct {
		heightRange
		Signature validatorSignature
	}
}

func (u transactionUpdate) getState() string {
	return strings.ToLower(strings.TrimPrefix(u.State, statePrefix))
}

// startWallet submits one transfer through WatchTransaction or the wallet socket, and repeats that at any gateway
// until its state is final.
func (l *ledger) startWallet(wallets *taskGroup) {
	d := l.drawTransfer()
	switch rand.IntN(5) {
	case 0:
		d.TimeoutHeight = l.drawShortTimeout()
	case 1:
		l.shortenValidity(&d)
	default:
		d.IsAlwaysValid = d.Denom == l.NativeDenom
	}
	id, encoded := l.signDraft(d)
	l.withLock(func() { l.watchedStates[id] = "" })
	wallets.Go(func() {
		request := cluster.Request{"ledgerId": l.ID, "transaction": encoded}
		for !l.watchTransaction(wallets.ctx, pickElement(l.gateways), id, request) {
			if !sleepFor(wallets.ctx, rand.N(time.Second)) {
				return
			}
		}
		l.withLock(func() { delete(l.watchedStates, id) })
	})
}

// watchTransaction makes one call, and leaves the latest proven state in request for the next.
func (l *ledger) watchTransaction(ctx context.Context, gateway *cluster.Endpoint, id wire.Hash, request cluster.Request) (isFinal bool) {
	handleUpdate := func(message []byte) error {
		var update transactionUpdate
		if err := json.Unmarshal(message, &update); err != nil || update.State == "" {
			return err
		}
		isFinal = slices.Contains(finalStates, update.getState())
		if len(update.Proof) > 0 {
			request["knownState"] = update.State
		}
		l.withLock(func() {
			l.watchedStates[id] = update.getState()
			if update.getState() == "rejected" {
				results := []record.SubmitResult{{Rejection: update.Rejection}}
				l.Submissions = append(l.Submissions, record.Submission{
					Endpoint: gateway.Index, IDs: []wire.Hash{id}, Results: results, End: time.Now(),
				})
			}
		})
		return l.verifyUpdate(gateway, id, update, true)
	}
	if rand.IntN(2) == 0 {
		l.checkAnswer(gateway, gateway.WatchOverSocket(ctx, request, handleUpdate))
	} else {
		l.checkAnswer(gateway, gateway.CallStream(ctx, "GatewayService/WatchTransaction", request, handleUpdate))
	}
	return isFinal
}

func (l *ledger) queryTransferProof(ctx context.Context, gateway *cluster.Endpoint, id wire.Hash) error {
	var response struct {
		Status   transactionUpdate
		Coverage []struct {
			LedgerID string
			Ranges   []heightRange
		}
	}
	request := l.buildLookupRequest(id)
	request["ledgerId"] = l.ID
	if err := gateway.CallMethod(ctx, "GatewayService/GetTransferProof", request, &response); err != nil {
		return err
	}
	for _, coverage := range response.Coverage {
		if coverage.LedgerID == l.ID && response.Status.getState() == "unknown" {
			l.addAbsences(gateway, id, coverage.Ranges)
		}
	}
	return l.verifyUpdate(gateway, id, response.Status, false)
}

// verifyUpdate verifies and records the evidence for the state that a gateway claims.
func (l *ledger) verifyUpdate(gateway *cluster.Endpoint, id wire.Hash, update transactionUpdate, isPushed bool) error {
	state := update.getState()
	if slices.Contains(unprovenStates, state) {
		return nil
	}
	if state == "not_included" {
		return l.verifyNotIncluded(gateway, id, update)
	}
	proof, err := wire.VerifyTransferProof(update.Proof, l.newHeaderVerifier(gateway), l.counterparty.newHeaderVerifier(gateway))
	if err != nil {
		return fmt.Errorf("the proof that %v is %s: %w", id, state, err)
	}
	if proof.ID != id || proof.State != state {
		return fmt.Errorf("the proof that %v is %s shows that %v is %s", id, state, proof.ID, proof.State)
	}
	answer := record.ProofAnswer{TransferProof: proof, Endpoint: gateway.Index, ByteCount: len(update.Proof), IsPushed: isPushed}
	l.withLock(func() { l.Proofs = append(l.Proofs, answer) })
	return nil
}

func (l *ledger) verifyNotIncluded(gateway *cluster.Endpoint, id wire.Hash, update transactionUpdate) error {
	signers := map[string]bool{}
	for _, statement := range update.Statements {
		if err := l.verifyNonInclusion(gateway, id, statement.heightRange, statement.Signature); err != nil {
			return err
		}
		signers[statement.Signature.PublicKey] = true
	}
	if 3*len(signers) <= len(l.Validators) {
		return fmt.Errorf("%v is not_included with statements of %d of %d validators", id, len(signers), len(l.Validators))
	}
	return nil
}

// waitForGatewayClients waits until every wallet has a final state, and the first gateway, which no fault
// kills, has nothing left to resubmit.
func (l *ledger) waitForGatewayClients(ctx context.Context) error {
	isExecuted := map[wire.Hash]bool{}
	searchedBlockCount := 0
	return l.waitUntil(ctx, func() error {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for id, state := range l.watchedStates {
			return fmt.Errorf("%d wallets have no final state, such as that of %v in state %q", len(l.watchedStates), id, state)
		}
		for ; searchedBlockCount < len(l.Blocks); searchedBlockCount++ {
			for _, inclusion := range l.Blocks[searchedBlockCount].Inclusions {
				isExecuted[inclusion.ID] = true
			}
		}
		if ids := l.listDueTransactions(l.gateways[0], isExecuted); len(ids) > 0 {
			return fmt.Errorf("no block executed %d valid transactions that a gateway accepted, such as %v", len(ids), ids[0])
		}
		return nil
	})
}

// listDueTransactions returns the valid, unexecuted transactions that gateway accepted since it started, and in
// time for their last valid block. The caller holds l.mutex.
func (l *ledger) listDueTransactions(gateway *cluster.Endpoint, isExecuted map[wire.Hash]bool) (ids []wire.Hash) {
	var startTime time.Time
	for _, restart := range l.Restarts {
		if restart.Endpoint == gateway.Index {
			startTime = restart.Time
		}
	}
	for _, submission := range l.Submissions {
		if submission.Endpoint != gateway.Index || !submission.Start.After(startTime) {
			continue
		}
		for index, id := range submission.IDs {
			isAccepted := index < len(submission.Results) && submission.Results[index].Rejection.Code == ""
			transaction := l.Transactions[id]
			if isAccepted && transaction.IsAlwaysValid && !isExecuted[id] && !l.isTooLateForBlock(submission.End, transaction.ValidUntilHeight) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// isTooLateForBlock reports whether the block at height is recorded, and its slot began less than inclusionLead after
// acceptTime. That slot is the first after the header's time, which is that of the previous decision. The caller holds l.mutex.
func (l *ledger) isTooLateForBlock(acceptTime time.Time, height uint64) bool {
	if height > uint64(len(l.Blocks)) {
		return false
	}
	slotOffset := l.Blocks[height-1].Time.Sub(l.GenesisTime).Truncate(l.BlockInterval) + l.BlockInterval
	return l.GenesisTime.Add(slotOffset).Sub(acceptTime) < inclusionLead
}
