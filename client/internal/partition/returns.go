package partition

import (
	"cmp"
	"context"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// Anyone can make a writer owe returns, for nothing, and each takes a unit of the writer's own token.
// So returns get only a part of the token's rate. The others wait in the register, where a unit
// pays for many, and payers take turns. A forger then waits for its returns, and nobody else waits.
//
// But keys are free, so a forger can take any number of turns. A few new returns may therefore pass all that are held,
// and are paid for afterwards. Those of money that the writer knows to be real have an allowance that no stranger can use.

const (
	returnShare = 4 // returns get one part in so many of the token's rate
	returnBurst = 2 * time.Second
	returnEvery = 250 * time.Millisecond // one payer's turn
	passShare   = 4                      // each kind of new return may pass the held ones with one part in so many of the returns' rate
)

// returnPace limits how fast returns leave, and says whose turn it is. It is the loop's own.
type returnPace struct {
	limiter  *rate.Limiter
	passing  [booking.ReturnKinds]*rate.Limiter
	backlog  bool   // returns wait for their turn, so new ones must too
	lastHeld uint64 // the last transition that may have held one
	turn     string // the register's key at which the next release begins

	blocked     int       // how many mailboxes were known to be full at the last draft
	makeUpUntil time.Time // a full mailbox may have wasted the others' share, so Receive stays this long for them
}

// makesUp reports whether Receive must stay for held returns. A short run may be all that they get.
func (pace *returnPace) makesUp(now time.Time) bool {
	return pace.backlog && now.Before(pace.makeUpUntil)
}

func newReturnPace(tokenRate uint32) returnPace {
	perSecond := max(float64(tokenRate)/returnShare, 1)
	pace := returnPace{limiter: rate.NewLimiter(rate.Limit(perSecond), int(perSecond*returnBurst.Seconds())), turn: money.HeldTable}
	for kind := range pace.passing {
		pace.passing[kind] = rate.NewLimiter(rate.Limit(perSecond/passShare), max(int(perSecond/passShare), 1))
	}
	return pace
}

// untilRelease returns how long until held returns should be tried.
func (w *Writer) untilRelease(now time.Time) time.Duration {
	if w.duties.releaseAt.IsZero() || !w.roomForNotes() {
		return never
	}
	return max(w.duties.releaseAt.Sub(now), w.untilDisksHaveRoom(now))
}

// releaseBy has held returns tried at this time, unless that is due sooner.
func (w *Writer) releaseBy(when time.Time) {
	if w.duties.releaseAt.IsZero() || when.Before(w.duties.releaseAt) {
		w.duties.releaseAt = when
	}
}

// SendHeld waits until the only returns that a leaving desk holds are those for which the operators have no room.
func (w *Writer) SendHeld(ctx context.Context) error {
	w.InLoop(func() {
		clear(w.duties.blocked) // operators take a leaver's outputs for a full mailbox too
		w.duties.lowDisksUntil = time.Time{}
		w.releaseBy(w.Core.Now)
	})
	return w.Await(ctx, func() bool {
		now := w.Core.Now
		due := w.duties.returns.backlog && w.roomForNotes() && w.untilDisksHaveRoom(now) == 0 || w.untilRelease(now) <= 0
		return !due && !w.anyPending(func(*folder.Pending) bool { return true })
	})
}

// beginReturns says how many returns a draft may send, and gives held ones the first places.
func (w *Writer) beginReturns(now time.Time, d *booking.Draft) {
	pace := &w.duties.returns
	if len(w.duties.blocked) > pace.blocked {
		pace.makeUpUntil = now.Add(returnBurst)
	}
	pace.blocked = len(w.duties.blocked)
	d.Returns.Most = int(pace.limiter.TokensAt(now))
	for kind, limiter := range pace.passing {
		d.Returns.MayPass[kind] = int(limiter.TokensAt(now))
	}
	if w.untilRelease(now) <= 0 {
		w.releaseHeld(now, d)
	}
	if pace.backlog {
		d.Returns.Most = d.Returns.Sent
	}
}

// endReturns notes the returns of a draft that will be signed.
func (w *Writer) endReturns(now time.Time, d *booking.Draft) {
	pace := &w.duties.returns
	pace.limiter.AllowN(now, d.Returns.Sent)
	for kind, payers := range d.Returns.Passed {
		pace.passing[kind].AllowN(now, len(payers))
		pace.limiter.ReserveN(now, len(payers))
	}
	if d.Returns.Paced {
		pace.backlog, pace.lastHeld = true, w.Tip().Number+1
		w.releaseBy(now.Add(returnEvery))
	}
	if d.Returns.Holds {
		pace.lastHeld = w.Tip().Number + 1
		w.releaseBy(now.Add(blockedFor))
	}
}

// releaseHeld sends the held returns of the payers that are not known to be full, one each in turn.
func (w *Writer) releaseHeld(now time.Time, d *booking.Draft) {
	pace := &w.duties.returns
	more := len(w.Core.Pipeline()) > 0                         // which may hold some
	from, lapIsIdle := pace.turn, pace.turn == money.HeldTable // a lap from the first key that has found nothing is the last
	passed := map[format.Address]string{}                      // the register keeps a record until its release commits
	for hasRoom := d.Portion(); hasRoom() && d.HasRoom() && d.Returns.Sent < d.Returns.Most; {
		key, err := w.nextHeld(from)
		d.Failure = cmp.Or(d.Failure, err)
		switch {
		case key == "" && lapIsIdle:
			w.releasedAll(now, more)
			return
		case key == "":
			from, lapIsIdle = money.HeldTable, true
		case !w.duties.blocked[payerOf(key)].IsZero():
			more, from = true, max(key+"\x00", pastPayer(key))
		case key <= passed[payerOf(key)]:
			from = passed[payerOf(key)] + "\x00"
		default:
			before := d.Returns.Sent
			d.ReleaseHeld(key)
			from, passed[payerOf(key)] = key+"\x00", key
			if d.Returns.Sent > before {
				from, pace.turn, lapIsIdle = max(from, pastPayer(key)), pastPayer(key), false
			}
		}
	}
	if d.Returns.Sent >= d.Returns.Most { // otherwise the next transition goes on at once
		pace.backlog, w.duties.releaseAt = true, now.Add(returnEvery)
	}
}

// releasedAll sets the next try, once the register has no more to send. With more, it may have some later.
func (w *Writer) releasedAll(now time.Time, more bool) {
	pace := &w.duties.returns
	pace.backlog, pace.turn, w.duties.releaseAt = false, money.HeldTable, time.Time{}
	if more {
		w.releaseBy(now.Add(blockedFor))
	}
	if pace.lastHeld > w.State().Number && len(w.Core.Pipeline()) > 0 { // the register does not show those yet
		w.releaseBy(now.Add(returnEvery))
	}
}

// pastHeld comes after any recipient and note in a held key.
var pastHeld = strings.Repeat("\xff", len(format.Address{})+len(format.NoteID{})+1)

func (w *Writer) nextHeld(from string) (string, error) {
	return w.Book.Register.NextKey(from, money.HeldTable+pastHeld)
}

func payerOf(heldKey string) (payer format.Address) {
	copy(payer[:], heldKey[len(money.HeldTable):])
	return payer
}

// pastPayer returns a key between those of one payer's held returns and the next payer's.
func pastPayer(heldKey string) string {
	return heldKey[:min(len(heldKey), len(money.HeldTable)+len(format.Address{}))] + pastHeld
}
