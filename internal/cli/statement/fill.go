package statement

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"math/big"
	"slices"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/format/slip"
)

// A statement takes each transition from the writer's events, which have memos, and whatever those lack from the chain.

// Why a statement has a gap, where the chain cannot fill it.
const (
	gapDeleted       = "transitions up to this one were handled, and then deleted to keep the folder small"
	gapElsewhere     = "transitions up to this one were written with another --state, whose statement has their notes"
	gapPaidElsewhere = "payments up to this transition were made with another --state, whose statement has them"
)

// nearPostings is how many transitions are sooner read than leapt over.
const nearPostings = 512

// slowHead is how long the chain's head may take, before the operators are asked whether they can answer at all.
const slowHead = 50 * time.Millisecond

var errDown = errors.New("no majority of the operators can be reached")

// An eventLog yields a writer's events after a number. It first tells ends which transition is the last so far.
type eventLog func(after uint64, ends func(client.Leaf)) iter.Seq2[*deskd.Event, error]

// A ledger is what a statement is made from.
type ledger struct {
	*client.Client
	ctx     context.Context
	key     client.Key
	history eventLog
	warn    func(format string, args ...any)

	needsChain bool // it fails in an outage, and does not make do with the events

	endPeriod   func(end time.Time) error // has a running writer make a period final; it may be nil
	provisional bool                      // the period that it has answered for can still gain rows
}

// A statement is being written.
type statement struct {
	*ledger
	out      func(entry) error
	after    uint64 // it lists only what is later, or waits
	covered  uint64 // the last transition that it has dealt with
	entries  int
	balances map[string]string // after the last event; nil if they are not known
	gap      *entry            // of a row of transitions, which is written once that ends

	advised map[advice]bool // a repeated order is advised again
	purse   *purse
	waiting []entry // of the advices in the mailbox

	head   client.Header
	astray bool // the folder's last transition is not the chain's

	recovered time.Time // the operators' last recovery

	next      func() (*client.Posting, error, bool)
	stop      func()
	found     *client.Posting // the last one that was asked for
	read      uint64          // the last posting that next gave
	unreached error           // why the chain is not asked any more
}

// An advice names one change to a wallet's account.
type advice struct {
	treasury client.Hash
	entry    uint64
	ref      client.Ref
}

func (l *ledger) writeStatement(after, upTo uint64, write func(entry) error) error {
	st := &statement{ledger: l, out: write, after: after, stop: func() {}, advised: map[advice]bool{}}
	st.covered = after - min(after, l.firstNumber())
	defer func() { st.stop() }()
	st.head, st.unreached = l.headUnlessDown() // first, so that a running writer's events reach it
	st.readAccounts()
	if err := st.writeEarlier(); err != nil {
		return err
	}
	for event, err := range l.history(st.covered, st.compare) {
		if err == nil && (event.Number > upTo || st.isLost(event)) {
			break
		}
		if err == nil {
			err = st.add(event)
		}
		if err != nil {
			return err
		}
	}
	hasNothing := st.covered == 0
	if err := st.fill(min(st.head.Number, upTo), nil, gapElsewhere); err != nil {
		return err
	}
	err := st.writeWaiting(st.waiting)
	if err == nil && st.purse != nil && st.unreached == nil {
		err = st.writeWaiting(st.purse.unlisted())
	}
	switch err := errors.Join(err, st.endGap()); {
	case err != nil:
		return err
	case st.unreached != nil && (hasNothing || l.needsChain):
		return st.unreached
	case st.unreached != nil:
		l.warn("The chain could not be read, so this has only what the --state has: %s", command.Printable(st.unreached.Error()))
	case st.astray:
		l.warn("Only what the chain has is listed, since %v.", ErrFolderAstray)
	case st.entries == 0 && after == 0:
		l.warn("No notes are on record.")
	}
	return nil
}

// readAccounts reads the last recovery, and what a wallet's tellers have told it. It follows the first read of the head, and comes before any row.
func (st *statement) readAccounts() {
	if st.unreached == nil {
		st.recovered, st.unreached = st.LastRecovery(st.ctx, st.key.Address())
	}
	st.purse = st.readPurse()
	if st.purse != nil && st.after <= st.head.Number {
		st.covered = 0 // only the whole history tells which advices are repeats
	}
	st.waiting = st.waitingAdvices()
}

