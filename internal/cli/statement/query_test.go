package statement

import (
	"testing"
	"time"
)

func TestAPeriodOfDaysHasAllOfItsLast(t *testing.T) {
	q, err := parseQuery(map[string]string{"from": "2027-01-31", "to": "2027-01-31"}, "--", time.Now())
	if err != nil || !q.from.Equal(time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)) || q.to.Sub(q.from) != 24*time.Hour {
		t.Errorf("the day is from %v to %v: %v", q.from, q.to, err)
	}
}
