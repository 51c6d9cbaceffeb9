package check

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

// allowed holds odd runs that a correct network can produce.
var allowed = map[string]story{
	"nothing happens": func(*world, *writer, *writer) {},
	"one operator refuses a note that another saved": func(w *world, a, _ *writer) {
		w.deliver(w.offer(w.send(a, 1), history.Refused))
	},
	"a note in doubt never appears": func(w *world, a, _ *writer) {
		w.offer(w.note(a, 1), history.InDoubt)
		w.Drained.Add(a.party)
	},
	"a consumed note is delivered again": func(w *world, a, _ *writer) {
		n := w.send(a, 1)
		w.step(a, notes(n))
		w.deliver(n)
	},
	"a transition commits after its desk lost its disk": func(w *world, a, b *writer) {
		p := w.sign(w.draft(a, notes(w.send(a, 5)), w.note(b, 2)))
		a.land(p)
		w.fetch(a)
		w.step(b, p.Outputs)
		w.readRoot(1, 1)
		w.Drained.Add(a.party, b.party)
		w.readChains()
	},
	"twins consume the same note and make the same output": func(w *world, a, b *writer) {
		in, out := notes(w.send(a, 5)), w.note(b, 2)
		w.tell(w.sign(w.draft(a, in, out)), history.Refused)
		w.step(a, in, out)
		w.step(b, notes(out))
		w.readRoot(1, 1)
	},
	"a refused transition is signed again": func(w *world, a, _ *writer) {
		p := w.tell(w.sign(w.draft(a, nil)), history.Refused)
		p.At = w.tick()
		w.commit(a, p)
	},
	"a desk discards a direct note": func(w *world, a, b *writer) {
		w.step(a, notes(w.send(a, 5)))
		p := w.draft(b, notes(w.send(b, 2)))
		p.Discarded, p.Accepted, p.Balances = p.Consumed, nil, nil
		w.commit(b, p)
		w.readRoot(1, 0)
		w.readRoot(1, 1)
	},
	"balances pass 64 bits": func(w *world, a, b *writer) {
		w.step(a, notes(w.send(a, 1<<63), w.send(a, 1<<63), w.send(a, 1<<63)), w.note(b, 1<<64-1))
		w.readRoot(1, 0)
	},
	"chains were bound and funded before the run": func(w *world, a, b *writer) {
		a.land(w.draft(a, notes(w.note(a, 7))))
		b.land(w.draft(b, nil))
		w.Starts.Add(history.ChainStart{Partition: a.party, Number: 1, Balances: a.chain[0].Balances})
		transfer(w, a, b)
		w.readRoot(2, 2)
		w.readChains()
	},
	"overlapping reads end in either order": func(w *world, a, b *writer) {
		transfer(w, a, b)
		slow := w.root(1, 0)
		w.readRoot(1, 1)
		slow.End = w.tick()
		w.Roots.Add(slow)
	},
	"another machine's clock is ahead": func(w *world, a, b *writer) {
		w.Skew = 50 * time.Millisecond
		transfer(w, a, b)
		w.readRoot(1, 1)
		r := w.root(1, 0)
		r.Reader = 1
		w.Roots.Add(r)
		w.send(a, 1)
		w.fetch(a)
		w.kill(0, 1, 2)
		w.send(a, 1)
	},
	"writes straddle an outage": func(w *world, a, _ *writer) {
		n := w.send(a, 1)
		w.kill(0, 1, 2)
		w.offer(n, history.Saved)
		w.refuseFor(50 * time.Second)
		w.Sends.Add(history.Send{Note: w.note(a, 1), Start: w.tick(), End: w.wait(11 * time.Second), Outcome: history.Saved})
	},
	"two faults hit one operator": func(w *world, a, _ *writer) {
		w.kill(0, 0, 1)
		w.send(a, 1)
	},
	"clients are idle, and a desk is away with a transition open": func(w *world, a, _ *writer) {
		w.offer(w.note(a, 1), history.Refused)
		p := w.draft(a, nil)
		w.wait(time.Minute)
		w.commit(a, p)
	},
}