// headUnlessDown reads the chain's head, but gives up early if a majority of the operators turn its connections away.
func (l *ledger) headUnlessDown() (client.Header, error) {
	if l.needsChain {
		return l.Head(l.ctx, l.key, l.key.Address())
	}
	ctx, cancel := context.WithCancelCause(l.ctx)
	defer cancel(nil)
	defer time.AfterFunc(slowHead, func() {
		soon, stop := context.WithTimeout(ctx, time.Second) // silence may be a slow line, which the timeout is for
		defer stop()
		all := l.Status(soon).Operators
		up := slices.DeleteFunc(slices.Clone(all), func(o client.OperatorStatus) bool { return o.Err != nil })
		if len(up) <= len(all)/2 && soon.Err() == nil {
			cancel(errDown)
		}
	}).Stop()
	return l.Head(ctx, l.key, l.key.Address())
}

// compare asks whether the chain has the folder's last transition, and so all of them.
func (st *statement) compare(last client.Leaf) {
	ctx := st.ctx
	switch {
	case last.Number == 0 && errors.Is(st.unreached, errDown): // there is nothing to print, so the operators are worth a wait
		st.head, st.unreached = st.Head(ctx, st.key, st.key.Address())
		st.readAccounts()
	case st.unreached == nil && last.Hash != st.head.Hash(st.Network()):
		st.astray, st.unreached = st.Lacks(ctx, st.key, last)
	}
}

// isLost reports an event of a folder that is astray, unless the chain shows that transition too.
func (st *statement) isLost(event *deskd.Event) bool {
	switch {
	case !st.astray:
		return false
	case event.Number > st.head.Number:
		return true
	case event.Deleted: // it has no notes
		return false
	}
	posting := st.posting(event.Number)
	return posting == nil || posting.Hash != event.Hash
}

func (st *statement) add(event *deskd.Event) error {
	own, reason, before := entriesOf(event), gapElsewhere, st.balances
	st.balances = event.Balances
	switch {
	case event.Deleted:
		reason = gapDeleted
	case event.Rebuilt && event.Number == 1 && len(event.Balances) == 0 && st.unreached != nil: // it only joined
		st.covered = 1
		return nil
	case event.Rebuilt:
	case event.PaidElsewhere:
		reason = gapPaidElsewhere
	default:
		if event.Number > st.covered+1 {
			if err := st.fill(event.Number-1, nil, reason); err != nil {
				return err
			}
		}
		st.covered = event.Number
		if event.Time.IsZero() || !st.mayHaveAccounts() && explains(own, before, event.Balances) { // an event lacks the accounts' balances
			return st.write(own)
		}
		if posting := st.posting(event.Number); posting != nil {
			own = merged(own, posting)
		}
		return st.write(own)
	}
	return st.fill(event.Number, own, reason)
}

// explains reports whether some entries are all that led from one set of balances to another.
func explains(entries []entry, before, after map[string]string) bool {
	expected := maps.Clone(before)
	for _, e := range entries {
		if sign := signs[e.Kind]; sign != 0 && e.advice == 0 && e.Amount > 0 && expected != nil {
			sum, _ := new(big.Int).SetString(cmp.Or(expected[e.Asset], "0"), 10)
			amount := new(big.Int).SetUint64(e.Amount)
			expected[e.Asset] = sum.Add(sum, amount.Mul(amount, big.NewInt(sign))).String()
		}
	}
	return expected != nil && maps.Equal(expected, after)
}

var signs = map[string]int64{
	kindReceived: 1, kindRaised: 1, kindPaid: -1, kindLowered: -1, kindTakenBack: -1,
	kindOffered: -1, kindReleased: 1, kindTradedOut: -1, kindTradedIn: 1, kindReturned: -1,
}

// fill writes the transitions up to a number. It has some entries of the last already.
func (st *statement) fill(upTo uint64, own []entry, reason string) error {
	for st.covered < upTo {
		posting := st.posting(st.covered + 1)
		if posting == nil {
			break
		}
		st.covered = posting.Number
		var known []entry
		if posting.Number == upTo {
			known, own = own, nil
		}
		entries := merged(known, posting)
		if posting.Incomplete {
			st.gap = &entry{Number: posting.Number, Kind: kindGap, Reason: reason}
		}
		if err := st.write(entries); err != nil {
			return err
		}
	}
	if st.covered < upTo {
		st.covered, st.gap = upTo, &entry{Number: upTo, Kind: kindGap, Reason: reason}
	}
	return st.write(own)
}

