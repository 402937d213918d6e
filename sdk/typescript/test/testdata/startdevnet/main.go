// Command startdevnet starts a small devnet with a genesis that `proofrelay devnet up` does not offer.
package main

import (
	"context"
	"flag"
	"log"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

func main() {
	directory := flag.String("directory", "", "the directory of the new devnet")
	executable := flag.String("executable", "", "the proofrelay binary")
	version := flag.Uint("version", 0, "the protocol version of block 1; 0 selects the latest")
	usedIdentifier := flag.String("used-id", "", "a payment identifier that the genesis of the first ledger lists as used by alice")
	blockInterval := flag.Duration("block-interval", 300*time.Millisecond, "the block interval of the first ledger")
	flag.Parse()

	options := devnet.NewOptions(*directory)
	options.GenesisVersion = protocol.Version(*version)
	options.Ledgers[0].BlockInterval = *blockInterval
	options.DeriveKey = func(name string) protocol.PrivateKey { return protocol.NewPrivateKey(protocol.HashBytes([]byte(name))) }
	if *usedIdentifier != "" {
		key := paymentlog.ComputeKey(options.DeriveKey("alice").PublicKey().Address(), protocol.DerivePaymentID(*usedIdentifier))
		options.Ledgers[0].PaymentKeys = slices.Values([]paymentlog.Key{key})
	}
	if err := startDevnet(options, *executable); err != nil {
		log.Fatal(err)
	}
}

func startDevnet(options devnet.Options, executable string) error {
	options.SetValidatorCount(1)
	options.Relayers[devnet.HonestGroup] = 1
	options.GatewayCount = 1
	options.Ledgers[1].BlockInterval = 500 * time.Millisecond
	basePort, releasePorts, err := devnet.ReservePorts(options.CountPorts())
	if err != nil {
		return err
	}
	defer releasePorts()
	options.BasePort = basePort
	network, err := devnet.Create(options)
	if err != nil {
		return err
	}
	network.Executable = executable
	return network.Up(context.Background())
}
