package partition

import (
	"context"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/stack"
)

// A wallet consumes by itself the advices that its application has had, so that its mailbox stays short.

// clear does so if there are enough. The caller holds w.wallet.reading.
func (w *Writer) clear(ctx context.Context, fetched *wire.Page) {
	if !w.isClearingDue() {
		return
	}
	seen, taken := w.Wallet.Copy().Seen, map[format.NoteMark]bool{}
	keep := func(n *format.Note) bool {
		m := n.ID.Mark()
		clears := api.IsFromTeller(w.Client.Net, n) && len(seen[m]) > 0
		taken[m] = taken[m] || clears
		return clears
	}
	if w.receiveOnly(ctx, selection{keep, fetched}) == nil { // or else they wait for the next time
		w.Wallet.With(func(p *wallets.Purse) {
			maps.DeleteFunc(p.Seen, func(m format.NoteMark, _ api.CachedAdvice) bool { return taken[m] })
		})
	}
}

func (w *Writer) isClearingDue() (due bool) {
	w.Wallet.With(func(p *wallets.Purse) {
		due = w.mayClear() && !p.Desk && len(p.Seen) >= wallets.ClearAt && p.Clearable() >= wallets.ClearAt
	})
	return due
}

func (w *Writer) mayClear() bool { return w.Err() == nil && !w.IsFollowing() }

// ClearIfDue is clear for a wallet that has not looked lately. Another device may have consumed its advices, and must not be fenced for nothing.
// One that may not clear looks now and then too, since only a look shows which advices it can forget.
func (w *Writer) ClearIfDue(ctx context.Context) {
	grown := false
	w.Wallet.With(func(p *wallets.Purse) { grown = !w.mayClear() && len(p.Seen) >= 2*w.Wallet.Waited+wallets.ClearAt })
	if !grown && !w.isClearingDue() || !w.Wallet.Reading.TryLock() {
		return
	}
	defer w.Wallet.Reading.Unlock()
	if g, err := w.Wallet.Look(ctx, 0, 0); err == nil {
		w.clear(ctx, g.Whole)
	}
}

// Collect reads a wallet's advices, and opens its accounts, which makes their credits final. Money can be spent without it.
// It makes a transition only once ClearAt advices wait, and then consumes only those. Receive consumes every note at once.
// With a state folder it counts and consumes only advices that an earlier call has returned.
// A fenced writer goes on collecting, and leaves that to its successor. If none runs, open the writer again.
func (w *Writer) Collect(ctx context.Context) (wallets.Collected, error) { return w.collect(ctx, true) }

// Tidy is Collect for a caller that wants no advices. The new ones wait for the next Collect.
func (w *Writer) Tidy(ctx context.Context) (api.State, error) {
	collected, err := w.collect(ctx, false)
	return collected.State, err
}

func (w *Writer) collect(ctx context.Context, gives bool) (wallets.Collected, error) {
	stack.Reserve()
	w.Wallet.Reading.Lock()
	defer w.Wallet.Reading.Unlock()
	state, g, err := w.Wallet.Survey(ctx, 0, 0)
	if err != nil {
		return wallets.Collected{}, err
	}
	state.Unclaimed = w.Wallet.ShowUse(ctx, g.Begun)
	fresh, remembers := g.Fresh, w.options.State != ""
	var earlier []api.Incoming
	if gives {
		earlier, err = w.Wallet.UnseenEarlier(ctx)
	} else {
		fresh = slices.DeleteFunc(fresh, isNews)
	}
	if err != nil {
		return wallets.Collected{}, err
	}
	if remembers { // the next call can clear these, so none need be consumed before the application has it
		w.clear(ctx, g.Whole)
	}
	if err := w.markGiven(fresh, earlier); err != nil {
		return wallets.Collected{}, err
	}
	if !remembers {
		w.clear(ctx, g.Whole)
	}
	news := slices.DeleteFunc(append(earlier, fresh...), func(n api.Incoming) bool { return !isNews(n) })
	for i := range news {
		news[i].BeforeRecovery = money.MayBeLost(slip.At(news[i].ID.Time()), g.Recovered)
	}
	return wallets.Collected{State: state, Advices: news}, nil
}

