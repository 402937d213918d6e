package externalsigner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

const signerVariable = "RUN_TEST_SIGNER"

var testKey = protocol.NewPrivateKey([protocol.SeedSize]byte{1})

func TestMain(m *testing.M) {
	if os.Getenv(signerVariable) == "" {
		os.Exit(m.Run())
	}
	if Serve(os.Stdin, os.Stdout, Key{PublicKey: testKey.PublicKey(), Check: applyMemo, Sign: signWithTestKey}) != nil {
		os.Exit(1)
	}
}

func signWithTestKey(signedBytes []byte) ([]byte, error) {
	return new(testKey.Sign(signedBytes))[:], nil
}

// applyMemo causes the fault that the memo names.
func applyMemo(message *Message) error {
	switch *message.Transaction.Memo {
	case "refuse":
		return errors.New("over the limit\x1b[2J")
	case "crash":
		os.Exit(3)
	case "hang":
		if err := os.WriteFile("hanging", nil, 0o600); err != nil {
			return err
		}
		time.Sleep(time.Hour)
	}
	return nil
}

func buildSend(memo string) []byte {
	transaction := protocol.Transaction{
		NetworkID: protocol.Hash{1}, LedgerID: "kestrel", Signer: testKey.PublicKey(), Nonce: protocol.GenerateNonce(),
		Operation: &protocol.Send{Payment: protocol.Payment{Denom: "uusd", Amount: protocol.NewAmount(7), Memo: memo}},
	}
	return transaction.AppendSignedBytes(nil)
}

func openProcess(t *testing.T, command ...string) *Process {
	config := Config{Command: command, Directory: t.TempDir(), Environment: append(os.Environ(), signerVariable+"=1"), Timeout: time.Minute}
	process, err := NewProcess(config, testKey.PublicKey())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, process.Close()) })
	return process
}

func openTestSigner(t *testing.T) *Process {
	executable, err := os.Executable()
	require.NoError(t, err)
	return openProcess(t, executable)
}

func signMemo(ctx context.Context, process *Process, memo string) error {
	_, refusals, err := process.SignMessages(ctx, [][]byte{buildSend(memo)})
	return errors.Join(append(refusals, err)...)
}

func TestConcurrentBatchesGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	process := openTestSigner(t)
	var callers sync.WaitGroup
	for refusedIndex := range 3 {
		callers.Go(func() {
			messages := make([][]byte, MaxRequestMessages+2)
			for index := range messages {
				messages[index] = buildSend("")
			}
			messages[refusedIndex] = buildSend("refuse")
			signatures, refusals, err := process.SignMessages(t.Context(), messages)
			if !assert.NoError(t, err) {
				return
			}
			for index, message := range messages {
				if index == refusedIndex {
					assert.ErrorIs(t, refusals[index], protocol.ErrSignerRefused)
					assert.EqualError(t, refusals[index], `the signer refused: "over the limit\x1b[2J"`)
				} else if assert.NoError(t, refusals[index]) {
					assert.Equal(t, testKey.Sign(message), protocol.Signature(signatures[index]))
				}
			}
		})
	}
	callers.Wait()
}

func TestSignerRestartsAfterCrashAndTimeout(t *testing.T) {
	t.Parallel()
	process := openTestSigner(t)
	err := signMemo(t.Context(), process, "crash")
	require.ErrorIs(t, err, protocol.ErrSignerUnavailable)
	require.ErrorContains(t, err, "it stopped before its answer")
	require.NoError(t, signMemo(t.Context(), process, ""))

	process.running.timeout = 10 * time.Millisecond // Only this run has it, so the next one cannot time out.
	err = signMemo(t.Context(), process, "hang")
	require.ErrorIs(t, err, protocol.ErrSignerUnavailable)
	require.ErrorContains(t, err, "no answer within the timeout of 10ms")
	require.NoError(t, signMemo(t.Context(), process, ""))
}

func TestCancellationAndCloseDoNotWaitForHungSigner(t *testing.T) {
	t.Parallel()
	process := openTestSigner(t)
	process.config.Timeout = time.Hour
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() { done <- signMemo(ctx, process, "hang") }()
	assert.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(process.config.Directory, "hanging"))
		return err == nil
	}, time.Minute, 5*time.Millisecond)
	cancel()
	require.ErrorIs(t, <-done, context.Canceled)
	require.NoError(t, process.Close())
	require.ErrorIs(t, signMemo(t.Context(), process, ""), protocol.ErrSignerUnavailable)
}

func TestInvalidAnswersAreFailures(t *testing.T) {
	t.Parallel()
	formatGreeting := func(version int, key protocol.PrivateKey) string {
		return fmt.Sprintf(`{"version":%d,"public_key":"%s"}`, version, key.PublicKey())
	}
	valid := formatGreeting(ProtocolVersion, testKey)
	otherSignature := testKey.Sign(buildSend("other"))
	for _, test := range []struct{ greeting, answer, expected string }{
		{formatGreeting(2, testKey), "{}", "protocol version 2"},
		{formatGreeting(ProtocolVersion, protocol.GeneratePrivateKey()), "{}", "it has public key"},
		{"secret text", "{}", "not a JSON object"},
		{valid, `{"results":[]}`, "0 results for 1 messages"},
		{valid, `{"results":[{}]}`, "not a valid Ed25519 signature"},
		{valid, `{"results":[{"signature":"00"}]}`, "not a valid Ed25519 signature"},
		{valid, fmt.Sprintf(`{"results":[{"signature":"%x"}]}`, otherSignature), "not a valid Ed25519 signature"},
		{valid, strings.Repeat(" ", maxResponseSize+1), "exceeds"},
	} {
		process := openProcess(t, "sh", "-c", `echo "$0"; read -r request && exec cat answer`, test.greeting)
		require.NoError(t, os.WriteFile(filepath.Join(process.config.Directory, "answer"), []byte(test.answer+"\n"), 0o600))
		err := signMemo(t.Context(), process, "")
		require.ErrorIs(t, err, protocol.ErrSignerUnavailable)
		require.ErrorContains(t, err, test.expected)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestPermanentFailureStartsSignerOnce(t *testing.T) {
	t.Parallel()
	process := openProcess(t, "sh", "-c", `echo started >>starts; echo '{"version":1,"error":"wrong PIN"}'`)
	for range 2 {
		require.ErrorContains(t, signMemo(t.Context(), process, ""), "wrong PIN")
	}
	starts, err := os.ReadFile(filepath.Join(process.config.Directory, "starts"))
	require.NoError(t, err)
	require.Equal(t, "started\n", string(starts))
}
