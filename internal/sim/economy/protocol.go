package economy

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/sim"
)

const patience = 5 * time.Second // for one call

// protocol is the relay of real replicas, in a sim.World with its own oracle. Notes are really sealed.
type protocol struct {
	*economy
	world   *sim.World
	writers map[*party]*sim.Writer
	letters map[format.NoteID]*letter
	down    *sim.Node
}

func (e *economy) startProtocol() {
	w := sim.New(sim.Config{Seed: e.Seed, Shards: 4})
	net, err := format.NewNetwork(w.Net.Name, w.Net.Shards, w.Net.Operators) // with real signatures, which the world's lacks
	must(err)
	e.net, e.relay = net, &protocol{economy: e, world: w, writers: map[*party]*sim.Writer{}, letters: map[format.NoteID]*letter{}}
}

func must(err error) {
	if err != nil {
		fail("the protocol", "%v", err)
	}
}

func (r *protocol) writer(p *party) *sim.Writer {
	if r.writers[p] == nil {
		r.writers[p] = &sim.Writer{Client: r.world.NewClient(p.key)}
	}
	return r.writers[p]
}

// disturb crashes a node now and then, and starts the last one that it crashed.
func (r *protocol) disturb() {
	if r.down != nil && (r.calm || r.chance(0.05)) {
		r.down.Start()
		r.down = nil
	} else if r.down == nil && r.trouble(0.02) {
		r.down = pick(r.economy, r.world.All())
		r.down.Crash()
	}
}

// call repeats a request at any node, until it gets a T.
func call[T codec.Value](r *protocol, c *sim.Client, request codec.Value) T {
	var last codec.Value
	for range 30 {
		r.disturb()
		made := c.Call(pick(r.economy, r.world.All()), request)
		r.world.RunUntil(patience, func() bool { return len(made.Replies) > 0 || !made.Node.Up() })
		must(r.world.Err())
		if len(made.Replies) > 0 {
			last = made.Replies[0]
		}
		if reply, ok := last.(T); ok {
			return reply
		}
		r.world.Run(100 * time.Millisecond)
	}
	fail("the protocol", "%T gets %v", request, last)
	return *new(T)
}

// seal makes the notes of some letters from one key.
func (r *protocol) seal(letters []*letter) []format.Note {
	notes := make([]format.Note, len(letters))
	var slips []seal.Unsealed
	for i, l := range letters {
		notes[i] = format.NewNote(l.to.address, time.UnixMilli(int64(r.timeAt(l.from))), l.stamp)
		if l.plain != nil {
			must(seal.Seal(r.net, l.from.key, &notes[i], *l.plain))
		} else {
			slips = append(slips, seal.Unsealed{Note: &notes[i], Slip: l.signed()})
		}
	}
	for _, bundle := range seal.Bundles(slips) {
		from := letters[0].signer().key
		must(seal.NewSealer(r.net, from).Bundle(bundle))
	}
	for i, l := range letters {
		l.id, r.letters[notes[i].ID] = notes[i].ID, l
	}
	return notes
}

func (r *protocol) send(l *letter) {
	call[*wire.Receipts](r, r.writer(l.from).Client, &wire.Send{Notes: r.seal([]*letter{l})})
}

func (r *protocol) fetch(p *party) (runs []format.Run) {
	for page := (&wire.Page{More: true}); page.More; runs = append(runs, page.Runs...) {
		page = call[*wire.Page](r, r.writer(p).Client, &wire.Fetch{Cursor: page.Cursor})
	}
	return runs
}

// waiting fails if the operators bring a note anywhere but where the model has it.
func (r *protocol) waiting(p *party, all bool) []arrival {
	for range 30 {
		arrivals := r.open(p, r.fetch(p))
		if !all || len(arrivals) == len(r.lettersFor(p)) {
			return arrivals
		}
		r.world.Run(time.Second)
	}
	fail("the protocol", "not all of %v reach %v", r.lettersFor(p), p)
	return nil
}

func (r *protocol) open(p *party, runs []format.Run) (arrivals []arrival) {
	opener := seal.NewOpener(r.net, p.key)
	for _, run := range runs {
		var sealed []*format.Note
		for i := range run.Notes {
			sealed = append(sealed, &run.Notes[i])
		}
		for i, note := range money.Open(r.net, opener, sealed) {
			l := r.letters[note.ID]
			if note.Stamp.IsBounce() {
				paid, _, err := sealed[i].Bounced()
				must(err)
				l = r.letters[paid.ID]
				note.Plain = l.plain
			}
			if !slices.Contains(r.moving, l) || slices.ContainsFunc(arrivals, func(a arrival) bool { return a.letter == l }) {
				continue // this operator has not heard that it was consumed, or has it twice
			}
			if at, stamp := placeOf(l); at != p || stamp.IsBounce() && *stamp != *note.Stamp {
				fail("the protocol", "%v is with %v under %+v, and the model has it with %v under %+v", l, p, note.Stamp, at, stamp)
			}
			arrivals = append(arrivals, arrival{l, note, format.Run{Position: run.Position, Notes: run.Notes[i : i+1]}})
		}
	}
	return arrivals
}

// commit submits each rival under a claim of its own, at once, as twins do.
func (r *protocol) commit(p *party, rivals []*transition) *transition {
	writer := r.writer(p)
	writer.Account = p.roster
	if p.heir != nil {
		writer.Heir = &p.heir.address
	}
	twins := make([]sim.Writer, len(rivals))
	var last *format.Transition
	for i, t := range rivals {
		if i > 0 {
			writer.Claim.Counter++
			twins[i-1].Submit(pick(r.economy, r.world.All()), last)
			r.world.Run(r.world.Within(10 * time.Millisecond))
			call[*wire.Claimed](r, writer.Client, &wire.Claim{Claim: writer.Claim})
		}
		twins[i] = *writer
		last = r.sign(p, &twins[i], t)
	}
	winner := call[*format.Stretch](r, writer.Client, &wire.Submit{Claim: writer.Claim, Transition: last}).Headers[0].Hash(r.net)
	i := slices.IndexFunc(twins, func(twin sim.Writer) bool { return twin.Last.Hash(r.net) == winner })
	if i < len(rivals)-1 {
		r.counts["the earlier twin wins"]++
	}
	writer.Last, writer.Roster = twins[i].Last, twins[i].Roster
	return rivals[i]
}

func (r *protocol) sign(p *party, writer *sim.Writer, t *transition) *format.Transition {
	var runs []format.Run
	for _, s := range t.steps {
		if s.arrival != nil {
			runs = append(runs, s.arrival.run)
		}
	}
	signed := writer.Next(runs, make([]format.Address, len(t.outputs))...)
	signed.Outputs = r.seal(t.outputs)
	signed.Sign(r.world.Net, p.key)
	writer.Last = signed.Header
	return signed
}

func (r *protocol) amend(t *treasury, p *format.Proposal) *format.Account {
	m := format.Amendment{Proposal: *p}
	var signer *party
	for _, desk := range t.members {
		if desk.treasury == t && !desk.isTeller() && !t.HasLeft(desk.address) {
			signer, m.Approvals = desk, append(m.Approvals, p.Sign(r.world.Net, desk.key))
		}
	}
	return t.With(p.Roster, *call[*format.Stretch](r, r.writer(signer).Client, &wire.Submit{Transition: m.Transition(r.net)}))
}

func (r *protocol) close(desk *party) {
	call[*wire.Claimed](r, r.writer(desk).Client, &wire.Close{Account: *desk.treasury.Account, Desk: desk.address})
}
