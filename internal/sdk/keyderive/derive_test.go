package keyderive_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/sdk/keyderive"
)

func TestDeriveKeyMatchesTheSLIP10Vectors(t *testing.T) {
	const secondSeed = "fffcf9f6f3f0edeae7e4e1dedbd8d5d2cfccc9c6c3c0bdbab7b4b1aeaba8a5a2" +
		"9f9c999693908d8a8784817e7b7875726f6c696663605d5a5754514e4b484542"
	for seedText, keys := range map[string]map[string]string{
		"000102030405060708090a0b0c0d0e0f": {
			"m":                         "2b4be7f19ee27bbf30c667b642d5f4aa69fd169872f8fc3059c08ebae2eb19e7",
			"m/0'":                      "68e0fe46dfb67e368c75379acec591dad19df3cde26e63b93a8e704f1dade7a3",
			"m/0'/1'":                   "b1d0bad404bf35da785a64ca1ac54b2617211d2777696fbffaf208f746ae84f2",
			"m/0'/1'/2'":                "92a5b23c0b8a99e37d07df3fb9966917f5d06e02ddbd909c7e184371463e9fc9",
			"m/0'/1'/2'/2'":             "30d1dc7e5fc04c31219ab25a27ae00b50f6fd66622f6e9c913253d6511d1e662",
			"m/0'/1'/2'/2'/1000000000'": "8f94d394a8e8fd6b1bc2f3f49f5c47e385281d5c17e65324b0f62483e37e8793",
		},
		secondSeed: {
			"m":                                  "171cb88b1b3c1db25add599712e36245d75bc65a1a5c9e18d76f9f2b1eab4012",
			"m/0h":                               "1559eb2bbec5790b0c65d8693e4d0875b1747f4970ae8b650486ed7470845635",
			"m/0H/2147483647H/1H/2147483646H/2H": "551d333177df541ad876a60ea71f00447931c0a9da16f227c11ea080d7391b8d",
		},
	} {
		seed, err := hex.DecodeString(seedText)
		require.NoError(t, err)
		for path, expected := range keys {
			key, err := keyderive.DeriveKey(seed, path)
			require.NoError(t, err)
			secret := key.Seed()
			require.Equal(t, expected, hex.EncodeToString(secret[:]), path)
		}
	}
}

func TestDeriveKeyRefusesInvalidInput(t *testing.T) {
	for _, path := range []string{"", "0'", "m/", "m/0", "m/-1'", "m/0x1'", "m/2147483648'", "m/1''"} {
		_, err := keyderive.DeriveKey(make([]byte, 32), path)
		require.ErrorContains(t, err, "hardened indexes", path)
	}
	_, err := keyderive.DeriveKey(make([]byte, 15), "m")
	require.ErrorContains(t, err, "has 15 bytes")
}
