package tomlfile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/protocol"
)

type testDenom struct {
	Fee protocol.Amount `toml:"fee" required:"true"`
}

type testDocument struct {
	Time      time.Time   `toml:"time"`
	Retention Duration    `toml:"retention"`
	Power     uint8       `toml:"power"`
	Name      string      `toml:"name"`
	Denoms    []testDenom `toml:"denoms"`
}

func (*testDocument) Validate() error { return nil }

func TestOrdinaryValuesGiveTheSameDocument(t *testing.T) {
	expected := testDocument{Retention: Duration{168 * time.Hour}, Power: 10, Denoms: []testDenom{{protocol.NewAmount(1000)}}}
	for _, text := range []string{
		"retention = '168h'\npower = 10\ndenoms = [{ fee = 1000 }]",
		"retention = '7d'\r\npower = 1_0\r\n[[denoms]]\r\nfee = 1_000\r\n",
		"retention = '7d'\rpower = 10\rdenoms = [{ fee = '01000' }]\r",
		"Retention = '7d'\nPOWER = '010'\n[[Denoms]]\nFee = \"1_000\"",
	} {
		var actual testDocument
		require.NoError(t, decode([]byte(text), &actual), text)
		require.Equal(t, expected, actual, text)
	}
}

var invalidDocuments = map[string]string{
	"power = 1\nPower = 2":                     `key "power" is written both as "power" and as "Power"`,
	"[[denoms]]\nfee = 1\n[[Denoms]]\nfee = 2": `key "denoms" is written both`,
	"denoms = [{ fee = 3, FEE = 0 }]":          `key "denoms[0].fee" is written both`,
	"denoms = [{ fee = 3 }, {}]":               `key "denoms[1].fee" is missing`,
	"[[denoms]]\nfee = 1\n[[denoms]]":          `key "denoms[1].fee" is missing`,
	"\n[[denoms]]\nfee = 1.000":                `key "denoms[0].fee": value 1 is written as a floating-point number`,
	"denoms = [{ fee = '0.025' }]":             `key "denoms[0].fee": amount "0.025"`,
	"[denoms]":                                 `expected an array`,
	"\npowr = 1":                               `line 2: unknown key "powr"`,
	"retention = 168":                          `key "retention": "168" is not a duration with a unit`,
	"power = '0x10'":                           `key "power": value is "0x10", expected a decimal integer`,
	"power = -1":                               `key "power": value -1 is outside`,
	"power = 010":                              "power",
	"name = 5":                                 "name",
	"time = 2030-01-01T12:00:00":               `key "time": 2030-01-01T12:00:00 has no UTC offset`,
	"denoms = [{ fe = 3 }]":                    `unknown key`,
}

func TestErrorsNameTheKey(t *testing.T) {
	for text, expected := range invalidDocuments {
		require.ErrorContains(t, decode([]byte(text), new(testDocument)), expected, text)
	}
}

func FuzzDecode(f *testing.F) {
	for text := range invalidDocuments {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		// Each key of a few bytes costs a reflected field list.
		alloctest.RequireAtMost(t, 1<<20+2000*len(text), func() { _ = decode(text, new(testDocument)) })
	})
}
