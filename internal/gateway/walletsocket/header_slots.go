package walletsocket

import (
	"hash/maphash"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
)

// slotCount is the number of headers that wallet.proto makes a wallet keep.
const slotCount = 8

// digestSeed is secret, so nobody can construct a collision. A chance collision fails one wallet's verification.
var digestSeed = maphash.MakeSeed()

// headerSlots mirrors the headers that a wallet has stored, so that each crosses the connection once. It keeps only their
// digests, and replaces the least recently used. A response has at most two headers, so it never replaces one that it
// names. The responses must be sent in the order in which they pass compactResponse.
type headerSlots struct {
	digests [slotCount]uint64
	// useTimes has the value of useCount at each slot's last use, or 0 for an empty slot.
	useTimes [slotCount]uint64
	useCount uint64
}

// compactResponse replaces the headers of response and of proof, which may be nil, by the indexes of their slots. It
// modifies the messages that hold them, but no byte slice.
func (h *headerSlots) compactResponse(response *proofrelayv1.WalletResponse, proof *lightclient.TransferProof) {
	for _, tip := range response.GetTips().GetTips() {
		h.replaceHeader(response, &tip.Header)
	}
	if balances := response.GetBalances(); balances != nil {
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
