package simulation_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// A bulk sender's first request exceeds the failing transactions that a pool accepts from one peer per block.
	// The interval puts its second request into another bundle.
	bulkTransferCount      = 3000
	bulkRequestSize        = 2100
	bulkRequestInterval    = 250 * time.Millisecond
	sequencedTransferCount = 5
)

// prepareTransfers signs count transfers, and waits for s.submitOffset.
func (s *session) prepareTransfers(ctx context.Context, count int) (signed []protocol.SignedTransaction, err error) {
	for index := range count {
		if index > 0 && s.kind.hasManyTransfers() {
			signed = append(signed, s.copyTransfer(signed[0]))
			continue
		}
		created, err := s.signTransfer(ctx)
		if err != nil {
			return nil, err
		}
		signed = append(signed, created.signed)
	}
	s.cluster.sleepUntil(s.submitOffset)
	return signed, nil
}

// copyTransfer signs original again for the next receiver, which needs no request.
func (s *session) copyTransfer(original protocol.SignedTransaction) protocol.SignedTransaction {
	created := s.newTransfer()
	transaction := mustSucceed(protocol.DecodeTransaction(original))
	transaction.Operation.(*protocol.Transfer).Receiver = created.receiver
	created.signed = transaction.Sign(s.cluster.plan.deriveKey(s.name))
	s.cluster.recorder.addTransfer(created)
	return created.signed
}

func (s *session) submitTransfers(ctx context.Context, signed []protocol.SignedTransaction) error {
	return retryWhileUnavailable(ctx, func() error {
		rejections, err := s.source.Submit(ctx, signed...)
		return s.recordError("Submit", errors.Join(err, cmp.Or(rejections...)))
	})
}

func (s *session) sendInBulk(ctx context.Context) error {
	funding := &protocol.Send{Payment: protocol.Payment{
		Receiver: s.cluster.plan.deriveKey(s.name).Address(), Denom: getNativeDenom(s.source),
		Amount: protocol.NewAmount(initialBalance), Fee: protocol.NewAmount(devnet.DefaultMinimumFee),
	}}
	if _, err := s.cluster.executeOperation(ctx, s.source, funding); err != nil {
		return err
	}
	signed, err := s.prepareTransfers(ctx, bulkTransferCount)
	for request := range slices.Chunk(signed, bulkRequestSize) {
		err = errors.Join(err, s.submitTransfers(ctx, request))
		time.Sleep(bulkRequestInterval)
	}
	return err
}

func (s *session) sendInSequence(ctx context.Context) error {
	signed, err := s.prepareTransfers(ctx, sequencedTransferCount)
	if err != nil {
		return err
	}
	if err := s.submitTransfers(ctx, signed); err != nil {
		return err
	}
	var packetSequences []uint64
	for _, transaction := range signed {
		status, err := s.source.SubmitAndWait(ctx, transaction, client.WaitOptions{Until: client.StateSaved})
		if err != nil {
			return err
		}
		packetSequences = append(packetSequences, status.Sequence)
	}
	if !slices.IsSorted(packetSequences) {
		return fmt.Errorf("packet sequences are %v, expected ascending order", packetSequences)
	}
	return nil
}

func (s *session) sendOverlappingRequests(ctx context.Context) error {
	endpoints := s.listEndpoints()
	signed, err := s.prepareTransfers(ctx, len(endpoints)+1)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	for index, endpoint := range endpoints {
		group.Go(func() { s.submitToEndpoint(ctx, endpoint, signed[index+1], signed[0]) })
	}
	group.Wait()
	return nil
}

func (s *session) listEndpoints() []*client.Endpoint {
	return slices.Concat(s.source.Endpoints(), s.source.ValidatorEndpoints())
}

// submitToEndpoint makes one attempt, which may fail.
func (s *session) submitToEndpoint(ctx context.Context, endpoint *client.Endpoint, transactions ...[]byte) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := endpoint.Submit(ctx, transactions)
	_ = s.recordError("Submit", err)
}
