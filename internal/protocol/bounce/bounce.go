// Package bounce sends the payments that wait for a closed chain back to their payers, and the bounces on to its heir.
//
// Each replica does so by itself. They all make the same bounce of a payment, so its payer consumes it once.
// The payment stays in the closed mailbox, and the replica records how far it has come.
package bounce

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
	"noterelay.example/noterelay/internal/protocol/pack"
)

const (
	turnGap    = 100 * time.Millisecond // between operators, so that they do not take the chain from each other
	retryAfter = 2 * time.Second
	pageBytes  = 256 << 10

	// Each pass to an heir leaves a copy in a closed mailbox, and no token pays for it. Passes beyond the first heir
	// are rare, unless someone has lined up closed desks to multiply notes. So a node makes only so many bytes a second,
	// in equal shares for its mailboxes. One with a few small notes then hardly waits for those with many large ones.
	farRate = 256 << 10
)

// Bounces is the work of a node for its closed chains.
type Bounces struct {
	// Send offers notes to their mailboxes, as a client does.
	Send func(host.Caller, format.TokenID, []format.Note)

	h      *host.Host
	boxes  *mailbox.Boxes
	chains *chain.Chains
	jobs   map[format.Address]*job
	calls  map[uint64]func(codec.Value) // that await a reply, by id

	paced int // jobs that wait after passes beyond a first heir
}

// A job is the work for one mailbox. It has one call or one timer open at a time.
type job struct {
	*Bounces
	name  format.Address
	shard *host.Replica

	busy   bool
	final  bool    // this replica knows all that the chain will ever consume
	next   uint64  // the arrival of the first run that it has not read
	queue  []place // of payments to send back
	failed []place // and of those that wait for another try

	unsent map[format.Address]int // the payments that were read and have not gone back, by payer

	recalled *pack.Block // the last that was read for a salt
}

type place struct {
	run   format.Position
	note  format.NoteID
	payer format.Address
}

// New returns the bounces of a node.
func New(h *host.Host, boxes *mailbox.Boxes, chains *chain.Chains) *Bounces {
	return &Bounces{h: h, boxes: boxes, chains: chains, jobs: map[format.Address]*job{}, calls: map[uint64]func(codec.Value){}}
}

// Wake has the mailbox of a closed chain searched for payments.
func (b *Bounces) Wake(name format.Address) {
	j := b.jobs[name]
	if shard := b.h.ShardOf(name); j == nil || j.shard != shard {
		j = &job{Bounces: b, name: name, shard: shard, unsent: map[format.Address]int{}}
		b.h.Disk.Load(j.progressKey(), (*host.Count)(&j.next))
		b.jobs[name] = j
	}
	if !j.busy {
		j.busy = true
		b.h.After(time.Duration(1+b.h.Self.Operator)*turnGap, j.step)
	}
}

// MayWait reports whether a closed chain's mailbox may hold a payment that has yet to go back to a payer.
func (b *Bounces) MayWait(name, payer format.Address) bool {
	j := b.jobs[name]
	return j == nil || j.shard != b.h.ShardOf(name) || j.next < b.boxes.Usage(name).End || j.unsent[payer] > 0
}

// progressKey holds the arrival before which every payment has gone back.
func (j *job) progressKey() host.Key { return host.TableClosed.Key(j.shard.ID).Name(j.name) }

// done counts a payment that has gone back, or was consumed.
func (j *job) done(at place) {
	j.unsent[at.payer]--
	if j.unsent[at.payer] == 0 {
		delete(j.unsent, at.payer)
	}
}

func (j *job) step() {
	switch {
	case j.shard.Erased():
		j.busy = false
	case !j.shard.Current():
		j.retry()
	case len(j.queue) > 0 && !j.final:
		j.settleChain()
	case len(j.queue) > 0:
		j.sendPage()
	case j.readPage():
		j.h.After(time.Millisecond, j.step)
	case len(j.failed) > 0:
		j.queue, j.failed = j.failed, nil
		j.retry()
	default:
		j.busy, j.next = false, max(j.next, j.boxes.Usage(j.name).End)
		j.h.Disk.Save(j.progressKey(), new(host.Count(j.next)))
	}
}

func (j *job) retry() { j.h.After(j.h.Jitter(retryAfter), j.step) }

// readPage queues the payments of the next runs, and reports whether there were any runs.
func (j *job) readPage() (read bool) {
	bytes := 0
	j.boxes.Scan(j.name, j.next, j.boxes.Usage(j.name).End, func(r *mailbox.Stored) bool {
		for i := range r.Notes {
			if note := &r.Notes[i]; note.Stamp != nil { // a direct note has no payer
				j.queue = append(j.queue, place{r.Position, note.ID, note.Stamp.Partition})
				j.unsent[note.Stamp.Partition]++
			}
		}
		j.next, bytes = r.Arrival+1, bytes+r.Size()
		return bytes < pageBytes
	})
	return bytes > 0
}

