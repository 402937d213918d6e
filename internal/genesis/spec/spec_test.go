package spec

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	testLedger  = &genesis.Ledger{ID: "kestrel", Denoms: []genesis.Denom{{Name: "ukes"}, {Name: "uusd"}}}
	addressText = protocol.FormatAddress("kestrel", protocol.Address{1})
)

// expandAddresses replaces each @ with the test account's address.
func expandAddresses(text string) string { return strings.ReplaceAll(text, "@", addressText) }

func writeCSV(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "accounts.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestCSVAsEditorsSaveItGivesTheSameAccounts(t *testing.T) {
	clean := expandAddresses("address,denom,amount\n@,uusd,7\n@,ukes,5\n")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	expected := []genesis.Account{{Address: protocol.Address{1}, Balances: []protocol.Amount{protocol.NewAmount(5), protocol.NewAmount(7)}}}
	for name, text := range map[string]string{
		"clean":                    clean,
		"byte order mark and CRLF": "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR and another column":    expandAddresses("address,denom,amount,note\r@,uusd,7,\r@,ukes,5,\r"),
		"UTF-16":                   utf16,
		"uppercase":                strings.ToUpper(clean),
		"empty rows":               "\n,,\n" + strings.ReplaceAll(clean, "\n", "\n \n,,\n"),
		"other columns and quotes": expandAddresses("Amount , note, Address,Denom\n7, \"a, b\", \"@\",uusd\n5,,@ ,ukes"),
	} {
		accounts, err := readAccounts(writeCSV(t, text), testLedger)
		require.NoError(t, err, name)
		require.Equal(t, expected, accounts, name)
	}
}

func TestInvalidCSVNamesTheLineAndTheCause(t *testing.T) {
	const header = "address,denom,amount\n"
	for expectedError, text := range map[string]string{
		"file is empty":              "\n",
		"have no header":             "@,uusd,7\n",
		`"amount" twice`:             "address,denom,amount,amount\n",
		"line 2: row has 4 cells":    header + "@,uusd,1,000\n",
		`line 2: amount "1E+15"`:     header + "@,uusd,1E+15\n",
		`line 3: denom "uosp"`:       header + "\n@,uosp,7\n",
		"mixes upper and lower case": header + "K" + addressText[1:] + ",uusd,7\n",
		"already has a row":          header + "@,uusd,0\n@,uusd,7\n",
		"is the all-zero address":    header + protocol.FormatAddress("kestrel", protocol.Address{}) + ",uusd,7\n",
		`address of ledger "osprey"`: header + protocol.FormatAddress("osprey", protocol.Address{1}) + ",uusd,7\n",
	} {
		_, err := readAccounts(writeCSV(t, expandAddresses(text)), testLedger)
		require.ErrorContains(t, err, expectedError)
	}
}

func buildTestNetwork(t *testing.T) *Network {
	network := &Network{Version: FormatVersion, GenesisTime: time.Unix(1e9, 0)}
	for _, ledgerID := range []string{"kestrel", "osprey"} {
		csvPath := writeCSV(t, fmt.Sprintf("address,denom,amount\n%s,uusd,7\n%s,uusd,5\n",
			protocol.FormatAddress(ledgerID, protocol.Address{1}), protocol.FormatAddress(ledgerID, protocol.Address{2})))
		ledger := Ledger{ID: ledgerID, BlockInterval: tomlfile.Duration{Duration: time.Second}, AccountsCSV: csvPath, Denoms: testLedger.Denoms}
		for _, host := range []string{"a.example", "b.example"} {
			ledger.Validators = append(ledger.Validators, Validator{
				Validator: protocol.Validator{PublicKey: protocol.GeneratePrivateKey().PublicKey(), Power: 1},
				APIURL:    "https://" + host + ":1", ConsensusAddress: host + ":2", PeerAddress: host + ":3",
			})
		}
		network.Ledgers = append(network.Ledgers, ledger)
	}
	return network
}

