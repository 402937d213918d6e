// Command sdkpay pays 1 uusd with Ledger.Pay. Usage: sdkpay NETWORK_FILE KEY_FILE ID RECEIVER
package main

import (
	"context"
	"log"
	"os"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/protocol"
)

func main() {
	sdk, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	key, err := keyfile.Read(os.Args[2], keyfile.NewPassphraseSource("").Get)
	if err != nil {
		log.Fatal(err)
	}
	request := client.PaymentRequest{ID: os.Args[3], Receiver: os.Args[4], Denom: "uusd", Amount: protocol.NewAmount(1)}
	if _, err := sdk.Ledgers()[0].Pay(context.Background(), key.Signer(), client.TransferRequest{PaymentRequest: request}, client.WaitOptions{}); err != nil {
		log.Fatal(err)
	}
}
