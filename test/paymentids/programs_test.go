package paymentids

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

type program string

const (
	programCommand    program = "command"
	programPayout     program = "payout"
	programCustody    program = "custody"
	programGo         program = "go"
	programTypeScript program = "typescript"
	// These two sign what release 0.4.0 did, without any lookup or claim: its SDKs the exact spelling, and its payout the normalized one.
	programOldSDK    program = "old-sdk"
	programOldPayout program = "old-payout"
)

// answer is what a program tells its user. Any other value describes a failure.
type answer string

const (
	answerPaid answer = "paid"
	// answerUnpaid permits a new ID.
	answerUnpaid  answer = "unpaid"
	answerRefused answer = "refused"
)

const (
	amount       = 1000
	custodyToken = "0123456789abcdef0123456789abcdef"
	tsxPath      = "../../node_modules/.bin/tsx"
)

// call is one payment or cancel by one program.
type call struct {
	program  program
	LedgerID string `json:"ledgerId"`
	ID       string `json:"id"`
	Receiver string `json:"receiver"`
	Denom    string `json:"denom"`
	IsCancel bool   `json:"isCancel"`
	// custodyURL names one of two services with separate databases.
	custodyURL string
	answer     answer
}

// runCalls runs all of calls at once.
func (n *network) runCalls(calls []*call) {
	var group sync.WaitGroup
	var typeScriptCalls []*call
	for _, c := range calls {
		switch c.program {
		case programTypeScript:
			typeScriptCalls = append(typeScriptCalls, c)
		case programCustody:
			group.Go(func() { c.answer = n.callCustody(c) })
		case programCommand, programPayout:
			group.Go(func() { c.answer = n.callCommand(c) })
		default:
			group.Go(func() { c.answer = convertStatus(n.callGo(c)) })
		}
	}
	n.callTypeScript(typeScriptCalls)
	group.Wait()
}

func (n *network) callCommand(c *call) answer {
	directory, err := os.MkdirTemp(n.Directory, "call")
	arguments := []string{"send", c.Receiver, fmt.Sprint(amount), c.Denom, "--id", c.ID}
	if c.IsCancel {
		arguments = []string{"cancel", "--id", c.ID}
	} else if c.program == programPayout {
		arguments = []string{"payout", filepath.Join(directory, "rows.csv")}
		err = errors.Join(err, os.WriteFile(arguments[1], fmt.Appendf(nil, "id,receiver,amount,denom\n%s,%s,%d,%s\n", c.ID, c.Receiver, amount, c.Denom), 0o600))
	}
	command := exec.CommandContext(n.ctx, n.Executable, append(arguments, "--ledger", c.LedgerID, "--key", n.GetAccountKeyPath("alice"), "--network", n.NetworkPath())...)
	command.Env = append(command.Environ(), "XDG_STATE_HOME="+directory)
	output, runErr := command.CombinedOutput()
	switch code := command.ProcessState.ExitCode(); {
	case code == 0 && c.IsCancel, code == 5, code == 13:
		return answerUnpaid
	case code == 0, code == 14:
		return answerPaid
	case code == 12, code == 3 && c.program == programPayout:
		return answerRefused
	default:
		return answer(fmt.Sprint(errors.Join(err, runErr), ": ", string(output)))
	}
}

func (c *call) buildRequest() client.TransferRequest {
	request := client.PaymentRequest{ID: c.ID, Receiver: c.Receiver, Denom: c.Denom, Amount: protocol.NewAmount(amount)}
	if c.program == programOldPayout {
		request.ID = strings.ToLower(c.ID)
	}
	return client.TransferRequest{PaymentRequest: request}
}

func (n *network) callGo(c *call) (*client.Status, error) {
	ledger, err := n.Client.GetLedger(c.LedgerID)
	if err != nil {
		return nil, err
	}
	request := c.buildRequest()
	cancel := client.CancelRequest{ID: request.ID, FeeDenom: c.Denom}
	var transaction *protocol.Transaction
	switch {
	case c.program == programGo && c.IsCancel:
		return ledger.CancelPayment(n.ctx, n.key.Signer(), cancel)
	case c.program == programGo:
		return ledger.Pay(n.ctx, n.key.Signer(), request, client.WaitOptions{})
	case c.IsCancel:
		transaction, err = ledger.BuildCancel(n.ctx, cancel)
	default:
		transaction, err = ledger.BuildPayment(n.ctx, request)
	}
	if err != nil {
		return nil, err
	}
	return ledger.SubmitAndWait(n.ctx, transaction.Sign(n.key), client.WaitOptions{})
}

