package protocol

// ItemKind is the first byte of a block item. Values 1 to 6 are the RelayKind of a relay message.
// The trailers of both versions decode as ItemTrailer.
type ItemKind uint8

// Kinds of block items that are not relay messages.
const (
	ItemBundle  ItemKind = 0x10
	ItemTrailer ItemKind = 0xff
)

// IsRelay reports whether the item is a relay message.
func (k ItemKind) IsRelay() bool {
	return k >= ItemKind(RelayHeader) && k <= ItemKind(RelayPruneReceipts)
}

// HasBody reports whether the item has a body: the transactions of a bundle, or the packets of a
// RelayReceiveBatch.
func (k ItemKind) HasBody() bool { return k == ItemBundle || k == ItemKind(RelayReceiveBatch) }

func (k ItemKind) getMaxBodySize() int {
	if k == ItemBundle {
		return MaxBundleSize
	}
	return MaxBatchBodySize
}

// BodyReference names a body by its content.
type BodyReference struct {
	Digest Hash
	Size   int
}

// NewBodyReference hashes body.
func NewBodyReference(body []byte) BodyReference {
	return BodyReference{Digest: HashBytes(body), Size: len(body)}
}

// BlockItem is one consensus transaction: a relay message, a bundle or the trailer. User
// transactions occur only inside bundles, so none can be mistaken for the trailer.
type BlockItem struct {
	Kind ItemKind
	// Envelope is the encoded RelayMessage or Trailer, kind byte included. A bundle has none.
	Envelope []byte
	// Body is the inline body. It is nil if the kind has none, or if Reference names it.
	Body []byte
	// Reference names the body of a compact item. It is ignored, and not decoded, if Body is set.
	Reference BodyReference
}

// Encode returns the item as it appears in a block.
func (i *BlockItem) Encode() []byte {
	buffer := append(make([]byte, 0, len(i.Envelope)+len(i.Body)+HashSize+8), i.Envelope...)
	if i.Kind == ItemBundle {
		buffer = append(buffer, byte(ItemBundle))
	}
	switch {
	case !i.Kind.HasBody():
		return buffer
	case i.Body != nil:
		return AppendBytes(AppendBool(buffer, true), i.Body)
	default:
		return append(AppendUvarint(AppendBool(buffer, false), uint64(i.Reference.Size)), i.Reference.Digest[:]...)
	}
}

// DecodeBlockItem parses the encoding of BlockItem.Encode. It does not parse the body.
func DecodeBlockItem(encoded []byte) (BlockItem, error) {
	reader := NewReader(encoded)
	var item BlockItem
	if len(encoded) > 0 {
		item.Kind = ItemKind(encoded[0])
	}
	switch item.Kind {
	case ItemBundle:
		reader.ReadUint8("kind")
	case ItemTrailer, version2TrailerTag:
		item.Kind = ItemTrailer
		reader.ReadTrailer()
		item.Envelope = encoded
	default:
		reader.readRelayMessage()
		item.Envelope = encoded[:len(encoded)-reader.Len()]
	}
	if item.Kind.HasBody() {
		item.readBody(reader)
	}
	if err := reader.Finish(); err != nil {
		return BlockItem{}, err
	}
	return item, nil
}

func (i *BlockItem) readBody(reader *Reader) {
	isInline := reader.ReadBool("inline")
	size := reader.ReadUvarint("body_size")
	switch {
	case size == 0 || size > uint64(i.Kind.getMaxBodySize()):
		reader.Failf("body_size", "is %d, expected 1 to %d", size, i.Kind.getMaxBodySize())
	case isInline:
		i.Body = reader.ReadFixed("body", int(size))
	default:
		i.Reference = BodyReference{Size: int(size), Digest: reader.ReadHash("body_digest")}
	}
}

// FilterHeaderItems returns those of a block's encoded items that are RelayHeader messages.
func FilterHeaderItems(items [][]byte) (headers [][]byte) {
	for _, item := range items {
		if len(item) > 0 && RelayKind(item[0]) == RelayHeader {
			headers = append(headers, item)
		}
	}
	return headers
}
