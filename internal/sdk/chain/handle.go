package chain

// Handle holds a Ledger without exposing its methods. client.Ledger embeds one, so that the other packages of this
// module can reach the Ledger below it, and programs outside the module cannot.
type Handle struct{ ledger *Ledger }

// NewHandle returns a Handle of ledger.
func NewHandle(ledger *Ledger) Handle { return Handle{ledger: ledger} }

func (h Handle) getLedger() *Ledger { return h.ledger }

// Wrapper is a *client.Ledger, or a pointer to any other type that embeds a Handle.
type Wrapper interface {
	comparable
	getLedger() *Ledger
}

// Unwrap returns the Ledger of wrapper, or nil if wrapper is nil.
func Unwrap[W Wrapper](wrapper W) *Ledger {
	var nilWrapper W
	if wrapper == nilWrapper {
		return nil
	}
	return wrapper.getLedger()
}
