package apilimits

// Limits of RelayService, as stated in relay.proto.
const (
	// MaxRelayListLength limits pages, and the keys, streams, offers and messages of a request.
	MaxRelayListLength = 2048
	// MaxRelayHeaders limits the headers of one upload.
	MaxRelayHeaders = 64
	// RelayMessagesBytes ends a GetRelayMessages response after the message that passes it.
	RelayMessagesBytes = 6 << 20
)
