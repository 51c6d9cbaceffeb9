package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// The rules stop at a fact that only the operators have. The writer asks for it outside the loop, and offers the step again.
// A note waits aside meanwhile, and carries the answers that were found for it. So it holds up no other.

// answers are facts that the operators have given.
type answers map[money.Need]money.Answer

// askAgainAfter spaces out the tries of a question that fails.
const askAgainAfter = 250 * time.Millisecond

// asking is the loop's state of that.
type asking struct {
	forever answers
	forNow  answers                  // for payments and duties, until none of those waits
	out     map[money.Need]bool      // what is being asked for them
	since   map[money.Need]time.Time // when each question that is still open was first asked
	passed  map[Address]money.Need   // the recipients whose payments are postponed for one of those

	rosterDue time.Time // when another read of the roster may begin; zero once the last has ended
}

func newAsking() asking {
	return asking{forever: answers{}, forNow: answers{}, out: map[money.Need]bool{}, since: map[money.Need]time.Time{}, passed: map[Address]money.Need{}}
}

func (a *asking) learn(need money.Need, answer money.Answer) {
	if answer.Yes && (need.Question == money.Joined || need.Question == money.Elder) {
		a.forever[need] = answer
	}
}

// answer finds a fact. It runs outside the loop.
func (w *Writer) answer(ctx context.Context, need money.Need) (money.Answer, error) {
	if need.Question == money.Archived {
		return money.Answer{}, w.lookUp(ctx, layout.RecordPrefix+need.Key)
	}
	if need.Question == money.UsedAsWallet {
		used, err := w.client.wasUsedAsWallet(ctx, w.key, need.Desk)
		return money.Answer{Yes: used}, err
	}
	if need.Question != money.Joined {
		return w.answerAboutDesk(ctx, need)
	}
	account := w.account.Load()
	joined, err := w.client.HasJoined(ctx, account, need.Desk)
	if joined || err != nil {
		return money.Answer{Yes: joined}, err
	}
	// Only a majority knows of a desk that has just joined. Without one, a stale no is safe.
	ctx, cancel := context.WithTimeout(ctx, w.client.pool.Timeout/4)
	defer cancel()
	standing, err := w.client.standing(ctx, need.Desk, true)
	return money.Answer{Yes: err == nil && standing.Account == account.ID(w.client.net)}, nil
}

