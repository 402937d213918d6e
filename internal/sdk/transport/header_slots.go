package transport

import (
	"fmt"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
)

// headerSlots holds the headers that a gateway has sent on one connection, which later responses name by index.
type headerSlots [8][]byte

// expandResponse stores the new headers of response, and replaces each index in it by its header.
func (s *headerSlots) expandResponse(response *proofrelayv1.WalletResponse) error {
	for _, slot := range response.GetHeaders() {
		if int(slot.GetIndex()) >= len(s) {
			return fmt.Errorf("header slot is %d, expected below %d", slot.GetIndex(), len(s))
		}
		s[slot.GetIndex()] = slot.GetHeader()
	}
	for _, tip := range response.GetTips().GetTips() {
		s.expandHeader(&tip.Header)
		s.expandHeader(&tip.Parameters)
		s.expandHeader(&tip.NextValidatorsHash)
	}
	if balances := response.GetBalances(); balances != nil {
		s.expandHeader(&balances.Header)
	}
	if evidence := response.GetUpdate().GetEvidence(); evidence != nil {
		s.expandHeader(&evidence.Header)
	}
	if update := response.GetUpdate(); len(update.GetProof()) > 0 {
		// An invalid proof fails only its own request, when that decodes it.
		if proof, err := lightclient.DecodeTransferProof(update.GetProof()); err == nil {
			s.expandHeader(&proof.Header)
			s.expandHeader(&proof.OutcomeHeader)
			update.Proof = proof.Encode()
		}
	}
	return nil
}

// expandHeader leaves an index without a header in place, where it fails to decode.
func (s *headerSlots) expandHeader(field *[]byte) {
	if len(*field) == 1 && int((*field)[0]) < len(s) && s[(*field)[0]] != nil {
		*field = s[(*field)[0]]
	}
}
