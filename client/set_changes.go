package client

import (
	"context"
	"fmt"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
)

// listSetChanges yields the unverified changes that endpoint lists, in ascending order. An error ends it.
func listSetChanges(ctx context.Context, endpoint *Endpoint) trust.SetChanges {
	return func(yield func(*lightclient.Header, error) bool) {
		query := new(proofrelayv1.ListValidatorSetChangesRequest)
		for changeCount := 0; changeCount < trust.MaxSetChanges; {
			page, err := listSetChangesMethod.callAt(ctx, endpoint, query)
			if err == nil && len(page.GetHeaders()) > apilimits.MaxValidatorSetChangesPerPage {
				err = fmt.Errorf("a page has %d set changes, which exceeds the limit", len(page.GetHeaders()))
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if len(page.GetHeaders()) == 0 {
				return
			}
			for _, encoded := range page.GetHeaders() {
				change, err := lightclient.DecodeHeader(encoded)
				if err == nil && change.Height() <= query.GetAfterHeight() {
					err = fmt.Errorf("set change at height %d follows height %d",
						change.Height(), query.GetAfterHeight())
				}
				if !yield(change, err) || err != nil {
					return
				}
				query.AfterHeight = change.Height()
				changeCount++
			}
		}
	}
}