// askForDraft starts to find what a draft's payments and duties have waited for.
func (w *Writer) askForDraft(d *draft) {
	if !slices.ContainsFunc(d.needs, func(n money.Need) bool { return n != rosterRead }) { // which steady payouts always need
		clear(w.asking.forNow)
	}
	if len(d.needs) == 0 {
		return
	}
	for _, need := range d.needs {
		if need == rosterRead {
			w.informQueued(d.account)
		} else {
			w.askOnce(need)
		}
	}
	queued := w.core.Queued() // or each desk's first payment would wait for a round trip of its own
	for _, p := range queued[:min(len(queued), format.MaxOutputs)] {
		for _, out := range p.Content.([]Outgoing) {
			need := money.Need{Question: money.Joined, Desk: out.To}
			_, answered := w.asking.forNow[need]
			if d.account != nil && d.account.Index(out.To) >= 0 && !answered && !w.asking.forever[need].Yes && !d.hasJoined(out.To) {
				w.askOnce(need)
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
		a.since[need] = w.core.Now
	}
	go func() {
		answer, err := w.answer(w.life, need)
		if err != nil { // an outage is for whoever waits to report
			pause.For(w.life, askAgainAfter)
		}
		w.post(func() {
			delete(a.out, need)
			if err == nil {
				delete(a.since, need)
				a.forNow[need] = answer
				a.learn(need, answer)
				w.resumePassed(need)
				w.core.Unblocked()
			}
		})
	}()
}

// passIfSlow postpones a payment whose answer is late, since one shard's silence must not hold up those behind it.
func (w *Writer) passIfSlow(p *writer.Payment, need money.Need) {
	since, postpone := w.asking.since[need], w.core.Postpone
	if need == rosterRead { // which is not about the recipient
		since, postpone = p.Roster.Since, w.core.PassOver
	}
	if !since.IsZero() && w.core.Now.Sub(since) > rosterPatience {
		w.asking.passed[p.To] = need
		postpone(p.To)
	}
}

// resumePassed has the next draft take them, or it would find no use for the answer, and forget it.
func (w *Writer) resumePassed(answered money.Need) {
	for to, need := range w.asking.passed {
		if need == answered {
			w.core.Resume(to)
			delete(w.asking.passed, to)
		}
	}
}

// An aside is the notes that wait for one answer, or for one search of the archive.
type aside struct {
	arrivals
	needs []money.Need // of each
}

// askForNotes finds the answers for notes that a draft has set aside in a pass, and offers those again. It runs outside the loop.
func (w *Writer) askForNotes(pass context.Context, asides map[money.Need]*aside) {
	var group errgroup.Group
	group.SetLimit(keyQuestionsAtOnce)
	for need, all := range asides {
		group.Go(func() error {
			var parts sync.WaitGroup
			for _, waiting := range w.split(pass, need, all) {
				parts.Go(func() { w.askForAside(pass, need, waiting) })
			}
			parts.Wait()
			return nil
		})
	}
	_ = group.Wait() // each has reported its own error
}

func (w *Writer) askForAside(pass context.Context, need money.Need, waiting *aside) {
	answer, err := w.answerAside(pass, need, waiting)
	for i := range waiting.opened {
		note := &waiting.opened[i]
		if note.answers == nil {
			note.answers = answers{}
		}
		note.answers[waiting.needs[i]] = answer
	}
	w.post(func() {
		if err == nil {
			w.asking.learn(need, answer)
		}
		w.intake.offerAgain(pass, &waiting.arrivals, err)
		w.retryPostponedLater()
	})
}

// split parts the notes whose records the archive's index lacks from the others, which need old history that may be out of reach.
func (w *Writer) split(ctx context.Context, need money.Need, all *aside) []*aside {
	if need.Question != money.Archived || len(all.needs) < 2 || !w.isIndexed(ctx, all.needs...) {
		return []*aside{all}
	}
	parts := map[bool]*aside{}
	for i, need := range all.needs {
		indexed := w.isIndexed(ctx, need) // from the pages that were just read
		parts[indexed] = cmp.Or(parts[indexed], new(aside))
		parts[indexed].add(&all.arrivals, i, need)
	}
	return slices.Collect(maps.Values(parts))
}

// isIndexed reports whether the archive's index is known to have any of some records. An error is for their search to report.
func (w *Writer) isIndexed(ctx context.Context, needs ...money.Need) bool {
	w.book.forgetting.turning.RLock()
	defer w.book.forgetting.turning.RUnlock()
	_, end := w.book.gap.bounds()
	finder, err := w.finder(ctx, end)
	if err != nil || finder == nil {
		return false
	}
	numbers, err := finder.Find(ctx, w.shelf().hashesOf(neededKeys(needs)))
	return err == nil && len(numbers) > 0
}

func neededKeys(needs []money.Need) []string {
	keys := make([]string, len(needs))
	for i, need := range needs {
		keys[i] = layout.RecordPrefix + need.Key
	}
	return keys
}

func (s *aside) add(a *arrivals, i int, need money.Need) {
	s.opened, s.places, s.sizes = append(s.opened, a.opened[i]), append(s.places, a.places[i]), append(s.sizes, a.sizes[i])
	s.needs = append(s.needs, need)
}

func (w *Writer) answerAside(ctx context.Context, need money.Need, waiting *aside) (money.Answer, error) {
	if need.Question != money.Archived {
		return w.answer(ctx, need)
	}
	return money.Answer{}, w.lookUp(ctx, neededKeys(waiting.needs)...) // which puts into the register what it finds
}
