package cli

import (
	"errors"
	"log"
	"os"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/externalsigner"
	"github.com/proofrelay/proofrelay/internal/keyfile"
)

// runTestSigner implements "test-signer KEY_FILE". For a transaction whose memo is the value of the variable REFUSE_MEMO,
// CRASH_MEMO or HANG_MEMO, it refuses, exits or never answers.
func runTestSigner() {
	key, err := client.LoadKey(os.Args[1], "")
	if _, hasPassphrase := os.LookupEnv(keyfile.PassphraseVariable); err != nil || hasPassphrase {
		log.Fatalf("key error is %v, hasPassphrase is %t", err, hasPassphrase)
	}
	checkMemo := func(message *externalsigner.Message) error {
		if message.Transaction == nil || message.Transaction.Memo == nil || *message.Transaction.Memo == "" {
			return nil
		}
		switch *message.Transaction.Memo {
		case os.Getenv("REFUSE_MEMO"):
			return errors.New("memo is not allowed")
		case os.Getenv("CRASH_MEMO"):
			os.Exit(7)
		case os.Getenv("HANG_MEMO"):
			time.Sleep(time.Hour)
		}
		return nil
	}
	sign := func(signedBytes []byte) ([]byte, error) { return new(key.Sign(signedBytes))[:], nil }
	if err := externalsigner.Serve(os.Stdin, os.Stdout, externalsigner.Key{PublicKey: key.PublicKey(), Check: checkMemo, Sign: sign}); err != nil {
		log.Fatal(err)
	}
}
