package trust

import (
	"sync"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Checkpoint is the state of a ledger's chain of set changes after one block. A verifier that trusts it needs only the
// later changes.
type Checkpoint struct {
	Height uint64 `json:"height" toml:"height" required:"true"`
	// SetChainHash is that of the block's trailer.
	SetChainHash protocol.Hash `json:"set_chain_hash" toml:"set_chain_hash" required:"true"`
	// Validators sign the next block.
	Validators protocol.ValidatorSet `json:"validators" toml:"validators"`
}

// NewCheckpoint returns the checkpoint after header, which has passed both steps.
func (t *Tracker) NewCheckpoint(header *lightclient.Header) Checkpoint {
	validators := header.NextValidators
	if !header.ChangesValidators() {
		validators = t.FindSet(header.ValidatorsHash())
	}
	return Checkpoint{Height: header.Height(), SetChainHash: header.Trailer.SetChainHash, Validators: validators}
}

// AddCheckpoint trusts checkpoint as the pinned set is trusted: it passes step 1 and still needs step 2. The call must
// precede any other use of t.
func (t *Tracker) AddCheckpoint(checkpoint Checkpoint) {
	t.anchors = append(t.anchors, anchor{
		Checkpoint:   checkpoint,
		getHash:      sync.OnceValue(func() protocol.Hash { return lightclient.HashValidators(checkpoint.Validators) }),
		validateKeys: sync.OnceValue(func() error { return checkpoint.Validators.ValidateKeys(t.identity.GenesisVersion) }),
	})
}

// anchor is a set that a Tracker trusts without a change. Its functions are costly, and a client whose headers are all
// in a shared HeaderCache never calls validateKeys.
type anchor struct {
	Checkpoint
	getHash      func() protocol.Hash
	validateKeys func() error
}
