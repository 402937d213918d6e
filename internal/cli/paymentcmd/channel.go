package paymentcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// channelPageSize is the most channels that the API returns in one response.
	channelPageSize = 1000
	// endpointTimeout is how long one validator may take before the next is asked.
	endpointTimeout = 3 * time.Second
)

type channelReport struct {
	ChannelID      uint64  `json:"channel_id"`
	Ordered        bool    `json:"ordered"`
	Shared         bool    `json:"shared"`
	Opener         string  `json:"opener,omitempty"`
	NextSequence   uint64  `json:"next_sequence"`
	NextBatchIndex uint64  `json:"next_batch_index"`
	SettledBelow   uint64  `json:"settled_below"`
	ClosedAt       *uint64 `json:"closed_at,omitempty"`
	// Deposit returns to the opener once the channel is closed and settled.
	Deposit *protocol.Coin `json:"deposit,omitempty"`
}

type channelsReport struct {
	Channels []channelReport `json:"channels"`
	// NextStart is the --start of the next page, if this one is full.
	NextStart uint64 `json:"next_start,omitempty"`
	units     client.DisplayUnits
}

func (r channelsReport) WriteText(output io.Writer) {
	fmt.Fprintln(output, "CHANNEL\tORDERING\tSTATE\tPACKETS\tDEPOSIT\tSENDERS")
	for _, channel := range r.Channels {
		ordering := "unordered"
		state := "open"
		senders := "anyone"
		deposit := "-"
		if channel.Ordered {
			ordering = "ordered"
		}
		if channel.Ordered && !channel.Shared {
			senders = console.EscapeMultiline(channel.Opener)
		}
		if channel.ClosedAt != nil {
			state = fmt.Sprintf("closed at %d", *channel.ClosedAt)
		}
		if coin := channel.Deposit; coin != nil {
			deposit = console.EscapeMultiline(r.units.FormatCoin(coin.Amount, coin.Denom))
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%d\t%s\t%s\n",
			channel.ChannelID, ordering, state, channel.NextSequence, deposit, senders)
	}
	if r.NextStart != 0 {
		fmt.Fprintf(output, "Continue with --start %d\n", r.NextStart)
	}
}

// NewChannelCommand returns the command "proofrelay channel".
func NewChannelCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("channel", "Open, close and list a ledger's outgoing channels",
		newChannelOpenCommand(app), newChannelCloseCommand(app), newChannelListCommand(app))
}

// newChannelOperationCommand returns a command that executes the operation that build returns for the
// default fee.
func newChannelOperationCommand(
	app *console.Application, name, summary string, build func(fee protocol.Coin) protocol.Operation,
) *cobra.Command {
	var key console.KeyFlags
	var fee protocol.Coin
	var maxFeeMultiple uint64
	wait := tracking.WaitFlags{Until: client.StateExecuted}
	command := app.NewLedgerCommand(name, summary, func(ctx context.Context, ledger *client.Ledger) (err error) {
		fee.Denom = cmp.Or(console.NormalizeName(fee.Denom), GetFirstDenom(ledger))
		if fee.Amount, err = ledger.GetMinimumFee(ctx, fee.Denom); err != nil {
			return err
		}
		if fee.Amount, err = ledger.EstimateFee(ctx, fee.Amount, maxFeeMultiple); err != nil {
			return err
		}
		signer, err := key.LoadSigner()
		if err != nil {
			return err
		}
		signed, err := ledger.SignOperationWith(ctx, signer, build(fee), 0)
		if err != nil {
			return err
		}
		return submitTransaction(ctx, app, ledger, signed, wait)
	})
	key.AddFlags(command)
	wait.AddTimeoutFlag(command)
	AddMaxFeeMultipleFlag(command, &maxFeeMultiple)
	command.Flags().StringVar(&fee.Denom, "fee-denom", "",
		"`DENOM` of the fee, and of a new channel's deposit (default: the ledger's first)")
	return command
}

