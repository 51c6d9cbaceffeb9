package statement

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
)

// A query says which rows a statement has. The command's flags and the API's parameters have the same names.
type query struct {
	after    uint64
	from, to time.Time // the period has the first, and not the second; either may be zero
	party    client.Address
	wallet   client.Address
	balances bool
}

func (q *query) hasPeriod() bool { return !q.from.IsZero() || !q.to.IsZero() }

// spans reports whether a time is in the period.
func (q *query) spans(t time.Time) bool {
	return !t.Before(q.from) && (q.to.IsZero() || t.Before(q.to))
}

func (q *query) hasBalances() bool {
	return q.balances || q.hasPeriod() || q.wallet != client.Address{}
}

// readQuery is parseQuery by the network's time. It asks for that only once the query is known to be sound, and to need it.
func readQuery(ctx context.Context, c *client.Client, given map[string]string, prefix string) (query, error) {
	q, err := parseQuery(given, prefix, time.Now())
	if err != nil || !q.hasPeriod() {
		return q, err
	}
	now, err := c.Now(ctx)
	if err != nil {
		return q, err
	}
	return parseQuery(given, prefix, now)
}

// parseQuery spells a name in its errors with the prefix.
func parseQuery(given map[string]string, prefix string, now time.Time) (q query, err error) {
	for _, name := range slices.Sorted(maps.Keys(given)) {
		switch text := given[name]; name {
		case "after":
			q.after, err = strconv.ParseUint(text, 10, 64)
		case "from":
			q.from, err = parseMoment(text, now, 0)
		case "to":
			q.to, err = parseMoment(text, now, 24*time.Hour)
		case "party":
			q.party, err = client.ParseAddress(text)
		case "wallet":
			q.wallet, err = client.ParseAddress(text)
		case "balances":
			q.balances, err = strconv.ParseBool(text)
		default:
			err = errors.New("there is no such parameter")
		}
		if err != nil {
			return q, fmt.Errorf("%w: %s%.40s: %.300s", client.ErrInvalid, prefix, command.Printable(name), err.Error())
		}
	}
	if !q.to.IsZero() && !q.from.Before(q.to) {
		return q, fmt.Errorf("%w: %sfrom must be before %[2]sto", client.ErrInvalid, prefix)
	}
	return q, nil
}

// lostPlus matches a zone whose sign a URL has turned into a space.
var lostPlus = regexp.MustCompile(`(T.*) (\d\d:\d\d)$`)

// parseMoment takes a bare date for so long after the start of that day.
func parseMoment(text string, now time.Time, intoDay time.Duration) (time.Time, error) {
	moment, err := time.Parse(time.RFC3339, lostPlus.ReplaceAllString(text, "$1+$2"))
	if day, dayErr := time.Parse(time.DateOnly, text); dayErr == nil {
		moment, err = day.Add(intoDay), nil
	} else if ago, agoErr := time.ParseDuration(text); agoErr == nil && ago >= 0 {
		moment, err = now.Add(-ago).Truncate(time.Millisecond), nil
	}
	if year := moment.UTC().Year(); err != nil || year < 1970 || year > 9999 {
		return moment, fmt.Errorf("%.60q is not a day in UTC such as 2027-01-31, a time such as 2027-01-31T17:00:00+01:00, or how long ago, such as 90m", text)
	}
	return moment.UTC(), nil
}

// wants reports whether a row is of the party. Any party's may be in a gap.
func (q *query) wants(e *entry) bool {
	return q.party == client.Address{} || e.Kind == kindGap || e.Payee == q.party || e.Via == q.party || e.Party == q.party.String()
}
