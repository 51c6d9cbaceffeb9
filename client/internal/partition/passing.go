package partition

import (
	"context"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// At a shop that follows its mailbox, purchases pass other notes. A teller has debited their money already, so no
// earlier note decides whether it is there. They pass in two places:
//   - Judging an outsider's note takes a round trip, and most pages of a busy shop have one.
//   - Behind a backlog, a second reader watches the far end, and takes only purchases.
//     The first reader still comes to every note, and the intake lets each through once.
//
// No order passes at a teller. Any waiting note may freeze a wallet, cancel an order or fund it.

// gatherBytes is how much may gather behind the notes that are being judged, before the fetch waits.
const gatherBytes = 1 << 20

// admitPurchases takes them out of each page, and hands on the other notes in their order.
// Those gather while the last are judged, so that they share one round trip.
func (j *judges) admitPurchases(ctx context.Context, pages chan *booking.Arrivals) chan *booking.Arrivals {
	others, silent := make(chan *booking.Arrivals), new(remote.Silences)
	go func() {
		defer close(others)
		var gathered *booking.Arrivals
		for pages != nil || gathered != nil {
			in, out := pages, others
			if gathered == nil {
				out = nil
			} else if gathered.Bytes() >= gatherBytes {
				in = nil
			}
			select {
			case out <- gathered:
				gathered = nil
			case a, more := <-in:
				if !more {
					pages = nil
					continue
				}
				if purchases := a.Extract(j.w.purchaseTest()); len(purchases.Opened) > 0 {
					j.admit(ctx, purchases, silent)
				}
				gathered = gathered.Then(a)
			}
		}
	}()
	return others
}

// purchaseTest returns what tells a payment to this desk that one of its own treasury's tellers has passed on.
func (w *Writer) purchaseTest() func(*api.Incoming) bool {
	byTeller := w.tellerTest()
	return func(n *api.Incoming) bool {
		return n.Kind == api.KindTransfer && n.Payee == w.Key.Address() && n.For != nil && byTeller(n.Stamp)
	}
}

func (w *Writer) tellerTest() func(*format.Stamp) bool {
	account := w.Account()
	id := account.ID(w.Client.Net)
	return func(s *format.Stamp) bool {
		return s != nil && !s.IsBounce() && s.Account == id && account.IsTeller(s.Partition)
	}
}

// A passingLane starts and stops the second reader, as the first one falls behind and catches up.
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

func (l *passingLane) runs() bool { return l.stop != nil }

func (l *passingLane) close() {
	if l.stop != nil {
		l.stop()
		l.stop = nil
	}
}

func (w *Writer) isShop() bool { return w.Account() != nil && !w.IsTeller() && !w.options.Opaque }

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

// purchasesIn opens a page's purchases.
func (w *Writer) purchasesIn(page *wire.Page) map[format.NoteID]*api.Incoming {
	byTeller, isPurchase := w.tellerTest(), w.purchaseTest()
	sealed := wallets.NotesOf(page, func(n *format.Note) bool { return byTeller(n.Stamp) })
	opened := api.OpenAwaited(w.Wallet.Seals, sealed)
	purchases := make(map[format.NoteID]*api.Incoming, len(opened))
	for i := range opened {
		if note := &opened[i]; isPurchase(note) {
			purchases[note.ID] = note
		}
	}
	return purchases
}