func isNews(n api.Incoming) bool { return n.Advice != nil && !n.Silent() && !n.Advice.Repeat }

// markGiven records that the application has some notes. Close waits for it, and it fails after Close.
func (w *Writer) markGiven(notes, earlier []api.Incoming) error {
	marked := make(chan struct{})
	err := w.ordering.start(0, func(context.Context) {
		defer close(marked)
		w.Wallet.With(func(p *wallets.Purse) {
			for i := range notes {
				p.See(&notes[i])
			}
			for i := range earlier {
				p.SeenEarlier[earlier[i].ID.Mark()] = true
			}
		})
		if slices.ContainsFunc(notes, isNews) || len(earlier) > 0 {
			w.StorePurse()
		}
	})
	if err == nil {
		<-marked
	}
	return err
}

// StorePurse has the state folder know what the application is about to be given, so that a crash does not make that new again.
func (w *Writer) StorePurse() {
	if w.options.State == "" {
		return
	}
	w.Wallet.Storing.Lock()
	defer w.Wallet.Storing.Unlock()
	var edits []statestore.Edit
	w.Wallet.Mu.Lock()
	if !w.Wallet.Stored { // or the call before this one has done it
		edits, w.Wallet.Stored = append(edits, layout.Put(layout.PurseKey, w.Wallet.Purse.Code)), true
	}
	w.Wallet.Mu.Unlock()
	if !w.crashed.Load() {
		_ = w.Book.Write(edits...) // a folder that fails stops the writer, and must not hide a payment
	}
}

// openAccounts opens those that the writer's state does not show to be open, and reports whether it had to look.
// A failure is for the consuming that follows to report.
func (w *Writer) openAccounts(ctx context.Context, g wallets.Glance) (looked bool) {
	if !w.MayOrder() {
		return false
	}
	if p, known := w.Wallet.Written(ctx, 0); known {
		if state, err := p.State(ctx, w.Client, w.Key); err == nil && len(w.Wallet.Unsure(&p, &state, &g)) == 0 {
			return false
		}
	}
	ctx, cancel := context.WithTimeout(ctx, min(2*wallets.InquiryPatience, w.Client.Pool.Timeout))
	defer cancel()
	w.Wallet.Reading.Lock()
	defer w.Wallet.Reading.Unlock()
	_, _, _ = w.Wallet.Survey(ctx, wallets.SkimBytes, 0)
	return true
}

// keepAccountsOpen is openAccounts for as long as a wallet follows its mailbox.
func (w *Writer) keepAccountsOpen(ctx context.Context) {
	for wait := wallets.InquiryPatience; ctx.Err() == nil && w.MayOrder(); {
		_, advanced := w.Book.Head()
		if w.openAccounts(ctx, wallets.Glance{}) {
			pause.For(ctx, wait)
			wait = min(2*wait, time.Hour)
			continue
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

// showUseInTime is for a writer that follows its mailbox, and so may have no next use.
func (w *Writer) showUseInTime(ctx context.Context) {
	for w.MayOrder() && w.Client.ClaimPayments(ctx, w.Key) != nil && pause.For(ctx, wallets.InquiryPatience) {
	}
}

// showingUse has a payment that the operators have answered show the wallet's use, before it reports.
func (w *Writer) showingUse(done func(api.Result)) func(api.Result) {
	asked := time.Now()
	return func(result api.Result) {
		if w.MayOrder() && (result.Outcome == api.Saved || result.Outcome == api.Refused && !api.Passing(result.Err) || !result.Acked.IsZero()) {
			ctx, cancel := context.WithTimeoutCause(w.ordering.life, max(w.Client.Pool.Timeout-time.Since(asked), pool.Grace), link.ErrTimeout)
			defer cancel()
			w.Wallet.ShowUse(ctx, result.Outcome == api.Saved && result.Number > 0)
		}
		done(result)
	}
}
