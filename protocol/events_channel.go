package protocol

// ChannelChangeKind is a step in the life of a channel.
type ChannelChangeKind uint8

// Kinds of channel changes. All but ChannelEndDeleted occur on the source.
const (
	// ChannelOpened debits Fee and Deposit from Opener.
	ChannelOpened ChannelChangeKind = iota + 1
	// ChannelClosed is the first close of a channel. If a CloseChannel caused it, and not a refund or a
	// recovery, it has a TransactionID and debits Fee from Opener.
	ChannelClosed
	// ChannelDeleted credits Deposit to Opener.
	ChannelDeleted
	// ChannelEndDeleted means that the destination took a close marker. It has only a ChannelID.
	ChannelEndDeleted
)

func (k ChannelChangeKind) String() string {
	return formatKind(k, "opened", "closed", "deleted", "end_deleted")
}

// ChannelChange is one entry of ChannelsChanged. Fee and Deposit are zero unless this change moves them.
type ChannelChange struct {
	Kind      ChannelChangeKind
	ChannelID uint64
	// TransactionID is zero unless a transaction of the block made the change.
	TransactionID Hash
	Ordered       bool
	Shared        bool
	Opener        Address
	// ClosedAt is the channel's closed_at after the change.
	ClosedAt uint64
	// Denom is that of Fee and Deposit.
	Denom   string
	Fee     Amount
	Deposit Amount
}

// ChannelsChanged lists up to MaxEventEntries channel changes of a version 2 block, in order.
type ChannelsChanged struct {
	Changes []ChannelChange
}

// Kind implements Event.
func (*ChannelsChanged) Kind() EventKind { return EventChannelsChanged }

func (e *ChannelsChanged) encodeBody() []byte {
	buffer := AppendUvarint(nil, uint64(len(e.Changes)))
	for index := range e.Changes {
		change := &e.Changes[index]
		buffer = append(AppendUvarint(append(buffer, byte(change.Kind)), change.ChannelID), change.TransactionID[:]...)
		buffer = append(AppendBool(AppendBool(buffer, change.Ordered), change.Shared), change.Opener[:]...)
		buffer = AppendBytes(AppendUvarint(buffer, change.ClosedAt), change.Denom)
		buffer = AppendAmount(AppendAmount(buffer, change.Fee), change.Deposit)
	}
	return buffer
}

func (e *ChannelsChanged) readBody(reader *Reader) {
	e.Changes = make([]ChannelChange, reader.ReadListCount("changes", MaxEventEntries, HashSize+AddressSize))
	for index := range e.Changes {
		e.Changes[index] = ChannelChange{
			Kind:          ChannelChangeKind(reader.ReadUint8("change")),
			ChannelID:     reader.ReadUvarint("channel_id"),
			TransactionID: reader.ReadHash("transaction_id"),
			Ordered:       reader.ReadBool("ordered"),
			Shared:        reader.ReadBool("shared"),
			Opener:        reader.ReadAddress("opener"),
			ClosedAt:      reader.ReadUvarint("closed_at"),
			Denom:         reader.ReadString("denom", MaxDenomLength),
			Fee:           reader.ReadAmount("fee"),
			Deposit:       reader.ReadAmount("deposit"),
		}
	}
}
