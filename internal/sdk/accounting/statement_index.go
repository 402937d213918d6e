package accounting

import (
	"context"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// provenPageLength is the limit of GetStatement with proofs.
const provenPageLength = 100

// rowPage has the rows of the blocks from a given height up to, but not including, nextHeight.
type rowPage struct {
	rows       []StatementRow
	nextHeight uint64
	// headers has, by height, those that were downloaded with the rows. It may be nil.
	headers map[uint64]*lightclient.Header
}

// queryIndexedRows implements StatementRequest.TrustIndex: one gateway says which rows exist, and proofs say what they are.
func (d *rowDeriver) queryIndexedRows(ctx context.Context, address protocol.Address, firstHeight, lastHeight uint64) (rowPage, error) {
	query := newStatementQuery(d.ledger, address, firstHeight, lastHeight)
	query.Limit = provenPageLength
	query.IncludeProofs = true
	var listing indexListing
	err := remote.RetryQuery(ctx, func() (err error) {
		listing, err = queryIndexListing(ctx, d.ledger, query)
		return err
	})
	if err != nil {
		return rowPage{}, err
	}
	page := rowPage{nextHeight: lastHeight + 1}
	if !listing.isLast {
		page.nextHeight = listing.heights[len(listing.heights)-1] + 1
		// The page may end within that block.
		delete(listing.rowsByHeight, page.nextHeight-1)
	}
	for _, height := range listing.heights {
		if rows := d.proveRows(ctx, listing.gateway, listing.rowsByHeight[height]); rows != nil {
			page.rows = append(page.rows, rows...)
			continue
		}
		blocks, err := d.ledger.DownloadFinalizedBlocks(ctx, height, 1, statementKinds)
		if err == nil {
			page.rows, err = d.appendRows(ctx, page.rows, blocks[0])
		}
		if err != nil {
			return rowPage{}, err
		}
	}
	return page, nil
}

// indexListing is one gateway's unverified page of rows.
type indexListing struct {
	heightPage
	gateway      *remote.Endpoint
	rowsByHeight map[uint64][]*proofrelayv1.StatementRow
}

func queryIndexListing(ctx context.Context, l *chain.Ledger, query *proofrelayv1.GetStatementRequest) (indexListing, error) {
	send := func(ctx context.Context, gateway *remote.Endpoint) (indexListing, error) {
		listing := indexListing{gateway: gateway, rowsByHeight: make(map[uint64][]*proofrelayv1.StatementRow)}
		response, err := remote.GetStatementMethod.CallAt(ctx, gateway, query)
		if err == nil {
			listing.heightPage, err = newHeightPage(query, response)
		}
		for _, row := range response.GetRows() {
			listing.rowsByHeight[row.GetHeight()] = append(listing.rowsByHeight[row.GetHeight()], row)
		}
		return listing, err
	}
	unavailable := &remote.UnavailableError{Group: l.Group}
	for answer := range endpoints.Ask(ctx, l.ListGatewaysInOrder(), remote.DefaultTiming, send) {
		if answer.Err == nil {
			return answer.Value, nil
		}
		unavailable.AddFailure(answer.Endpoint, answer.Err)
	}
	if pruned, _ := unavailable.CountFailures(remote.IsOutOfRange); pruned.OperatorCount == l.Roster.OperatorCount {
		return indexListing{}, errNotIndexed
	}
	return indexListing{}, unavailable.SelectError(ctx)
}

// proveRows derives the claimed rows of one block from their transfer proofs. It returns nil, and so leaves the
// answer to the block, if a row is repeated or has no valid proof. Fee income never has one.
func (d *rowDeriver) proveRows(ctx context.Context, gateway *remote.Endpoint, claims []*proofrelayv1.StatementRow) (rows []StatementRow) {
	for _, claim := range claims {
		isClaimed := func(row StatementRow) bool {
			return row.Height == claim.GetHeight() && row.Kind == claim.GetKind() && row.TransactionID.String() == claim.GetTransactionId()
		}
		proven := d.deriveProvenRows(ctx, gateway, claim)
		index := slices.IndexFunc(proven, isClaimed)
		if index < 0 || slices.ContainsFunc(rows, isClaimed) {
			return nil
		}
		rows = append(rows, proven[index])
	}
	return rows
}

// deriveProvenRows returns every row of this statement that the proof of claim shows.
func (d *rowDeriver) deriveProvenRows(ctx context.Context, gateway *remote.Endpoint, claim *proofrelayv1.StatementRow) (rows []StatementRow) {
	source := d.ledger
	if claim.GetTransactionLedgerId() != source.ID() {
		source = source.Counterparty()
		gateway = gateway.Sibling
	}
	id, err := protocol.ParseHash("transaction_id", claim.GetTransactionId())
	if err != nil {
		return nil
	}
	proven, err := txquery.VerifyTransferProof(ctx, source, gateway, id, claim.GetProof())
	if err != nil {
		return nil
	}
	addChange := func(ledger *chain.Ledger, header *lightclient.Header, change statement.Change) {
		change.TransactionID = id
		for _, part := range change.SplitFee() {
			if ledger == d.ledger && d.scanner.IsListed[part.Address] {
				row := d.convertChange(&part, header.Height(), header.CommitTime())
				row.TransactionLedgerID = source.ID()
				rows = append(rows, row)
			}
		}
	}
	switch proven.Transaction.Kind {
	case protocol.OperationSend:
		sends := []protocol.ExecutedSend{{Sender: proven.Packet.Sender, Payment: proven.Packet.Payment}}
		statement.VisitLocal(&protocol.SendsExecuted{Sends: sends}, func(change *statement.Change) { addChange(source, proven.Header, *change) })
	case protocol.OperationTransfer:
		addChange(source, proven.Header, statement.NewWithdrawal(&proven.Packet, &proven.Transaction))
	}
	switch proven.Outcome {
	case lightclient.OutcomeCredited:
		deposit := statement.NewDeposit(&proven.Packet, source.Route())
		deposit.Origin = statement.PacketOrigin{
			SourceHeight: proven.Batch.SourceHeight, Batch: statement.ComputeBatchDigest(&proven.Batch), PacketIndex: proven.Transaction.PacketIndex,
		}
		addChange(source.Counterparty(), proven.OutcomeHeader, deposit)
	case lightclient.OutcomeRefunded:
		addChange(source, proven.OutcomeHeader, statement.NewRefund(&proven.Packet, id))
	}
	return rows
}
