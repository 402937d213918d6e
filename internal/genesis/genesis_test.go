package genesis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyVersion1AcceptsAKeyThatIsNotACurvePoint(t *testing.T) {
	validate := func(version protocol.Version, publicKey protocol.PublicKey) error {
		validators := protocol.ValidatorSet{{PublicKey: publicKey, Power: 1}}
		ledger := Ledger{ID: "kestrel", Denoms: []Denom{{Name: "ukes"}}, Validators: validators}
		ledger.BlockInterval.Duration = time.Second
		return ledger.validate(version)
	}
	require.NoError(t, validate(protocol.Version1, protocol.PublicKey{2}))
	require.ErrorContains(t, validate(protocol.Version2, protocol.PublicKey{2}), "is not an Ed25519 public key")
	require.ErrorContains(t, validate(protocol.Version1, protocol.PublicKey{1}), "small order")
}
