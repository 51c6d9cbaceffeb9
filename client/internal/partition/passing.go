package partition

import (
	"context"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// A shop that follows its mailbox serves today's customers while it drains a backlog. A second reader watches the far
// end, and takes only purchases. A teller has debited their money already, so no earlier note decides whether it is there.
// The first reader still comes to every note, and the intake lets each through once.
//
// A teller has no such reader. Any waiting note may freeze a wallet, cancel an order or fund it.

// A passingLane starts and stops that reader, as the first one falls behind and catches up.
type passingLane struct {
	wasBehind bool
	stop      func() // nil unless it runs
}

// steer follows each page of the first reader. One page alone is neither a backlog nor the end of one.
func (l *passingLane) steer(ctx, pass context.Context, w *Writer, box *mailbox.Reader, page *wire.Page) {
	switch {
	case l.stop == nil && l.wasBehind && box.InBacklog() && box.Filter == nil && w.isShop():
		l.stop = w.letPurchasesPass(ctx, pass, box.Lookout())
	case !l.wasBehind && !page.More:
		l.close()
	}
	l.wasBehind = box.InBacklog()
}

func (l *passingLane) close() {
	if l.stop != nil {
		l.stop()
		l.stop = nil
	}
}

func (w *Writer) isShop() bool { return w.account.Load() != nil && !w.isTeller() && !w.options.Opaque }

// letPurchasesPass runs the second reader. Once stop returns, all that it has sifted is in the queue, or the pass has ended.
func (w *Writer) letPurchasesPass(ctx, pass context.Context, lookout *mailbox.Lookout) (stop func()) {
	looking, cancel := context.WithCancel(ctx)
	end, silent := w.intake.BeginPassing(), new(remote.Silences)
	var running sync.WaitGroup
	running.Go(func() {
		for looking.Err() == nil {
			began := time.Now()
			page, err := lookout.Next(looking, w.intake.PassingFloor())
			if err == nil { // an outage is for the first reader to report
				w.passPurchases(ctx, looking, pass, page, silent)
			}
			if !lookout.LooksBack() {
				pause.For(looking, pollEvery-time.Since(began))
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
		lookout.Close()
		end()
	}
}

func (w *Writer) passPurchases(ctx, looking, pass context.Context, page *wire.Page, silent *remote.Silences) {
	purchases := w.purchasesIn(page)
	for i := range page.Runs {
		page.Runs[i].Notes = slices.DeleteFunc(page.Runs[i].Notes, func(n format.Note) bool { return purchases[n.ID] == nil })
	}
	a := w.intake.SiftPassing(pass, page)
	if len(a.Sealed) == 0 {
		return
	}
	for _, note := range a.Sealed {
		a.Opened = append(a.Opened, *purchases[note.ID])
	}
	if w.judge(ctx, a, silent) != nil {
		w.InLoop(w.restartIntake) // which lets these notes through again
		return
	}
	w.intake.PushAhead(looking, pass, a)
	w.Post(nil)
}

// purchasesIn opens the payments to this desk that its own treasury's tellers have passed on.
func (w *Writer) purchasesIn(page *wire.Page) map[format.NoteID]*api.Incoming {
	account := w.account.Load()
	id := account.ID(w.Client.Net)
	opened := api.OpenAll(w.Wallet.Seals, wallets.NotesOf(page, func(n *format.Note) bool {
		return n.Stamp != nil && !n.Stamp.IsBounce() && n.Stamp.Account == id && account.IsTeller(n.Stamp.Partition)
	}))
	purchases := make(map[format.NoteID]*api.Incoming, len(opened))
	for i := range opened {
		if note := &opened[i]; note.Kind == api.KindTransfer && note.Payee == w.Key.Address() && note.For != nil {
			purchases[note.ID] = note
		}
	}
	return purchases
}
