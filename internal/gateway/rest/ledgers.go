package rest

import (
	"net/http"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

type heightRange struct {
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
}

type ledgersBody struct {
	NetworkID protocol.Hash `json:"network_id"`
	Ledgers   []ledgerBody  `json:"ledgers"`
}

type ledgerBody struct {
	LedgerID      string                 `json:"ledger_id"`
	Current       bool                   `json:"current"`
	Height        uint64                 `json:"height"`
	IndexedRanges []heightRange          `json:"indexed_ranges"`
	FeeMultiple   uint64                 `json:"fee_multiple"`
	Denoms        []protocol.DenomStatus `json:"denoms,omitempty"`
}

func (a *API) listLedgers(request *http.Request) (ledgersBody, error) {
	body := ledgersBody{NetworkID: a.Ledgers[0].Source.Identity().NetworkID}
	for _, ledger := range a.Ledgers {
		described := ledgerBody{
			LedgerID:      ledger.ID(),
			Current:       ledger.Follower.CheckCurrent() == nil,
			Height:        ledger.Follower.GetTip().Height,
			IndexedRanges: []heightRange{},
		}
		// One ledger's outage must not hide the other, so its denoms are only omitted.
		if described.Current {
			if denoms, height, err := ledger.DescribeLatestDenoms(request.Context()); err == nil {
				described.Denoms = denoms
				described.Height = height
			}
		}
		described.FeeMultiple = ledger.EstimateFeeClass().Multiple()
		for _, heights := range ledger.Index.GetRanges() {
			described.IndexedRanges = append(
				described.IndexedRanges,
				heightRange{FirstHeight: heights.First, LastHeight: heights.Last},
			)
		}
		body.Ledgers = append(body.Ledgers, described)
	}
	for index := range body.Ledgers {
		body.Ledgers[index].Denoms = protocol.ApplyHomeUnits(body.Ledgers[index].Denoms, body.Ledgers[1-index].Denoms)
	}
	return body, nil
}

type blockBody struct {
	Height          uint64                 `json:"height"`
	Hash            protocol.Hash          `json:"hash"`
	Time            time.Time              `json:"time"`
	ProtocolVersion protocol.Version       `json:"protocol_version,omitempty"`
	Proposer        string                 `json:"proposer"`
	ClientHeight    uint64                 `json:"light_client_height"`
	ClientFrozen    bool                   `json:"light_client_frozen"`
	Supplies        []protocol.DenomSupply `json:"supplies"`
	Header          []byte                 `json:"header"`
}

func (a *API) getBlock(request *http.Request) (*blockBody, error) {
	ledger, err := a.Ledgers.GetLedger(request.PathValue("ledger"))
	if err != nil {
		return nil, err
	}
	query := newQueryReader(request)
	height := query.parseNumber("height", request.PathValue("height"))
	if err := query.finishReading(); err != nil {
		return nil, err
	}
	if err := ledger.WaitForIndex(request.Context(), height); err != nil {
		return nil, err
	}
	if err := ledger.CheckCopied(eventlog.HeightRange{First: height, Last: height}); err != nil {
		return nil, err
	}
	version, _ := ledger.GetBlockVersion(request.Context(), height) // It is 0 while no validator answers.
	if err := admission.BeginRead(request.Context()); err != nil {
		return nil, err
	}
	header, summaries, err := ledger.Index.ReadEvents(height, protocol.EventBlockSummary)
	if err != nil {
		return nil, err
	}
	body := &blockBody{
		Height: height, Hash: header.Hash(), Time: header.CommitTime().UTC(),
		ProtocolVersion: header.Trailer.Version(), Header: header.Encode(),
	}
	if body.ProtocolVersion != protocol.Version1 {
		body.ProtocolVersion = version
	}
	for _, event := range summaries {
		summary := event.(*protocol.BlockSummary)
		body.Proposer = protocol.FormatAddress(ledger.ID(), summary.Proposer)
		body.ClientHeight = summary.ClientHeight
		body.ClientFrozen = summary.ClientFrozen
		body.Supplies = summary.Supplies
	}
	return body, nil
}