// settleChain repeats the closing. Until that holds here, an earlier transition may yet commit and consume a payment.
func (j *job) settleChain() {
	caller := j.await(func(reply codec.Value) bool {
		_, j.final = reply.(*wire.Claimed)
		return true
	}, func() {
		if j.final {
			j.step()
		} else {
			j.retry()
		}
	})
	closer := chain.Writer{Claim: format.Closing, Closes: j.chains.Standing(j.name).Account}
	j.chains.Write(j.shard, caller, j.name, closer, nil)
}

// sendPage sends back the first payments of the queue.
func (j *job) sendPage() {
	standing, test := j.chains.Standing(j.name), j.chains.Consumed(j.shard, j.name)
	consumed := test.Surely
	var notes []format.Note
	var places []place
	var run mailbox.Stored
	if j.awaitsSearch(test) {
		return
	}
	for bytes := 0; len(j.queue) > 0 && bytes < pageBytes && len(notes) < format.MaxRun; j.queue = j.queue[1:] {
		at := j.queue[0]
		if !test.Knows(at.note) {
			break
		}
		if consumed(at.note) {
			j.done(at)
			continue
		}
		if run.Position != at.run {
			run, _ = j.boxes.Find(j.name, at.run) // a run stays while any of its notes is not consumed
		}
		var next *format.Note
		if i := slices.IndexFunc(run.Notes, func(n format.Note) bool { return n.ID == at.note }); i >= 0 {
			if !j.knowsSalt(&run.Notes[i]) {
				if len(notes) > 0 {
					break
				}
				j.recallSalt(&run.Notes[i])
				return
			}
			next = j.successor(&run.Notes[i], standing)
		}
		if next == nil {
			j.done(at)
			continue
		}
		notes, places = append(notes, *next), append(places, at)
		bytes += next.Size()
	}
	if len(notes) == 0 {
		j.h.After(time.Millisecond, j.step)
		return
	}
	saved, unanswered := map[format.NoteID]bool{}, len(notes)
	caller := j.await(func(reply codec.Value) bool {
		switch m := reply.(type) {
		case *wire.Receipts:
			for i := range m.Notes {
				saved[m.Notes[i].ID] = true
			}
			unanswered -= len(m.Notes)
		case *wire.Problem:
			unanswered -= len(m.Notes)
		}
		return unanswered <= 0
	}, func() {
		for i := range notes {
			if saved[notes[i].ID] {
				j.done(places[i])
			} else {
				j.failed = append(j.failed, places[i])
			}
		}
		if far := farBytes(notes); far > 0 {
			j.paced++
			j.h.After(time.Duration(far)*time.Second/farRate*time.Duration(j.paced), func() {
				j.paced--
				j.step()
			})
		} else {
			j.step()
		}
	})
	j.Send(caller, format.TokenID{}, notes)
}

// farBytes is the size of the notes that go beyond a first heir.
func farBytes(notes []format.Note) (bytes int) {
	for i := range notes {
		if notes[i].Stamp.Index > 1 {
			bytes += notes[i].Size()
		}
	}
	return bytes
}

// successor returns the note that takes the place of one that the chain will never consume, or nil if nobody could use that.
func (j *job) successor(note *format.Note, standing *wire.Standing) *format.Note {
	if !note.Stamp.IsBounce() {
		return new(format.Bounce(j.h.Net, standing.Account, note))
	}
	paid, salt, err := note.Bounced()
	if err != nil || standing.Leaving == nil || standing.Leaving.Heir == nil || note.Stamp.Index >= format.MaxHeirs {
		return nil
	}
	if heir := *standing.Leaving.Heir; heir == j.name || heir == paid.Stamp.Partition { // a circle of closed chains
		return nil
	}
	if !note.Stamp.Inherited() { // so this chain has committed the payment
		salt = j.saltOf(paid.Stamp.Number)
	}
	if salt == (format.Salt{}) { // as from an earlier release
		return nil
	}
	return new(format.PassToHeir(j.h.Net, note, *standing.Leaving.Heir, salt))
}

// await returns the caller for one call. It calls then once take has had the last reply, or the call is in doubt.
func (b *Bounces) await(take func(reply codec.Value) (last bool), then func()) host.Caller {
	id := b.h.Nonce()
	end := func() {
		if b.calls[id] != nil {
			delete(b.calls, id)
			then()
		}
	}
	b.calls[id] = func(reply codec.Value) {
		if take(reply) {
			end()
		}
	}
	b.h.After(wire.DoubtAfter+retryAfter, end)
	return host.Caller{Node: b.h.Self, Conn: wire.OutputsConn, ID: id}
}

// OnReply takes a reply to one of the node's own calls, which may not be this package's.
func (b *Bounces) OnReply(r *wire.Reply) {
	if take := b.calls[r.ID]; take != nil {
		take(r.Body)
	}
}
