package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// A Rule names one check.
type Rule string

// The rules, by promise.
const (
	Lost       Rule = "lost"        // a saved note in a drained mailbox was never consumed
	LostCommit Rule = "lost-commit" // a chain ends before a transition that was certified
	Unpaid     Rule = "unpaid"      // a payment was saved, and no commit debited it

	Skipped       Rule = "skipped"        // a one-off fetch lacks a waiting note
	ConsumedTwice Rule = "consumed-twice" // two commits, or one twice, consumed a note
	Invented      Rule = "invented"       // a note appeared that nobody sent
	Altered       Rule = "altered"        // a note appeared with other content
	Misdelivered  Rule = "misdelivered"   // a note appeared in another mailbox
	PaidTwice     Rule = "paid-twice"     // two commits debited one idempotency key

	Fork     Rule = "fork"     // two transitions are committed at one number, or a hash link is broken
	Gap      Rule = "gap"      // a chain that was read to its end lacks a number
	Unsigned Rule = "unsigned" // a commit that no writer signed
	Balance  Rule = "balance"  // a commit's balances do not follow from its notes

	UncommittedLeaf Rule = "uncommitted-leaf" // a root folds what was not committed
	RootFork        Rule = "root-fork"        // neither of two roots extends the other
	RootWentBack    Rule = "root-went-back"   // a later read returned an older root
	InconsistentCut Rule = "inconsistent-cut" // a root holds a consumption and not its payment
	WrongMarks      Rule = "wrong-marks"      // a header's marks are not its notes' origins
	NotConserved    Rule = "not-conserved"    // a root's balances and notes in flight do not add up
	Unbacked        Rule = "unbacked"         // a desk took more from a wallet than it had paid that wallet
	Burned          Rule = "burned"           // a payment was consumed, and neither credited nor sent on
	Overcredited    Rule = "overcredited"     // a shop credited more for an order than was paid for it
	Overspent       Rule = "overspent"        // shops and recalls took more from a wallet than it had been paid
	WrongRecall     Rule = "wrong-recall"     // a payout was taken back twice, early, in part, or from an open account
	WrongPrice      Rule = "wrong-price"      // a take was filled below its least, or not at its maker's price

	RefusedAppeared Rule = "refused-appeared" // a refused write took effect
	OutcomeChanged  Rule = "outcome-changed"  // one idempotency key was both saved and refused
	HalfApplied     Rule = "half-applied"     // an output appeared, and its transition never committed
	OneLeg          Rule = "one-leg"          // a party to a trade paid or got its leg without the other
	NoMajority      Rule = "no-majority"      // a write was saved, or a root read, with no majority up
	Stalled         Rule = "stalled"          // nothing was saved for a long time with a majority up
)

var promiseOf = map[Rule]int{
	Lost: 1, LostCommit: 1, Unpaid: 1,
	Skipped: 2, ConsumedTwice: 2, Invented: 2, Altered: 2, Misdelivered: 2, PaidTwice: 2,
	Fork: 3, Gap: 3, Unsigned: 3, Balance: 3,
	UncommittedLeaf: 4, RootFork: 4, RootWentBack: 4, InconsistentCut: 4, WrongMarks: 4, NotConserved: 4, Unbacked: 4, Burned: 4,
	Overcredited: 4, Overspent: 4, WrongRecall: 4, WrongPrice: 4,
	RefusedAppeared: 5, OutcomeChanged: 5, HalfApplied: 5, OneLeg: 5, NoMajority: 5, Stalled: 5,
}

// A Violation is one breach of a rule.
type Violation struct {
	Rule    Rule   `json:"rule"`
	Promise int    `json:"promise"` // 1 to 5
	Detail  string `json:"detail"`  // names the note, transition or root
}

func (v Violation) String() string {
	return fmt.Sprintf("promise %d, %s: %s", v.Promise, v.Rule, v.Detail)
}

// examplesPerRule bounds a report, since one bug can break a rule for every note.
const examplesPerRule = 10

// A Report is the verdict on a record.
type Report struct {
	Violations int          `json:"violations"`
	Broken     map[Rule]int `json:"broken,omitempty"`   // violations of each rule
	Examples   []Violation  `json:"examples,omitempty"` // the first few of each
	Checked    Checked      `json:"checked"`
}

// Checked says how much a record gave the rules to work on.
type Checked struct {
	Notes    int `json:"notes"`   // distinct, direct or outputs
	Drained  int `json:"drained"` // saved notes in drained mailboxes
	Commits  int `json:"commits"`
	Fetches  int `json:"fetches"`
	Roots    int `json:"roots"`            // distinct
	Outages  int `json:"outages"`          // times that no majority was up
	Payments int `json:"payments"`         // distinct idempotency keys
	Repeats  int `json:"repeats"`          // further tries under those
	Credits  int `json:"credits"`          // of purchases or their parts, at shops
	Trades   int `json:"trades,omitempty"` // takes that were filled
	// Undecided counts drained notes and roots that depend on a transition whose
	// fate the record does not show. Reading each chain to its end leaves none.
	Undecided int `json:"undecided"`
}

func (c *checker) violate(rule Rule, detail string, args ...any) {
	r := &c.report
	r.Violations++
	r.Broken[rule]++
	if r.Broken[rule] <= examplesPerRule {
		r.Examples = append(r.Examples, Violation{rule, promiseOf[rule], fmt.Sprintf(detail, args...)})
	}
}

func (r *Report) sort() {
	slices.SortFunc(r.Examples, func(v, w Violation) int {
		return cmp.Or(cmp.Compare(v.Promise, w.Promise), cmp.Compare(v.Rule, w.Rule), cmp.Compare(v.Detail, w.Detail))
	})
}

// Err returns an error that shows the violations, if there are any.
func (r *Report) Err() error {
	if r.Violations == 0 {
		return nil
	}
	text := fmt.Sprintf("%d violations, such as:", r.Violations)
	for _, example := range r.Examples {
		text += "\n  " + example.String()
	}
	return errors.New(text)
}