// posting returns a transition's posting, or nil if the chain does not give it.
func (st *statement) posting(number uint64) *client.Posting {
	if st.found != nil && st.found.Number == number {
		return st.found
	}
	for fresh := false; st.unreached == nil; {
		if st.next == nil || number <= st.read || number > st.read+nearPostings {
			st.read, fresh = number-1, true
			st.stop()
			st.next, st.stop = iter.Pull2(st.Postings(st.ctx, st.key, st.read, 0))
		}
		posting, err, more := st.next()
		switch {
		case err != nil:
			st.unreached = err
		case more && posting.Number == number:
			st.read, st.found = number, posting
			return posting
		case more:
			st.read = posting.Number
		case fresh:
			return nil
		default: // the chain has grown since that reading began
			st.next = nil
		}
	}
	return nil
}

// A likeness is what an event and the chain both say of a note. Its party is the key that signed or got it,
// since whether a passed-on note counts as its wallet's depends on whom the reader trusts.
type likeness struct {
	kind, party, asset string
	amount             uint64
}

func (e entry) likeness() likeness {
	if e.isBanksWord() { // an event does not say which teller it went to
		return likeness{e.Kind, e.Party, e.Asset, e.Amount}
	}
	return likeness{e.Kind, cmp.Or(textOf(e.Via), e.Party), e.Asset, e.Amount}
}

func (e entry) isBanksWord() bool {
	return e.Kind == kindDeposited || e.Kind == kindReturned || e.Kind == kindSettled
}

// A telling is what an event that did not believe an advice and the chain both say of it.
type telling struct {
	ref    client.Ref
	sent   int64
	asset  string
	amount uint64
}

// merged returns some entries of a transition, and after them the movements that they lack.
// An advice that its consumer did not believe, and this reader does, gives its place to the movement.
func merged(known []entry, posting *client.Posting) []entry {
	listed, unbelieved := map[likeness]int{}, map[telling][]int{}
	for i, e := range known {
		listed[e.likeness()]++
		if e.Kind == kindUncredited && !e.Direct && e.Reason == slip.Untrusted.String() {
			told := telling{e.Ref, e.Sent.UnixMilli(), e.Asset, e.Amount}
			unbelieved[told] = append(unbelieved[told], i)
		}
	}
	for i := range posting.Movements {
		e := postedEntry(posting, &posting.Movements[i])
		told := telling{e.Ref, e.Time.UnixMilli(), e.Asset, e.Amount}
		if places := unbelieved[told]; e.advice > 0 && len(places) > 0 {
			known[places[0]], unbelieved[told] = e, places[1:]
		} else if like := e.likeness(); listed[like] > 0 {
			listed[like]--
		} else {
			known = append(known, e)
		}
	}
	for _, asset := range slices.Sorted(maps.Keys(posting.Adjusted)) {
		known = append(known, adjustment(posting, asset))
	}
	return known
}

func (st *statement) write(entries []entry) error {
	if len(entries) == 0 {
		return nil
	}
	if err := st.endGap(); err != nil {
		return err
	}
	for _, e := range entries {
		if e.advice > 0 {
			told := advice{e.Treasury, e.advice, e.Ref}
			if st.advised[told] {
				continue
			}
			st.advised[told] = true
		}
		if err := st.list(e); err != nil {
			return err
		}
	}
	return nil
}

func (st *statement) list(e entry) error {
	if st.purse != nil {
		st.purse.count(&e)
	}
	if !e.EarlierKey {
		e.Number += st.firstNumber()
	}
	if e.isBefore(st.after) {
		return nil
	}
	st.entries++
	if e.leg != nil {
		e.TradeID = e.leg.TradeID(st.key.Wallet())
	}
	e.BeforeRecovery = e.Note != nil && e.Time.Before(st.recovered)
	e.Untold = st.purse != nil && e.Kind == kindRaised && e.advice == 0
	return st.out(e)
}

// endGap comes before each row, and last.
func (st *statement) endGap() error {
	if st.needsChain && st.unreached != nil {
		return st.unreached
	}
	gap := st.gap
	if gap == nil {
		return nil
	}
	st.gap = nil
	return st.list(*gap)
}
