package partition

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/chainread"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// askAgainAfter spaces out the tries of a question that fails.
const askAgainAfter = 250 * time.Millisecond

// asking has the answers to the questions of the rules of money, and the questions that are still open. It is the loop's own.
type asking struct {
	forever api.Answers
	forNow  api.Answers                   // for payments and duties, until none of those waits
	out     map[money.Need]bool           // what is being asked for them
	since   map[money.Need]time.Time      // when each question that is still open was first asked
	passed  map[format.Address]money.Need // the recipients whose payments are postponed for one of those

	rosterDue time.Time // when another read of the roster may begin; zero once the last has ended
}

func newAsking() asking {
	return asking{forever: api.Answers{}, forNow: api.Answers{}, out: map[money.Need]bool{}, since: map[money.Need]time.Time{}, passed: map[format.Address]money.Need{}}
}

func (a *asking) learn(need money.Need, answer money.Answer) {
	isMembersRole := need.Question == money.IsTeller && answer.Treasury != format.Hash{}
	if isMembersRole || answer.Yes && (need.Question == money.Joined || need.Question == money.Elder) {
		a.forever[need] = answer
	}
}

func (a *asking) knows(need money.Need) bool {
	_, forever := a.forever[need]
	_, forNow := a.forNow[need]
	return forever || forNow
}

// answer finds a fact. It runs outside the loop.
func (w *Writer) answer(ctx context.Context, need money.Need) (money.Answer, error) {
	if need.Question == money.Archived {
		return money.Answer{}, w.Reader.LookUp(ctx, layout.RecordPrefix+need.Key)
	}
	if need.Question == money.UsedAsWallet {
		used, err := w.Client.WasUsedAsWallet(ctx, w.Key, need.Desk)
		return money.Answer{Yes: used}, err
	}
	if need.Question == money.SignTurnedDown {
		at, err := w.Client.WhenSignWasTurnedDown(ctx, w.Key, need.Desk)
		return money.Answer{At: at}, err
	}
	if need.Question == money.IsTeller {
		return w.Client.AskWhetherTeller(ctx, need.Desk)
	}
	if need.Question == money.IsBank {
		bank, err := w.Client.IsBank(ctx, need.Desk)
		return money.Answer{Yes: bank}, err
	}
	if need.Question != money.Joined {
		return w.AnswerAboutDesk(ctx, need)
	}
	account := w.Account()
	joined, err := w.Client.HasJoined(ctx, account, need.Desk)
	if joined || err != nil {
		return money.Answer{Yes: joined}, err
	}
	// Only a majority knows of a desk that has just joined. Without one, a stale no is safe.
	ctx, cancel := context.WithTimeout(ctx, w.Client.Pool.Timeout/4)
	defer cancel()
	standing, err := w.Client.Standing(ctx, need.Desk, true)
	return money.Answer{Yes: err == nil && standing.Account == account.ID(w.Client.Net)}, nil
}

// askForDraft starts to find what a draft's payments and duties have waited for.
func (w *Writer) askForDraft(d *booking.Draft) {
	if !slices.ContainsFunc(d.Needs, func(n money.Need) bool { return n != booking.RosterRead }) { // which steady payouts always need
		clear(w.asking.forNow)
	}
	if len(d.Needs) == 0 {
		return
	}
	for _, need := range d.Needs {
		if need == booking.RosterRead {
			w.informQueued(d.Account)
		} else {
			w.askOnce(need)
		}
	}
	queued := w.Core.Queued() // or each desk's first payment would wait for a round trip of its own
	for _, p := range queued[:min(len(queued), format.MaxOutputs)] {
		for _, out := range p.Content.([]api.Outgoing) {
			need := money.Need{Question: money.Joined, Desk: out.To}
			_, answered := w.asking.forNow[need]
			if d.Account != nil && d.Account.Index(out.To) >= 0 && !answered && !w.asking.forever[need].Yes && !d.HasJoined(out.To) {
				w.askOnce(need)
			}
			for _, need := range d.LoneNeeds(&out) {
				if !w.asking.knows(need) {
					w.askOnce(need)
				}
			}
		}
	}
}