func newChannelOpenCommand(app *console.Application) *cobra.Command {
	var ordered, shared bool
	command := newChannelOperationCommand(app, "open",
		"Open a channel to the other ledger against a deposit, and print its ID",
		func(fee protocol.Coin) protocol.Operation {
			return &protocol.OpenChannel{Ordered: ordered, Shared: shared, FeeDenom: fee.Denom, Fee: fee.Amount}
		})
	command.Flags().BoolVar(&ordered, "ordered", false, "deliver in sequence order; one expired packet closes the channel")
	command.Flags().BoolVar(&shared, "shared", false, "let any account send on an ordered channel, and so close it")
	return command
}

func newChannelCloseCommand(app *console.Application) *cobra.Command {
	var channelID uint64
	command := newChannelOperationCommand(app, "close",
		"Close your channel; its deposit returns once its transfers are settled",
		func(fee protocol.Coin) protocol.Operation {
			return &protocol.CloseChannel{ChannelID: channelID, FeeDenom: fee.Denom, Fee: fee.Amount}
		})
	command.Flags().Uint64Var(&channelID, "channel", 0, "`ID` of the channel")
	console.RequireFlags(command, "channel")
	return command
}

func newChannelListCommand(app *console.Application) *cobra.Command {
	request := &proofrelayv1.ListChannelsRequest{Limit: channelPageSize}
	command := app.NewLedgerCommand("list", "List channels as one validator reports them, without proof",
		func(ctx context.Context, ledger *client.Ledger) error {
			var failures error
			candidates := ledger.Endpoints()
			if candidates[0].IsGateway() {
				candidates = slices.Concat(candidates, ledger.ValidatorEndpoints())
			}
			for _, endpoint := range candidates {
				result, err := listChannels(ctx, endpoint, request)
				if err == nil {
					result.units = denomtable.QueryUnits(ctx, &app.Printer, ledger)
					return app.PrintReport(result)
				}
				failures = errors.Join(failures, fmt.Errorf("%s: %w", endpoint.URL, err))
			}
			return errors.Join(client.ErrUnavailable, failures)
		})
	command.Flags().Uint64Var(&request.FirstChannelId, "start", 0, "lowest channel `ID` to list")
	return command
}

func listChannels(
	ctx context.Context, endpoint *client.Endpoint, request *proofrelayv1.ListChannelsRequest,
) (channelsReport, error) {
	ctx, cancel := context.WithTimeout(ctx, endpointTimeout)
	defer cancel()
	response, err := endpoint.Service.ListChannels(ctx, connect.NewRequest(request))
	if err != nil {
		return channelsReport{}, err
	}
	result := channelsReport{Channels: []channelReport{}}
	for _, channel := range response.Msg.GetChannels() {
		deposit, err := parseDeposit(channel.GetDeposit())
		if err != nil {
			return channelsReport{}, err
		}
		result.Channels = append(result.Channels, channelReport{
			ChannelID: channel.GetChannelId(), Ordered: channel.GetOrdered(), Shared: channel.GetShared(), Opener: channel.GetOpener(),
			NextSequence: channel.GetNextSequence(), NextBatchIndex: channel.GetNextBatchIndex(),
			SettledBelow: channel.GetSettledBelow(), ClosedAt: channel.ClosedAt, Deposit: deposit,
		})
	}
	if len(result.Channels) == channelPageSize {
		result.NextStart = result.Channels[channelPageSize-1].ChannelID + 1
	}
	return result, nil
}

// parseDeposit returns nil for a channel that has none: channel 0, or one from before the upgrade.
func parseDeposit(message *proofrelayv1.Coin) (*protocol.Coin, error) {
	if message.GetDenom() == "" {
		return nil, nil
	}
	amount, err := protocol.ParseAmount("deposit", message.GetAmount())
	return &protocol.Coin{Denom: message.GetDenom(), Amount: amount}, err
}
