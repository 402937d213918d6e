//go:build cgo

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/externalsigner"
	"github.com/proofrelay/proofrelay/internal/testprogram"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	signerVariable = "RUN_PKCS11_SIGNER"
	softHSMModule  = "/usr/lib/softhsm/libsofthsm2.so"
)

var testNetworkID = protocol.Hash{1}

func TestMain(m *testing.M) {
	if os.Getenv(signerVariable) == "" {
		os.Exit(m.Run())
	}
	main()
}

// createToken generates a key in a new SoftHSM token as docs/signers.md does, and returns its signer's configuration.
// keyFlags are those of pkcs11-tool, and flags those of the signer.
func createToken(t testing.TB, keyFlags []string, flags ...string) externalsigner.Config {
	softHSMPath, toolPath := testprogram.FindExecutable(t, "softhsm2-util"), testprogram.FindExecutable(t, "pkcs11-tool")
	directory := t.TempDir()
	configPath := filepath.Join(directory, "softhsm2.conf")
	require.NoError(t, os.WriteFile(configPath, []byte("directories.tokendir = "+t.TempDir()+"\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "pin"), []byte("\ufeff739184\r\n"), 0o600))
	environment := append(os.Environ(), "SOFTHSM2_CONF="+configPath, signerVariable+"=1")
	for _, command := range []*exec.Cmd{
		exec.Command(softHSMPath, "--init-token", "--free", "--label", "exchange", "--pin", "739184", "--so-pin", "12345678"),
		exec.Command(toolPath, append([]string{"--module", softHSMModule, "--token-label", "exchange", "--login", "--pin", "739184",
			"--keypairgen", "--key-type", "EC:edwards25519", "--label", "hot"}, keyFlags...)...),
	} {
		command.Env = environment
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	executable, err := os.Executable()
	require.NoError(t, err)
	command := []string{executable, "--module", softHSMModule, "--token", "exchange", "--label", "hot", "--pin-file", "pin"}
	return externalsigner.Config{Command: append(command, flags...), Directory: directory, Environment: environment, Timeout: time.Minute}
}

func openSigner(t testing.TB, config externalsigner.Config) *externalsigner.Process {
	publicKey, err := externalsigner.QueryPublicKey(t.Context(), config)
	require.NoError(t, err)
	process, err := externalsigner.NewProcess(config, publicKey)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, process.Close()) })
	return process
}

func buildTransfer(amount uint64, denom string) *protocol.Transaction {
	payment := protocol.Payment{Denom: denom, Amount: protocol.NewAmount(amount), Fee: protocol.NewAmount(6)}
	return &protocol.Transaction{
		NetworkID: testNetworkID, LedgerID: "kestrel", PaymentID: protocol.DerivePaymentID(fmt.Sprint(amount)),
		Nonce: protocol.GenerateNonce(), Operation: &protocol.Transfer{Payment: payment, TimeoutHeight: 100},
	}
}

func TestTokenSignsWithinPolicy(t *testing.T) {
	t.Parallel()
	signer := openSigner(t, createToken(t, nil, "--network-id", testNetworkID.String(), "--limit", "uusd=100"))
	otherNetwork := buildTransfer(1, "uusd")
	otherNetwork.NetworkID = protocol.Hash{2}
	channel := &protocol.Transaction{NetworkID: testNetworkID, LedgerID: "kestrel", Operation: &protocol.OpenChannel{FeeDenom: "uusd"}}
	transactions := []*protocol.Transaction{buildTransfer(95, "uusd"), buildTransfer(1, "ueur"), otherNetwork, channel}
	expectedRefusals := []string{"exceed the limit of 100 uusd", "denom ueur has no --limit", "network_id", "only payments and cancels"}
	for amount := range uint64(94) {
		transactions = append(transactions, buildTransfer(amount+1, "uusd"))
	}
	signed, refusals, err := client.SignTransactions(t.Context(), signer, transactions)
	require.NoError(t, err)
	for index := range transactions {
		if index < len(expectedRefusals) {
			require.ErrorContains(t, refusals[index], expectedRefusals[index])
			continue
		}
		require.NoError(t, refusals[index])
		require.True(t, signed[index].VerifySignatures())
	}
}

func TestKeyThatAlwaysAuthenticatesSigns(t *testing.T) {
	t.Parallel()
	signer := openSigner(t, createToken(t, []string{"--always-auth"}))
	var transactions []*protocol.Transaction
	for amount := range uint64(32) {
		transactions = append(transactions, buildTransfer(amount+1, "uusd"))
	}
	signed, refusals, err := client.SignTransactions(t.Context(), signer, transactions)
	require.NoError(t, err)
	for index := range transactions {
		require.NoError(t, refusals[index])
		require.True(t, signed[index].VerifySignatures())
	}
}

func TestWrongPINIsPermanentFailure(t *testing.T) {
	t.Parallel()
	config := createToken(t, nil)
	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, "pin"), []byte("mistyped\n"), 0o600))
	_, err := externalsigner.QueryPublicKey(t.Context(), config)
	require.ErrorContains(t, err, `permanent failure "the token refused the PIN`)
	require.NotContains(t, err.Error(), "mistyped")
}

// BenchmarkSignTransactions includes encoding, the pipes, the policy, SoftHSM and the verification.
func BenchmarkSignTransactions(b *testing.B) {
	signer := openSigner(b, createToken(b, nil, "--limit", "uusd=1000000"))
	transactions := make([]*protocol.Transaction, 2048)
	for index := range transactions {
		transactions[index] = buildTransfer(uint64(index+1), "uusd")
	}
	for b.Loop() {
		_, refusals, err := client.SignTransactions(b.Context(), signer, transactions)
		require.NoError(b, err)
		require.NoError(b, refusals[0])
	}
	b.ReportMetric(float64(b.N*len(transactions))/b.Elapsed().Seconds(), "signatures/s")
}