func (w *Writer) askOnce(need money.Need) {
	a := &w.asking
	if a.out[need] {
		return
	}
	a.out[need] = true
	if a.since[need].IsZero() {
		a.since[need] = w.Core.Now
	}
	go func() {
		answer, err := w.answer(w.Life, need)
		if err != nil { // an outage is for whoever waits to report
			pause.For(w.Life, askAgainAfter)
		}
		w.Post(func() {
			delete(a.out, need)
			if err == nil {
				delete(a.since, need)
				a.forNow[need] = answer
				a.learn(need, answer)
				w.resumePassed(need)
				w.Core.Unblocked()
			}
		})
	}()
}

// passIfSlow postpones a payment whose answer is late, since one shard's silence must not hold up those behind it.
func (w *Writer) passIfSlow(p *writer.Payment, need money.Need) {
	since, postpone := w.asking.since[need], w.Core.Postpone
	if need == booking.RosterRead { // which is not about the recipient
		since, postpone = p.Roster.Since, w.Core.PassOver
	}
	if !since.IsZero() && w.Core.Now.Sub(since) > rosterPatience {
		w.asking.passed[p.To] = need
		postpone(p.To)
	}
}

// resumePassed has the next draft take them, or it would find no use for the answer, and forget it.
func (w *Writer) resumePassed(answered money.Need) {
	for to, need := range w.asking.passed {
		if need == answered {
			w.Core.Resume(to)
			delete(w.asking.passed, to)
		}
	}
}

// askForNotes finds the answers for notes that a draft has set aside in a pass, and offers those again. It runs outside the loop.
func (w *Writer) askForNotes(pass context.Context, asides map[money.Need]*booking.Aside) {
	var group errgroup.Group
	group.SetLimit(remote.KeyQuestionsAtOnce)
	for need, all := range asides {
		group.Go(func() error {
			var parts sync.WaitGroup
			for _, waiting := range w.Reader.SplitByIndex(pass, need, all) {
				parts.Go(func() { w.askForAside(pass, need, waiting) })
			}
			parts.Wait()
			return nil
		})
	}
	_ = group.Wait() // each has reported its own error
}

func (w *Writer) askForAside(pass context.Context, need money.Need, waiting *booking.Aside) {
	if need.Question == money.MoneyIn {
		w.inspector().AwaitMoney(pass, waiting, func(some *booking.Aside) {
			w.offerAgain(pass, need, some, money.Answer{}, pass.Err())
		})
		return
	}
	answer, err := w.answerAside(pass, need, waiting)
	w.offerAgain(pass, need, waiting, answer, err)
}

func (w *Writer) offerAgain(
	pass context.Context, need money.Need, waiting *booking.Aside, answer money.Answer, err error,
) {
	for i := range waiting.Opened {
		note := &waiting.Opened[i]
		if api.BookingOf(note).Answers == nil {
			api.BookingOf(note).Answers = api.Answers{}
		}
		api.BookingOf(note).Answers[waiting.Needs[i]] = answer
	}
	w.Post(func() {
		if err == nil {
			w.asking.learn(need, answer)
		}
		w.intake.OfferAgain(pass, &waiting.Arrivals, err)
		w.retryPostponedLater()
	})
}

func (w *Writer) answerAside(ctx context.Context, need money.Need, waiting *booking.Aside) (money.Answer, error) {
	if need.Question == money.PricesIn {
		return money.Answer{}, w.inspector().Await(ctx, need.Question, waiting.Opened)
	}
	if need.Question != money.Archived {
		return w.answer(ctx, need)
	}
	return money.Answer{}, w.Reader.LookUp(ctx, chainread.NeededKeys(waiting.Needs)...) // which puts into the register what it finds
}
