package database

import (
	"strconv"
	"strings"
)

// listLengths are the numbers of items in one statement. Few distinct lengths keep the number of prepared statements low.
var listLengths = []int{64, 8, 1}

// List is a statement with a list of any length, such as the rows of an INSERT or the values of an IN. It runs several times
// faster than one statement per item.
//
// The listed column of an IN must be the first of its index. PostgreSQL keeps the plan that it chose for a small table, and
// that plan may use only the columns before the listed one, and so read all of their rows for each statement.
type List struct {
	// Query has one "..." in place of the list. Its parameters $1, $2 and so on are those that all items share.
	Query string
	// Item is one element of the list, with a "?" for each of its own parameters.
	Item string
}

// QueryList adds the statements that apply list to items, which has the parameters of one item after another. visit may be nil.
func (b *Batch) QueryList(visit func(Row) error, list List, items []any, shared ...any) {
	itemSize := strings.Count(list.Item, "?")
	for _, length := range listLengths {
		size := length * itemSize
		if len(items) < size {
			continue
		}
		query := list.expandQuery(length, len(shared))
		for ; len(items) >= size; items = items[size:] {
			b.Query(visit, query, append(shared[:len(shared):len(shared)], items[:size]...)...)
		}
	}
}

func (l List) expandQuery(length, sharedCount int) string {
	var expanded strings.Builder
	for index, part := range strings.Split(strings.Repeat(", "+l.Item, length)[len(", "):], "?") {
		if index > 0 {
			expanded.WriteString("$" + strconv.Itoa(sharedCount+index))
		}
		expanded.WriteString(part)
	}
	return strings.Replace(l.Query, "...", expanded.String(), 1)
}