func TestOutputIsReproducibleAndConfigurationsListEveryPeer(t *testing.T) {
	network := buildTestNetwork(t)
	first := filepath.Join(t.TempDir(), "first")
	second := filepath.Join(t.TempDir(),
		"second")
	summary, err := network.WriteFiles(first)
	require.NoError(t, err)
	_, err = network.WriteFiles(second)
	require.NoError(t, err)
	for _, path := range summary.Files {
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		actual, err := os.ReadFile(filepath.Join(second, filepath.Base(path)))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}

	settings, err := config.LoadValidator(filepath.Join(first, "osprey-1.toml"))
	require.NoError(t, err)
	require.Equal(t, "b.example:1", settings.APIAddress)
	require.NotEmpty(t, settings.TLSKeyFile)
	require.Len(t, settings.Peers, 1)
	require.Equal(t, "a.example:3", settings.Peers[0].PeerAddress)
	require.Equal(t, DenomSummary{LedgerID: "osprey", Denom: "uusd", AccountCount: 2, Supply: protocol.NewAmount(12), GigabyteCost: new(protocol.Amount)},
		summary.Denoms[3])
	document, err := genesis.Load(settings.GenesisFile)
	require.NoError(t, err)
	require.Equal(t, document.ComputeNetworkID(), summary.NetworkID)
}

func TestGenesisWithoutAccountsIsRefused(t *testing.T) {
	network := buildTestNetwork(t)
	for index := range network.Ledgers {
		network.Ledgers[index].AccountsCSV = writeCSV(t, "address,denom,amount\n")
	}
	_, err := network.WriteFiles(filepath.Join(t.TempDir(), "output"))
	require.ErrorContains(t, err, "no row below the header")
}

func TestSmallOrderValidatorKeyIsRefused(t *testing.T) {
	network := buildTestNetwork(t)
	network.Ledgers[0].Validators[0].PublicKey = protocol.PublicKey{1}
	require.ErrorContains(t, network.Validate(), "small order")
}

func TestInvalidValidatorEntryIsNamed(t *testing.T) {
	network := buildTestNetwork(t)
	require.NoError(t, network.Validate())
	network.Ledgers[1].Validators[0].APIURL = "a.example:1"
	require.ErrorContains(t, network.Validate(), `ledgers[1].validators[0]: api_url is "a.example:1"`)
}

func TestGenesisTimeNeedsAnOffset(t *testing.T) {
	network := buildTestNetwork(t)
	path := filepath.Join(t.TempDir(), "spec.toml")
	network.GenesisTime = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	require.NoError(t, tomlfile.Save(path, network))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	loadWithOffset := func(offset string) error {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(text), ":00Z", ":00"+offset, 1)), 0o600))
		_, err := Load(path)
		return err
	}
	require.NoError(t, loadWithOffset("Z"))
	require.NoError(t, loadWithOffset("+00:00"))
	require.ErrorContains(t, loadWithOffset(""), `"genesis_time": 2030-01-01T12:00:00 has no UTC offset`)
}

func TestProcessesOfOneGatewayOperatorShareAnEntry(t *testing.T) {
	network := buildTestNetwork(t)
	network.Gateways = []string{"https://a1.example:1, https://a2.example:1", "https://b.example:1"}
	directory := filepath.Join(t.TempDir(), "network")
	_, err := network.WriteFiles(directory)
	require.NoError(t, err)
	written, err := client.LoadNetwork(filepath.Join(directory, "network.toml"))
	require.NoError(t, err)
	require.Equal(t, [][]string{{"https://a1.example:1", "https://a2.example:1"}, {"https://b.example:1"}}, written.ListGatewayOperators())
}

func TestOperatorKeysReachTheNetworkFile(t *testing.T) {
	network := buildTestNetwork(t)
	network.Gateways = []string{"https://a.example:1", "https://b1.example:1 https://b2.example:1"}
	key := protocol.GeneratePrivateKey().PublicKey()
	network.GatewayKeys = []client.GatewayKey{{URL: "https://b2.example:1", PublicKey: key}}
	directory := filepath.Join(t.TempDir(), "network")
	_, err := network.WriteFiles(directory)
	require.NoError(t, err)
	written, err := client.LoadNetwork(filepath.Join(directory, "network.toml"))
	require.NoError(t, err)
	require.Equal(t, []client.GatewayKey{{URL: "https://b1.example:1", PublicKey: key}}, written.GatewayKeys)

	network.GatewayKeys = append(network.GatewayKeys, client.GatewayKey{URL: "https://a.example:1", PublicKey: key})
	require.ErrorContains(t, network.Validate(), "gateway_keys[1] repeats")
	network.GatewayKeys[1].URL = "https://c.example:1"
	require.ErrorContains(t, network.Validate(), "expected a URL of gateways")
}
