package partition

import (
	"context"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/stack"
)

// Collect reads a wallet's advices, and opens its accounts, which makes their credits final. Money can be spent without it.
// It makes a transition only once ClearAt advices wait, and then consumes only those. Receive consumes every note at once.
// With a state folder it counts and consumes only advices that an earlier call has returned.
// A fenced writer goes on collecting, and leaves that to its successor. If none runs, open the writer again.
func (w *Writer) Collect(ctx context.Context) (wallets.Collected, error) {
	stack.Reserve()
	w.Wallet.Reading.Lock()
	defer w.Wallet.Reading.Unlock()
	state, g, err := w.Wallet.Survey(ctx, 0, 0)
	if err != nil {
		return wallets.Collected{}, err
	}
	state.Unclaimed = w.Wallet.ShowUse(ctx, g.Begun)
	fresh, remembers := g.Fresh, w.options.State != ""
	if remembers { // the next call can clear these, so none need be consumed before the application has it
		w.clear(ctx, g.Whole)
	}
	w.Wallet.With(func(p *wallets.Purse) {
		for i := range fresh {
			p.See(&fresh[i])
		}
	})
	if !remembers {
		w.clear(ctx, g.Whole)
	}
	news := slices.DeleteFunc(fresh, func(n api.Incoming) bool { return n.Advice == nil || n.Silent() || n.Advice.Repeat })
	for i := range news {
		news[i].BeforeRecovery = money.MayBeLost(slip.At(news[i].ID.Time()), g.Recovered)
	}
	if len(news) > 0 {
		w.storePurse()
	}
	return wallets.Collected{State: state, Advices: news}, nil
}

// storePurse has the state folder know what the application is about to be given, so that a crash does not make that new again.
func (w *Writer) storePurse() {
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
	if !w.mayOrder() {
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
	for wait := wallets.InquiryPatience; ctx.Err() == nil && w.mayOrder(); {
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
