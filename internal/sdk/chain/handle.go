package chain

// Handle holds a Ledger without exposing its methods. client.Ledger embeds one, so that the other packages of this
// module can reach the Ledger below it, and programs outside the module cannot.
type Handle struct{ ledger *Ledger }

// NewHandle returns a Handle of ledger.
func NewHandle(ledger *Ledger) Handle { return Handle{ledger: ledger} }

func (h Handle) getLedger() *Ledger { return h.ledger }

// Unwrap returns the Ledger of a *client.Ledger, or of any other value that embeds a Handle.
func Unwrap(wrapper interface{ getLedger() *Ledger }) *Ledger { return wrapper.getLedger() }
