package walletsocket

import (
	"sort"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
)

// A page ends with the header that reaches setChangesPageBytes, which bounds what a socket queues per request.
const setChangesPageBytes = 32 << 10

func (s *socket) listSetChanges(query *proofrelayv1.ListSetChanges) (*proofrelayv1.WalletResponse, error) {
	ledger, err := s.Ledgers.GetLedger(query.GetLedgerId())
	if err != nil {
		return nil, err
	}
	if err := ledger.Follower.CheckCurrent(); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	changes := ledger.Follower.GetTip().SetChanges
	changes = changes[sort.Search(len(changes), func(index int) bool { return changes[index].Height() > query.GetAfterHeight() }):]
	changes = changes[:min(len(changes), apilimits.MaxValidatorSetChangesPerPage)]
	page := new(proofrelayv1.ListValidatorSetChangesResponse)
	for index, byteCount := 0, 0; index < len(changes) && byteCount < setChangesPageBytes; index++ {
		page.Headers = append(page.Headers, changes[index].Encoded)
		byteCount += len(changes[index].Encoded)
	}
	return &proofrelayv1.WalletResponse{Response: &proofrelayv1.WalletResponse_SetChanges{SetChanges: page}}, nil
}
