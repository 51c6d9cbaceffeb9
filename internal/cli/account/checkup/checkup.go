// Package checkup judges whether a network and a treasury are fit to hold real money.
package checkup

import (
	"fmt"
	"time"
)

// renewWithin is the notice that the alerts give of anything that expires.
const renewWithin = 14 * 24 * time.Hour

// A Finding is something to mend before going live.
type Finding struct {
	Check string `json:"check"`
	What  string `json:"what"`
	Do    string `json:"what_to_do"`
}

// A Report gathers the findings of the checks that are its methods.
type Report struct {
	Findings []Finding
	Now      time.Time
}

func (r *Report) add(check, do, what string, args ...any) {
	r.Findings = append(r.Findings, Finding{check, fmt.Sprintf(what, args...), do})
}

// expiring reports a thing that ends soon, or has ended.
func (r *Report) expiring(check, do, thing string, end time.Time) {
	if end.Before(r.Now) {
		r.add(check, do, "%s expired at %s.", thing, end.UTC().Format(time.RFC3339))
	} else if end.Sub(r.Now) < renewWithin {
		r.add(check, do, "%s expires at %s.", thing, end.UTC().Format(time.RFC3339))
	}
}
