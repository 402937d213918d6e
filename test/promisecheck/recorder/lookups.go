package recorder

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// withRandomTransaction prefers transactions near the end of their validity, where a wrong answer is most likely.
func (l *ledger) withRandomTransaction(query func(context.Context, *cluster.Endpoint, wire.Hash) error) endpointQuery {
	return func(ctx context.Context, endpoint *cluster.Endpoint) error {
		var candidates []wire.Hash
		l.withLock(func() {
			if len(l.expiringIDs) > 0 {
				candidates = []wire.Hash{pickElement(l.signedIDs), pickElement(l.expiringIDs), pickRecentElement(l.expiringIDs, l.run.Rate/5+1)}
			}
		})
		if candidates == nil {
			return nil
		}
		return query(ctx, endpoint, pickElement(candidates))
	}
}

func (l *ledger) buildLookupRequest(id wire.Hash) cluster.Request {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	transaction := l.Transactions[id]
	return cluster.Request{"id": id.String(), "firstValidHeight": transaction.ValidFromHeight, "validUntilHeight": transaction.ValidUntilHeight}
}

func (l *ledger) queryTransaction(ctx context.Context, endpoint *cluster.Endpoint, id wire.Hash) error {
	var response struct {
		heightRange
		Block          *blockEvents
		SearchedRanges []heightRange
		NonInclusion   *validatorSignature
	}
	start := time.Now()
	request := l.buildLookupRequest(id)
	if err := endpoint.CallMethod(ctx, "LedgerService/GetTransaction", request, &response); err != nil {
		return err
	}
	if response.Block == nil {
		l.addAbsences(endpoint, id, append(response.SearchedRanges, response.heightRange))
		if response.NonInclusion == nil {
			l.addTip(endpoint, start, response.LastHeight)
			return nil
		}
		l.addAttestationTip(ctx, endpoint, start, response.LastHeight)
		return l.verifyNonInclusion(endpoint, id, response.heightRange, *response.NonInclusion)
	}
	block, err := l.verifyBlock(endpoint, *response.Block, func(event wire.Event) bool { return len(event.Body) == 0 })
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(block.Inclusions, func(inclusion wire.Inclusion) bool { return inclusion.ID == id }) {
		return fmt.Errorf("GetTransaction returned height %d without the inclusion of %v", block.Height, id)
	}
	l.addLookup(record.Lookup{Endpoint: endpoint.Index, ID: id, IncludedHeight: block.Height})
	return nil
}

// addAttestationTip records the height of an endpoint that attested a range up to lastHeight. That range may end below
// a gap in its history, so the height comes from its status. If it is not ready, lastHeight counts.
func (l *ledger) addAttestationTip(ctx context.Context, endpoint *cluster.Endpoint, start time.Time, lastHeight uint64) {
	if lastHeight < l.getHeight() {
		current, err := l.queryStatus(ctx, endpoint)
		if err != nil {
			return
		}
		if current.Ready {
			lastHeight = max(lastHeight, current.Height)
		}
	}
	l.addTip(endpoint, start, lastHeight)
}

type heightRange struct {
	FirstHeight, LastHeight uint64 `json:",string"`
}

type validatorSignature struct {
	PublicKey string
	Signature []byte
}

func (l *ledger) addLookup(lookup record.Lookup) {
	l.withLock(func() { l.Lookups = append(l.Lookups, lookup) })
}

// addAbsences records the unsigned claim that no block of ranges executed id.
func (l *ledger) addAbsences(endpoint *cluster.Endpoint, id wire.Hash, ranges []heightRange) {
	for _, searched := range slices.Compact(ranges) {
		l.addLookup(record.Lookup{Endpoint: endpoint.Index, ID: id, FirstHeight: searched.FirstHeight, LastHeight: searched.LastHeight})
	}
}

// isSignedFor verifies a statement from endpoint. A validator signs its own, and a gateway forwards any validator's.
func (l *ledger) isSignedFor(endpoint *cluster.Endpoint, statement []byte, signed validatorSignature) bool {
	signerIndex := slices.IndexFunc(l.Validators, func(key ed25519.PublicKey) bool { return hex.EncodeToString(key) == signed.PublicKey })
	isExpectedSigner := signerIndex == endpoint.Index || signerIndex >= 0 && l.IsGateway(endpoint.Index)
	return isExpectedSigner && ed25519.Verify(l.Validators[signerIndex], statement, signed.Signature)
}

// verifyNonInclusion verifies and records a statement.
func (l *ledger) verifyNonInclusion(endpoint *cluster.Endpoint, id wire.Hash, searched heightRange, signed validatorSignature) error {
	if !l.isSignedFor(endpoint, l.EncodeNonInclusion(id, searched.FirstHeight, searched.LastHeight), signed) {
		return fmt.Errorf("the non-inclusion statement of %s for %v in %+v has an invalid signature", signed.PublicKey, id, searched)
	}
	l.addLookup(record.Lookup{
		Endpoint: endpoint.Index, ID: id, FirstHeight: searched.FirstHeight, LastHeight: searched.LastHeight, SignedNonInclusion: true,
	})
	return nil
}
