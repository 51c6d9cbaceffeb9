package check

import (
	"math/rand/v2"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/bench/history"
)

var usd = history.AssetOf("USD")

// A world writes records. Its steps check nothing, so a test can play a faulty network with them.
type world struct {
	*history.Record
	random *rand.ChaCha8
	now    history.Time
	desks  []*writer
	wallet *writer
	payers map[history.ID]history.Step
}

type writer struct {
	party history.Party
	chain []*proposal
}

type proposal struct {
	history.Transition
	header history.Commit
}

func newWorld(desks int) *world {
	w := &world{Record: history.New(5), random: rand.NewChaCha8([32]byte{}), now: 1e18, payers: map[history.ID]history.Step{}}
	for i := range desks {
		w.desks = append(w.desks, &writer{party: history.Party{byte(i)}})
	}
	w.wallet = &writer{party: history.Party{255}}
	return w
}

func (w *world) wait(d time.Duration) history.Time {
	w.now = w.now.Add(d)
	return w.now
}

func (w *world) tick() history.Time { return w.wait(time.Millisecond) }

func (w *world) hash() (h history.Hash) {
	_, _ = w.random.Read(h[:])
	return h
}

func (w *world) note(to *writer, amount uint64) history.Note {
	return history.Note{ID: history.ID(w.hash()), Content: history.Content(amount), To: to.party, Amount: amount, Asset: usd}
}

func (w *world) offer(n history.Note, outcome history.Outcome) history.Note {
	w.Sends.Add(history.Send{Note: n, Start: w.tick(), End: w.tick(), Outcome: outcome})
	return n
}

func (w *world) send(to *writer, amount uint64) history.Note {
	return w.offer(w.note(to, amount), history.Saved)
}

func (w *world) deliver(n history.Note) {
	w.Deliveries.Add(history.Delivery{ID: n.ID, Content: n.Content, Mailbox: n.To})
}

func idsOf(notes []history.Note) (ids []history.ID) {
	for _, n := range notes {
		ids = append(ids, n.ID)
	}
	return ids
}

func (w *world) fetch(d *writer, notes ...history.Note) {
	w.Fetches.Add(history.Fetch{Mailbox: d.party, Start: w.tick(), End: w.tick(), Notes: idsOf(notes)})
}

// draft returns the honest next transition of d.
func (w *world) draft(d *writer, in []history.Note, out ...history.Note) *proposal {
	p := &proposal{}
	p.Step = history.Step{Partition: d.party, Number: uint64(len(d.chain) + 1), Hash: w.hash()}
	p.At, p.Consumed, p.Outputs = w.tick(), idsOf(in), out
	p.header = history.Commit{Step: p.Step, SubRoot: w.hash(), Marks: make([]uint64, len(w.desks)), Empty: len(in)+len(out) == 0}
	if len(d.chain) > 0 {
		last := d.chain[len(d.chain)-1]
		p.header.Previous, p.Balances = last.Hash, slices.Clone(last.Balances)
		copy(p.header.Marks, last.header.Marks)
	}
	for _, n := range in {
		p.Accepted.Credit(n.Asset, n.Amount)
		if payer, found := w.payers[n.ID]; found && payer.Partition != w.wallet.party {
			p.header.Marks[payer.Partition[0]] = max(p.header.Marks[payer.Partition[0]], payer.Number)
		}
	}
	p.Balances.Add(p.Accepted...)
	for _, n := range out {
		p.Balances.Sub(amountOf(&n))
		w.payers[n.ID] = p.Step
	}
	return p
}

func (w *world) sign(p *proposal) *proposal {
	w.Signed.Add(p.Transition)
	return p
}

func (w *world) tell(p *proposal, outcome history.Outcome) *proposal {
	w.Verdicts.Add(history.Verdict{Step: p.Step, At: w.tick(), Outcome: outcome})
	return p
}

// land commits p without any client seeing it.
func (d *writer) land(p *proposal) { d.chain = append(d.chain, p) }

func (w *world) commit(d *writer, p *proposal) *proposal {
	d.land(w.tell(w.sign(p), history.Saved))
	w.Commits.Add(p.header)
	return p
}

func (w *world) step(d *writer, in []history.Note, out ...history.Note) *proposal {
	return w.commit(d, w.draft(d, in, out...))
}

// root returns a read of the root with these numbers, not yet recorded.
func (w *world) root(numbers ...int) history.RootRead {
	r := history.RootRead{Start: w.tick(), End: w.tick()}
	for i, number := range numbers {
		leaf := history.Leaf{Step: history.Step{Partition: w.desks[i].party}}
		if number > 0 {
			leaf = w.desks[i].chain[number-1].leaf()
		}
		r.Leaves = append(r.Leaves, leaf)
	}
	return r
}

func (p *proposal) leaf() history.Leaf { return history.Leaf{Step: p.Step, SubRoot: p.header.SubRoot} }

func (w *world) readRoot(numbers ...int) { w.Roots.Add(w.root(numbers...)) }

func (w *world) readChains() {
	for _, d := range w.desks {
		for _, p := range d.chain {
			w.Commits.Add(p.header)
		}
		w.Ends.Add(history.ChainEnd{Partition: d.party, Number: uint64(len(d.chain))})
	}
}

// kill takes operators down for a minute, starting now.
func (w *world) kill(operators ...uint8) {
	span := history.Span{From: w.tick(), To: w.now.Add(time.Minute)}
	for _, operator := range operators {
		w.Faults.Add(history.Fault{Operator: operator, Impaired: span, Down: span})
	}
}

// refuseFor offers a note twice a second, in vain.
func (w *world) refuseFor(d time.Duration) {
	for end := w.now.Add(d); w.now < end; w.wait(time.Second / 2) {
		w.offer(w.note(w.wallet, 1), history.Refused)
	}
}

func notes(n ...history.Note) []history.Note { return n }