func TestWhatACorrectNetworkMayDoPasses(t *testing.T) {
	maps.Copy(allowed, moneyAllowed)
	maps.Copy(allowed, tradesAllowed)
	for name, play := range allowed {
		if report := play.check(); report.Violations+report.Checked.Undecided > 0 {
			t.Errorf("%s: %+v", name, report)
		}
	}
}

func TestAnUnreadChainLeavesItsNotesAndRootsUndecided(t *testing.T) {
	report := story(func(w *world, a, _ *writer) {
		a.land(w.sign(w.draft(a, notes(w.send(a, 5)))))
		w.readRoot(1, 0)
		w.Drained.Add(a.party)
	}).check()
	if report.Violations != 0 || report.Checked.Undecided != 2 {
		t.Errorf("got %+v", report)
	}
}

// A trader plays a correct network at random, with desks that crash and have twins.
type trader struct {
	*world
	*rand.Rand
	mailboxes map[history.Party][]history.Note
}

func trade(seed uint64, desks, rounds, batch int) *history.Record {
	t := trader{newWorld(desks), rand.New(rand.NewPCG(seed, 0)), map[history.Party][]history.Note{}}
	for range rounds {
		d := t.desks[t.IntN(desks)]
		t.receive(d, batch)
		if t.IntN(4) == 0 {
			t.fetch(d, t.mailboxes[d.party]...)
		}
		if t.IntN(3) > 0 {
			t.settle(d, t.note(t.desks[t.IntN(desks)], 0), t.note(t.wallet, 0))
		}
		if t.IntN(8) == 0 {
			t.readHeads()
		}
	}
	for _, d := range t.desks {
		t.settle(d)
		t.Drained.Add(d.party)
	}
	t.readHeads()
	t.readChains()
	return t.Record
}

func (t trader) receive(d *writer, count int) {
	for range count {
		outcome := []history.Outcome{history.Saved, history.Saved, history.Saved, history.InDoubt, history.Refused}[t.IntN(5)]
		if n := t.offer(t.note(d, t.Uint64N(1000)), outcome); outcome == history.Saved || outcome == history.InDoubt && t.IntN(2) == 0 {
			t.mailboxes[n.To] = append(t.mailboxes[n.To], n)
		}
	}
	t.send(t.wallet, 1)
}

// settle consumes d's mailbox, and passes some of its value on in the outputs.
func (t trader) settle(d *writer, out ...history.Note) {
	in := t.mailboxes[d.party]
	delete(t.mailboxes, d.party)
	for i, n := range in {
		t.deliver(n)
		if i < len(out) {
			out[i].Amount = n.Amount / 2
		}
	}
	if t.IntN(5) == 0 {
		t.tell(t.sign(t.draft(d, in, t.note(t.wallet, 0))), []history.Outcome{history.InDoubt, history.Refused}[t.IntN(2)])
	}
	if p := t.draft(d, in, out...); t.IntN(5) == 0 {
		d.land(t.sign(p))
	} else {
		t.commit(d, p)
	}
	for _, n := range out {
		t.mailboxes[n.To] = append(t.mailboxes[n.To], n)
	}
}

func (t trader) readHeads() {
	var heads []int
	for _, d := range t.desks {
		heads = append(heads, len(d.chain))
	}
	t.readRoot(heads...)
}

func TestRandomCorrectRunsPassAfterSavingAndLoading(t *testing.T) {
	for seed := range uint64(50) {
		var file bytes.Buffer
		if err := trade(seed, 4, 200, 5).Write(&file); err != nil {
			t.Fatal(err)
		}
		rec, err := history.Read(&file)
		if err != nil {
			t.Fatal(err)
		}
		report := Run(rec)
		if c := report.Checked; report.Violations+c.Undecided > 0 || c.Drained < 500 || c.Roots < 5 || c.Fetches < 5 {
			t.Fatalf("seed %d: %+v", seed, report)
		}
	}
}

func BenchmarkRun(b *testing.B) {
	for _, millions := range []int{5, 40} {
		b.Run(fmt.Sprint(millions, "M"), func(b *testing.B) {
			rec := trade(1, 60, millions*2000, 500)
			for b.Loop() {
				if report := Run(rec); report.Violations > 0 {
					b.Fatal(report.Examples)
				}
			}
		})
	}
}
