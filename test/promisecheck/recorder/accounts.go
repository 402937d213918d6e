package recorder

import (
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// largeDenom is counted in multiples of largeUnit, so that its arithmetic carries through all 256 bits.
const largeDenom = "uosp"

var (
	largeUnit = new(big.Int).Exp(big.NewInt(7), big.NewInt(70), nil)

	// fundedKeys never run out of their ledger's native denom.
	fundedKeys = deriveKeys("funded", 64)
	// sequencedKeys are funded too, and sign only sequenced transactions. The first signs only the uncontested run.
	sequencedKeys = deriveKeys("sequenced", 9)
	// lowBalanceKeys start with nothing and try to spend more than they receive.
	lowBalanceKeys = deriveKeys("low-balance", 2)
	// unfundedKey never receives anything.
	unfundedKey = wire.DeriveKey("unfunded")

	// The fee receivers of the checker's own genuine and forged relay messages.
	uploaderAddress = wire.DeriveKey("uploader").Address
	forgerAddress   = wire.DeriveKey("forger").Address
)

func deriveKeys(prefix string, count int) []wire.Key {
	keys := make([]wire.Key, count)
	for index := range keys {
		keys[index] = wire.DeriveKey(fmt.Sprintf("%s-%d", prefix, index))
	}
	return keys
}

func scaleAmount(denom string, unitCount int64) wire.Amount {
	amount := big.NewInt(unitCount)
	if strings.HasSuffix(denom, largeDenom) {
		amount.Mul(amount, largeUnit)
	}
	return wire.NewAmount(amount)
}

func buildInitialBalances(denom string) map[wire.Address]wire.Amount {
	balances := map[wire.Address]wire.Amount{}
	for _, key := range slices.Concat(fundedKeys, sequencedKeys) {
		balances[key.Address] = scaleAmount(denom, 1e15)
	}
	return balances
}
