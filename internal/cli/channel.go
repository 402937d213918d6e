package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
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
}

type channelsReport struct {
	Channels []channelReport `json:"channels"`
	// NextStart is the --start of the next page, if this one is full.
	NextStart uint64 `json:"next_start,omitempty"`
}

func (r channelsReport) writeText(output io.Writer) {
	fmt.Fprintln(output, "CHANNEL\tORDERING\tSTATE\tPACKETS\tBATCHES\tSETTLED BELOW\tSENDERS")
	for _, channel := range r.Channels {
		ordering, state, senders := "unordered", "open", "anyone"
		if channel.Ordered {
			ordering = "ordered"
		}
		if channel.Ordered && !channel.Shared {
			senders = escapeUnprintable(channel.Opener)
		}
		if channel.ClosedAt != nil {
			state = fmt.Sprintf("closed at %d", *channel.ClosedAt)
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%d\t%d\t%d\t%s\n", channel.ChannelID, ordering, state,
			channel.NextSequence, channel.NextBatchIndex, channel.SettledBelow, senders)
	}
	if r.NextStart != 0 {
		fmt.Fprintf(output, "Continue with --start %d\n", r.NextStart)
	}
}

func (a *application) newChannelCommand() *cobra.Command {
	return newParentCommand("channel", "Open and list a ledger's outgoing channels", a.newChannelOpenCommand(), a.newChannelListCommand())
}

func (a *application) newChannelOpenCommand() *cobra.Command {
	var key keyFlags
	var operation protocol.OpenChannel
	wait := waitFlags{until: client.StateExecuted}
	command := a.newLedgerCommand("open", "Open a channel to the other ledger and print its ID", func(ctx context.Context, ledger *client.Ledger) error {
		signed, err := signOpenChannel(ctx, ledger, key, operation)
		if err != nil {
			return err
		}
		return a.submitTransaction(ctx, ledger, signed, wait)
	})
	key.addFlags(command)
	wait.addTimeoutFlag(command)
	flags := command.Flags()
	flags.BoolVar(&operation.Ordered, "ordered", false, "deliver in sequence order; one expired packet closes the channel")
	flags.BoolVar(&operation.Shared, "shared", false, "let any account send on an ordered channel, and so close it")
	flags.StringVar(&operation.FeeDenom, "fee-denom", "", "`DENOM` in which to pay the minimum fee (default: the ledger's first)")
	return command
}

func signOpenChannel(ctx context.Context, ledger *client.Ledger, key keyFlags, operation protocol.OpenChannel) (_ protocol.SignedTransaction, err error) {
	operation.FeeDenom = cmp.Or(normalizeName(operation.FeeDenom), ledger.Config().Denoms[0].Name)
	if operation.Fee, err = ledger.Config().GetMinimumFee(operation.FeeDenom); err != nil {
		return nil, err
	}
	privateKey, err := key.loadKey()
	if err != nil {
		return nil, err
	}
	return ledger.SignOperation(ctx, privateKey, &operation, 0)
}

func (a *application) newChannelListCommand() *cobra.Command {
	request := &proofrelayv1.ListChannelsRequest{Limit: channelPageSize}
	command := a.newLedgerCommand("list", "List channels as one validator reports them, without proof", func(ctx context.Context, ledger *client.Ledger) error {
		var failures error
		for _, endpoint := range ledger.Endpoints() {
			result, err := listChannels(ctx, endpoint, request)
			if err == nil {
				return a.printReport(result)
			}
			failures = errors.Join(failures, fmt.Errorf("%s: %w", endpoint.URL, err))
		}
		return errors.Join(client.ErrUnavailable, failures)
	})
	command.Flags().Uint64Var(&request.FirstChannelId, "start", 0, "lowest channel `ID` to list")
	return command
}

func listChannels(ctx context.Context, endpoint *client.Endpoint, request *proofrelayv1.ListChannelsRequest) (channelsReport, error) {
	ctx, cancel := context.WithTimeout(ctx, endpointTimeout)
	defer cancel()
	response, err := endpoint.Service.ListChannels(ctx, connect.NewRequest(request))
	if err != nil {
		return channelsReport{}, err
	}
	result := channelsReport{Channels: []channelReport{}}
	for _, channel := range response.Msg.GetChannels() {
		result.Channels = append(result.Channels, channelReport{
			ChannelID: channel.GetChannelId(), Ordered: channel.GetOrdered(), Shared: channel.GetShared(), Opener: channel.GetOpener(),
			NextSequence: channel.GetNextSequence(), NextBatchIndex: channel.GetNextBatchIndex(),
			SettledBelow: channel.GetSettledBelow(), ClosedAt: channel.ClosedAt,
		})
	}
	if len(result.Channels) == channelPageSize {
		result.NextStart = result.Channels[channelPageSize-1].ChannelID + 1
	}
	return result, nil
}
