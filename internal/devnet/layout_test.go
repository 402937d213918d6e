package devnet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
)

func createDevnet(t *testing.T, edit func(options *Options)) *Devnet {
	options := NewOptions(filepath.Join(t.TempDir(), "devnet"))
	options.SetValidatorCount(2)
	edit(&options)
	devnet, err := Create(options)
	require.NoError(t, err)
	return devnet
}

func TestGatewayKeysAreOnByDefault(t *testing.T) {
	readNetworkFile := func(devnet *Devnet) string {
		contents, err := os.ReadFile(devnet.NetworkPath())
		require.NoError(t, err)
		return string(contents)
	}
	require.Contains(t, readNetworkFile(createDevnet(t, func(options *Options) { options.GatewayCount = 2 })), "gateway_keys")
	require.NotContains(t, readNetworkFile(createDevnet(t, func(options *Options) {
		options.GatewayCount = 2
		options.OmitGatewayKeys = true
	})), "gateway_keys")
}

func TestMovedDirectoryIsStillConsistent(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(createDevnet(t, func(*Options) {}).Directory, directory))
	devnet, err := Open(directory)
	require.NoError(t, err)
	require.Len(t, devnet.ListProcesses(RoleRelayer), DefaultRelayerCount)

	validator, err := config.LoadValidator(devnet.FindProcess("osprey/validator/1").ConfigPath())
	require.NoError(t, err)
	peer := devnet.ListValidators("osprey")[0]
	require.Equal(t, []config.Peer{{PublicKey: peer.PublicKey, ConsensusAddress: peer.ConsensusAddress, PeerAddress: peer.PeerAddress}}, validator.Peers)
	require.Equal(t, "127.0.0.1:7112", validator.APIAddress)

	initial, err := genesis.Load(validator.GenesisFile)
	require.NoError(t, err)
	publicKey, err := keyfile.ReadPublicKey(validator.KeyFile)
	require.NoError(t, err)
	require.Positive(t, initial.Ledgers[1].Validators.GetPower(publicKey))
	alice, err := keyfile.ReadPublicKey(devnet.GetAccountKeyPath("alice"))
	require.NoError(t, err)
	balances := make(map[protocol.Address]protocol.Amount)
	_, err = initial.Ledgers[1].ScanAccounts(func(records balanceleaf.Bucket) error {
		for record := range records.Records() {
			balances[*record.Address()] = record.GetAmount(0)
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(DemoBalance), balances[alice.Address()])
}

func TestHostsAndHooksChangeTheAddresses(t *testing.T) {
	devnet := createDevnet(t, func(options *Options) {
		options.Ledgers[0].Hosts = []string{"first.invalid", "second.invalid"}
		options.RewriteLink = func(link Link) (string, error) {
			return strings.ReplaceAll(link.From, "/", "-") + "." + link.Address, nil
		}
		options.EditConfig = func(_ *Process, validator *config.Validator) { validator.HistoryRetention.Duration = time.Hour }
	})
	validator, err := config.LoadValidator(devnet.Processes[0].ConfigPath())
	require.NoError(t, err)
	require.Equal(t, "0.0.0.0:7100", validator.APIAddress)
	require.Equal(t, "kestrel-validator-0.second.invalid:7106", validator.Peers[0].PeerAddress)
	require.Equal(t, time.Hour, validator.HistoryRetention.Duration)
	network, err := client.LoadNetwork(filepath.Join(devnet.FindProcess("relayer/honest/1").Directory(), networkFileName))
	require.NoError(t, err)
	require.Equal(t, "http://relayer-honest-1.first.invalid:7100", network.Ledgers[0].Endpoints[0])
}

func TestDerivedKeysGiveAnIdenticalGenesis(t *testing.T) {
	readGenesis := func() []byte {
		contents, err := os.ReadFile(createDevnet(t, func(options *Options) {
			options.GenesisTime = time.Unix(1000, 0).UTC()
			options.DeriveKey = func(name string) protocol.PrivateKey { return protocol.NewPrivateKey(protocol.HashBytes([]byte(name))) }
		}).GenesisPath())
		require.NoError(t, err)
		return contents
	}
	first := readGenesis()
	second := readGenesis()
	require.Equal(t, first, second)
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, edit := range map[string]func(options *Options){
		"validator count of ledger kestrel is 0": func(options *Options) { options.SetValidatorCount(0) },
		"count of honest relayers is -1":         func(options *Options) { options.Relayers[HonestGroup] = -1 },
		"base port is 65500":                     func(options *Options) { options.BasePort = 65500 },
		`relayer group "../other"`:               func(options *Options) { options.Relayers["../other"] = 1 },
		"is not empty":                           func(options *Options) { options.Directory = filepath.Dir(options.Directory) },
	} {
		options := NewOptions(t.TempDir())
		edit(&options)
		_, err := Create(options)
		require.ErrorContains(t, err, expected)
	}
	_, err := Open(t.TempDir())
	require.ErrorIs(t, err, ErrNotFound)
}

func TestReservedPortsAreExclusiveUntilReleased(t *testing.T) {
	basePort, release, err := ReservePorts(3)
	require.NoError(t, err)
	defer release()
	_, err = reserveRange(basePort+2, 1)
	require.Error(t, err)
}
