package events

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	defaultPageLength = 1000
	maxPageLength     = 10_000
	maxWaitSeconds    = 30
	// PollInterval is how often a waiting reader looks for the events of any replica.
	PollInterval = 50 * time.Millisecond
)

// Page is the response of GET /v1/events.
type Page struct {
	Events []Event `json:"events"`
	// Cursor resumes after Events.
	Cursor string `json:"cursor"`
	// IsRewound means that the database has lost events that the request's cursor had passed.
	IsRewound bool `json:"is_rewound"`
}

// AddRoutes adds GET /v1/events.
func AddRoutes(router *httpapi.Router, db *database.DB) {
	router.Handle("GET /v1/events", func(request *http.Request) (int, any, error) {
		query, err := httpapi.ParseQuery(request, "cursor", "limit", "wait")
		limit, limitErr := httpapi.ParseInteger(query, "limit", defaultPageLength, 1, maxPageLength)
		waitSeconds, waitErr := httpapi.ParseInteger(query, "wait", 0, 0, maxWaitSeconds)
		if err := cmp.Or(err, limitErr, waitErr); err != nil {
			return 0, nil, err
		}
		deadline := time.Now().Add(time.Duration(waitSeconds) * time.Second)
		var page Page
		err = poll.RepeatStep(request.Context(), PollInterval, func() (isDone bool, err error) {
			page, err = ReadPage(request.Context(), db, query.Get("cursor"), int(limit))
			return len(page.Events) > 0 || page.IsRewound || !time.Now().Before(deadline), err
		})
		return http.StatusOK, page, err
	})
}

// ReadPage returns up to limit events that follow cursorText.
func ReadPage(ctx context.Context, db *database.DB, cursorText string, limit int) (Page, error) {
	current, err := parseCursor(cursorText)
	if err != nil {
		return Page{}, err
	}
	for isRewound := false; ; isRewound = true {
		// The checkpoints and the events must come from one snapshot, because a failover may separate two reads.
		var batch database.Batch
		tokens := make(map[int64]int64)
		for _, passed := range current {
			batch.Query(func(row database.Row) error {
				var token int64
				err := row.Scan(&token)
				tokens[passed.position] = token
				return err
			}, `SELECT token FROM events WHERE position = $1`, passed.position)
		}
		page := Page{Events: []Event{}, IsRewound: isRewound}
		var last checkpoint
		batch.Query(func(row database.Row) error {
			event, err := scanEvent(row, &last.position, &last.token)
			page.Events = append(page.Events, event)
			return err
		}, `SELECT position, token, `+eventColumns+` FROM events WHERE position > $1 ORDER BY position LIMIT $2`, current.getPosition(), limit)
		if err := db.Read(ctx, &batch); err != nil {
			return Page{}, err
		}
		retained := slices.DeleteFunc(slices.Clone(current), func(passed checkpoint) bool {
			token, isPresent := tokens[passed.position]
			return !isPresent || token != passed.token
		})
		if len(retained) < len(current) {
			current = retained
			continue
		}
		if len(page.Events) > 0 {
			current = current.advanceTo(last)
		}
		page.Cursor = current.String()
		return page, nil
	}
}
