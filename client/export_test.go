package client

// PreferEndpoint makes the next request start with the endpoint at index.
func (l *Ledger) PreferEndpoint(index int) { l.preferredIndex.Store(int64(index)) }
