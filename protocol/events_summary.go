package protocol

// DenomSupply accounts for one denom on one ledger.
type DenomSupply struct {
	Denom string `json:"denom"`
	// Total is all units on this ledger: balances, Escrowed and HeldFees. It is constant for a
	// native denom, and is the outstanding supply for a voucher.
	Total Amount `json:"total"`
	// Escrowed backs vouchers on the other ledger and packets in flight. It is 0 for a voucher.
	Escrowed Amount `json:"escrowed"`
	// HeldFees is the sum of the settlement shares of unsettled packets. In version 2 it also has the
	// channel deposits and the remainder of the validators' fees.
	HeldFees Amount `json:"held_fees"`
}

// BlockSummary is the last event of every block, and describes the state after it.
type BlockSummary struct {
	// Proposer proposed the block. In version 1 it received the validators' share of the fees.
	Proposer Address
	// ClientHeight is the latest counterparty height that the light client has verified.
	ClientHeight uint64
	ClientFrozen bool
	// ClientValidatorsHash is the consensus hash of the counterparty set that the light client trusts.
	ClientValidatorsHash Hash
	// GovernanceSequence is the Governance.Sequence that the next governance operation needs.
	GovernanceSequence uint64
	Supplies           []DenomSupply
}

// Kind implements Event.
func (*BlockSummary) Kind() EventKind { return EventBlockSummary }

func (e *BlockSummary) encodeBody() []byte {
	buffer := append(make([]byte, 0, 256), e.Proposer[:]...)
	buffer = AppendBool(AppendUvarint(buffer, e.ClientHeight), e.ClientFrozen)
	buffer = append(buffer, e.ClientValidatorsHash[:]...)
	buffer = AppendUvarint(buffer, e.GovernanceSequence)
	buffer = AppendUvarint(buffer, uint64(len(e.Supplies)))
	for _, supply := range e.Supplies {
		buffer = AppendAmount(AppendBytes(buffer, supply.Denom), supply.Total)
		buffer = AppendAmount(AppendAmount(buffer, supply.Escrowed), supply.HeldFees)
	}
	return buffer
}

func (e *BlockSummary) readBody(reader *Reader) {
	e.Proposer = reader.ReadAddress("proposer")
	e.ClientHeight = reader.ReadUvarint("client_height")
	e.ClientFrozen = reader.ReadBool("client_frozen")
	e.ClientValidatorsHash = reader.ReadHash("client_validators_hash")
	e.GovernanceSequence = reader.ReadUvarint("governance_sequence")
	e.Supplies = make([]DenomSupply, reader.ReadListCount("supplies", MaxDenoms, 4))
	for index := range e.Supplies {
		e.Supplies[index] = DenomSupply{
			Denom:    reader.ReadString("denom", MaxDenomLength),
			Total:    reader.ReadAmount("total"),
			Escrowed: reader.ReadAmount("escrowed"),
			HeldFees: reader.ReadAmount("held_fees"),
		}
	}
}