func convertStatus(status *client.Status, err error) answer {
	switch {
	case errors.Is(err, client.ErrPaymentConflict):
		return answerRefused
	case err != nil:
		return answer(err.Error())
	default:
		return convertState(string(status.State))
	}
}

func convertState(state string) answer {
	switch state {
	case "executed", "paid":
		return answerPaid
	case "cancelled", "refunded":
		return answerUnpaid
	case "conflict", "PaymentConflictError":
		return answerRefused
	default:
		return answer(state)
	}
}

func (n *network) callTypeScript(calls []*call) {
	if len(calls) == 0 {
		return
	}
	encoded, err := json.Marshal(calls)
	require.NoError(n.t, err)
	path := filepath.Join(n.t.TempDir(), "calls.json")
	require.NoError(n.t, os.WriteFile(path, encoded, 0o600))
	command := exec.CommandContext(n.ctx, tsxPath, "testdata/pay.mts", n.NetworkPath(), n.GetAccountKeyPath("alice"), path)
	command.Stderr = n.t.Output()
	output, err := command.Output()
	var states []string
	if assert.NoError(n.t, err) && assert.NoError(n.t, json.Unmarshal(output, &states)) {
		for index, state := range states {
			calls[index].answer = convertState(state)
		}
	}
}

// startCustody returns the URL of a service with a new database.
func (n *network) startCustody() string {
	port, releasePort, err := devnet.ReservePorts(1)
	require.NoError(n.t, err)
	n.t.Cleanup(releasePort)
	directory, address := n.t.TempDir(), fmt.Sprint("127.0.0.1:", port)
	config := fmt.Sprintf("version = 1\nnetwork_file = %q\nkey_file = %q\ntoken_file = 'token'\ndatabase = 'custody.db'\nlisten_address = %q\n"+
		"withdrawals.validity = '6s'\n", n.NetworkPath(), n.GetAccountKeyPath("alice"), address)
	require.NoError(n.t, os.WriteFile(filepath.Join(directory, "token"), []byte(custodyToken), 0o600))
	require.NoError(n.t, os.WriteFile(filepath.Join(directory, "custody.toml"), []byte(config), 0o600))
	command := exec.CommandContext(n.t.Context(), n.Executable, "custody", "--config", "custody.toml")
	command.Dir, command.Stderr = directory, n.t.Output()
	require.NoError(n.t, command.Start())
	n.t.Cleanup(func() { _ = command.Wait() })
	return "http://" + address
}

// callCustody repeats its request until the result is final.
func (n *network) callCustody(c *call) answer {
	method, body := http.MethodPut, fmt.Sprintf(`{"ledger": %q, "receiver": %q, "denom": %q, "amount": "%d", "memo": ""}`, c.LedgerID, c.Receiver, c.Denom, amount)
	if c.IsCancel {
		method, body = http.MethodDelete, ""
	}
	var latest []byte
	for ; n.ctx.Err() == nil; _ = poll.Sleep(n.ctx, 200*time.Millisecond) {
		request, err := http.NewRequestWithContext(n.ctx, method, c.custodyURL+"/v1/withdrawals/"+c.ID+"?wait=5", strings.NewReader(body))
		if err != nil {
			return answer(err.Error())
		}
		request.Header.Set("Authorization", "Bearer "+custodyToken)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		latest, err = io.ReadAll(response.Body)
		var withdrawal struct{ State string }
		switch err := errors.Join(err, response.Body.Close(), json.Unmarshal(latest, &withdrawal)); {
		case err != nil:
		case response.StatusCode == http.StatusConflict:
			return answerRefused
		case response.StatusCode == http.StatusOK:
			return convertState(withdrawal.State)
		}
	}
	return answer("no final response: " + string(latest))
}
