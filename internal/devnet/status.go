package devnet

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	statusTimeout       = 2 * time.Second
	healthUpdateTimeout = 10 * time.Second
	readyPollInterval   = 100 * time.Millisecond
)

// ProcessStatus is the state of one process.
type ProcessStatus struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// PID is 0 unless the process runs on this machine.
	PID        int    `json:"pid,omitempty"`
	APIAddress string `json:"api_address,omitempty"`
	// Running is true if the process runs on this machine or answers at APIAddress.
	Running bool `json:"running"`
	// Ready is a validator's or a gateway's own claim that it can do its job, as at /readyz. Height is a validator's.
	Ready  bool   `json:"ready,omitempty"`
	Height uint64 `json:"height,omitempty"`
	// isSynced is a validator's claim that it has caught up, which also holds on a halted ledger.
	isSynced bool
}

// GetStatus returns the state of each of Processes.
func (d *Devnet) GetStatus(ctx context.Context) ([]ProcessStatus, error) {
	httpClient, err := client.NewHTTPClient(new(client.Network))
	if err != nil {
		return nil, err
	}
	defer httpClient.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([]ProcessStatus, len(d.Processes))
	var group sync.WaitGroup
	for index, process := range d.Processes {
		group.Go(func() { statuses[index] = process.getStatus(ctx, httpClient) })
	}
	group.Wait()
	return statuses, nil
}

func (p *Process) getStatus(ctx context.Context, httpClient *http.Client) ProcessStatus {
	status := ProcessStatus{Name: p.Name, Role: p.Role, PID: p.PID(), APIAddress: p.APIAddress}
	status.Running = status.PID != 0
	if !p.Role.HasReadiness() || (p.Host == "" && !status.Running) {
		return status
	}
	if p.Role == RoleGateway {
		status.Ready = isReady(ctx, p.MetricsAddress)
		status.Running = status.Running || status.Ready
		return status
	}
	service := proofrelayv1connect.NewLedgerServiceClient(httpClient, "http://"+p.APIAddress)
	response, err := service.GetStatus(ctx, connect.NewRequest(new(proofrelayv1.GetStatusRequest)))
	// A different key means that the port belongs to a validator of another devnet.
	if err == nil && response.Msg.GetPublicKey() == p.PublicKey.String() {
		status.Running = true
		status.isSynced = response.Msg.GetReady()
		status.Ready = status.isSynced && response.Msg.GetNotReadyReason() == ""
		status.Height = response.Msg.GetHeight()
	}
	return status
}

// HasReadiness reports whether a process of role r says when it has caught up.
func (r Role) HasReadiness() bool { return r == RoleValidator || r == RoleGateway }

func isReady(ctx context.Context, metricsAddress string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+metricsAddress+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// WaitUntilReady returns once every validator has caught up and finalized a block, every ledger advances, and
// every gateway is current. It fails, with the end of the log, as soon as one of them on this machine has exited.
func (d *Devnet) WaitUntilReady(ctx context.Context) error {
	for {
		pendingNames, err := d.listPendingProcesses(ctx)
		if err != nil {
			return err
		}
		if len(pendingNames) == 0 {
			d.waitForHealthUpdates(ctx)
			return nil
		}
		if err := poll.Sleep(ctx, readyPollInterval); err != nil {
			return fmt.Errorf("processes %v are not ready: %w", pendingNames, err)
		}
	}
}

// waitForHealthUpdates lets every validator notice that its ledger advances. One that is unhealthy for another reason
// costs healthUpdateTimeout, and shows in GetStatus.
func (d *Devnet) waitForHealthUpdates(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, healthUpdateTimeout)
	defer cancel()
	_ = poll.WaitUntil(ctx, readyPollInterval, func() bool {
		statuses, _ := d.GetStatus(ctx)
		return !slices.ContainsFunc(statuses, func(status ProcessStatus) bool { return status.isSynced && !status.Ready })
	})
}

func (d *Devnet) listPendingProcesses(ctx context.Context) (names []string, err error) {
	statuses, err := d.GetStatus(ctx)
	isAdvancing := make(map[string]bool)
	for index, status := range statuses {
		if status.Role == RoleValidator && status.Ready {
			isAdvancing[d.Processes[index].LedgerID] = true
		}
	}
	for index, status := range statuses {
		switch process := d.Processes[index]; {
		case !process.Role.HasReadiness():
		case process.Host == "" && !status.Running:
			return nil, fmt.Errorf("%s has exited; %s ends with:\n%s", process.Name, process.LogPath(), process.ReadLogTail())
		case process.Role == RoleGateway && !status.Ready,
			process.Role == RoleValidator && (!status.isSynced || status.Height == 0 || !isAdvancing[process.LedgerID]):
			names = append(names, process.Name)
		}
	}
	return names, err
}
