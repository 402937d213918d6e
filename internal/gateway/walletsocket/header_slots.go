package walletsocket

import (
	"hash/maphash"
	"slices"

	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
)

// slotCount is the number of headers that wallet.proto makes a wallet keep.
const slotCount = 8

// digestSeed is secret, so nobody can construct a collision. A chance collision fails one wallet's verification.
var digestSeed = maphash.MakeSeed()

// headerSlots mirrors the headers that a wallet has stored, so that each crosses the connection once. It keeps only their
// digests, and replaces the least recently used. The parameters and validator hashes of tips use slots too. A response names
// at most six slots, so it never replaces one of those. The responses must be sent in the order in which they pass compactResponse.
type headerSlots struct {
	digests [slotCount]uint64
	// useTimes has the value of useCount at each slot's last use, or 0 for an empty slot.
	useTimes [slotCount]uint64
	useCount uint64
}

// compactResponse replaces those fields of response and of proof, which may be nil, by the indexes of their
// slots, and removes unproven balances. It modifies the messages that hold them, but no byte slice, and copies the tips,
// which sockets share.
func (h *headerSlots) compactResponse(response *proofrelayv1.WalletResponse, proof *lightclient.TransferProof) {
	if shared := response.GetTips(); shared != nil {
		response.Response = &proofrelayv1.WalletResponse_Tips{Tips: h.compactTips(response, shared)}
	}
	if balances := response.GetBalances(); balances != nil {
		balances.Balances = nil
		h.replaceHeader(response, &balances.Header)
	}
	if evidence := response.GetUpdate().GetEvidence(); evidence != nil {
		h.replaceHeader(response, &evidence.Header)
	}
	if proof != nil {
		h.replaceHeader(response, &proof.Header)
		h.replaceHeader(response, &proof.OutcomeHeader)
	}
}

func (h *headerSlots) compactTips(response *proofrelayv1.WalletResponse, shared *proofrelayv1.GetTipsResponse) *proofrelayv1.GetTipsResponse {
	compacted := &proofrelayv1.GetTipsResponse{Confirmations: shared.GetConfirmations(), Receipt: shared.GetReceipt(), HaltedTips: shared.GetHaltedTips()}
	for _, tip := range shared.GetTips() {
		tip = proto.CloneOf(tip)
		h.replaceHeader(response, &tip.Header)
		h.replaceHeader(response, &tip.Parameters)
		h.replaceHeader(response, &tip.NextValidatorsHash)
		compacted.Tips = append(compacted.Tips, tip)
	}
	return compacted
}

// replaceHeader replaces *header, unless it is empty, and adds it to response if the wallet lacks it.
func (h *headerSlots) replaceHeader(response *proofrelayv1.WalletResponse, header *[]byte) {
	if len(*header) == 0 {
		return
	}
	digest := maphash.Bytes(digestSeed, *header)
	index := slices.Index(h.digests[:], digest)
	if index < 0 {
		index = slices.Index(h.useTimes[:], slices.Min(h.useTimes[:]))
		h.digests[index] = digest
		response.Headers = append(response.Headers, &proofrelayv1.HeaderSlot{Index: uint32(index), Header: *header})
	}
	h.useCount++
	h.useTimes[index] = h.useCount
	*header = []byte{byte(index)}
}
