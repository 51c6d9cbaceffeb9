package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

// One desk with PrivateIDs crashes again and again, and so does one without.
var crashingDesks = []int{0, desks - 4}

const overdraft = 1 << 50 // more than a run sends in all

// A party is the owner of one partition, and the writers that it has started.
type party struct {
	*run
	number int
	client *client.Client

	lock      sync.Mutex
	writers   []*client.Writer // the newest is last
	folder    int              // 0 is one that all parties share
	followers sync.WaitGroup
	old       []func() // each repeats a saved payment
}

func (p *party) folderPath(folder int) string {
	if folder == 0 {
		return filepath.Join(p.scratch, "shared")
	}
	return filepath.Join(p.scratch, fmt.Sprintf("desk-%d-%d", p.number, folder))
}

// recoveryOf returns the recovery key with which a desk joins. It is the same for each of its writers.
func recoveryOf(desk client.Key) client.RecoveryKey {
	seed := desk.Seed()
	return client.RecoveryKey{Desk: client.KeyFromSeed(seed), Secret: client.KeyFromSeed(sha256.Sum256(seed[:]))}
}

// reopen starts a writer on the party's current state folder.
func (p *party) reopen() *client.Writer {
	writer := len(p.writers) // only one goroutine at a time reopens
	options := client.WriterOptions{
		State:      p.folderPath(p.folder),
		PrivateIDs: !p.sharesIDs(p.number),
		Accept:     func(*client.Incoming) bool { return true }, // the judge checks every note
		OnSign:     func(e *client.Event) { p.signed(writer, e) },
		OnCommit: func(e *client.Event) {
			add(p.record, &p.Sightings, sighting{now(), "a writer", p.number, e.Number, tagOf(e.Hash)})
			p.held("a writer", p.number, e.Number, e.Balances)
		},
	}
	if p.number < desks {
		options.Account, options.Recovery = p.account, recoveryOf(p.keys[p.number]).Secret.Address()
	}
	w := must(p.client.OpenWriter(context.Background(), p.keys[p.number], options))
	if p.folder > 0 {
		p.folderOf.Store(w, options.State)
	}
	p.lock.Lock()
	defer p.lock.Unlock()
	p.writers = append(p.writers, w)
	return w
}

func (p *party) signed(writer int, e *client.Event) {
	s := step{At: now(), Partition: p.number, Hash: tagOf(e.Hash), Writer: writer}
	for _, n := range e.Received {
		s.Received = append(s.Received, item{serialOf(n.Memo), tagOf(n.ID), p.number, n.Amount})
		if !n.Direct() {
			s.Stamps = append(s.Stamps, stamp{serialOf(n.Memo), p.index[n.Stamp.Partition], n.Stamp.Number})
		}
	}
	for _, n := range e.Paid {
		s.Paid = append(s.Paid, item{serialOf(n.Memo), tagOf(n.NoteID), p.index[n.To], n.Amount})
	}
	add(p.record, &p.Steps, s)
}

// newest returns the last writer that was started.
func (p *party) newest() *client.Writer {
	p.lock.Lock()
	defer p.lock.Unlock()
	return p.writers[len(p.writers)-1]
}

// rival returns any writer that has not stopped, or else the newest.
func (p *party) rival() *client.Writer {
	p.lock.Lock()
	defer p.lock.Unlock()
	for _, i := range rand.Perm(len(p.writers)) {
		if p.writers[i].Err() == nil {
			return p.writers[i]
		}
	}
	return p.writers[len(p.writers)-1]
}

func (p *party) follow(ctx context.Context, w *client.Writer) {
	p.followers.Go(func() {
		_ = w.Follow(ctx)
		if w.Err() != nil {
			_ = w.Close() // fenced or crashed, as intended
		}
	})
}

// trade consumes and pays until ctx ends. Every few seconds a crashing desk
// restarts from its folder, and a contested desk gets a twin with only the key.
func (p *party) trade(ctx context.Context, rate float64) {
	p.follow(ctx, p.newest())
	p.followers.Go(func() {
		every(ctx, 4*time.Second, func() {
			p.progress.restarts.RLock()
			defer p.progress.restarts.RUnlock()
			switch {
			case slices.Contains(crashingDesks, p.number):
				p.newest().Crash()
			case slices.Contains(p.Contested, p.number):
				p.discardStopped()
				p.folder++
			default:
				return
			}
			p.follow(ctx, p.reopen())
		})
	})
	p.followers.Go(func() {
		every(ctx, time.Second, func() {
			it, payment := p.newItem(overdraft)
			p.pay(p.rival(), it, payment, false)
		})
	})
	p.followers.Go(func() { offer(ctx, rate/20, p.repeatOld) })
	offer(ctx, rate, func(due int) {
		w := p.rival()
		for range due {
			it, payment := p.newItem(1 + rand.Uint64N(9))
			p.pay(w, it, payment, false)
		}
	})
	p.followers.Wait()
}

// discardStopped clears away the twins that have been fenced. It is called only where a new folder follows.
func (p *party) discardStopped() {
	for _, w := range p.writers {
		if w.Err() != nil {
			p.discard(w)
		}
	}
}

func (p *party) pay(w *client.Writer, it item, payment client.Payment, repeat bool) {
	answer := p.begin(write{item: it, From: p.number, Repeat: repeat})
	w.PayAsync(string(payment.Memo), payment, func(result client.Result) {
		defer answer(result)
		// Some saved payments are repeated too, and must not be paid again.
		again := func() { p.pay(p.newest(), it, payment, true) }
		sampled := result.Outcome == client.Saved && !repeat && it.Serial%50 == 1
		if sampled || result.Outcome == client.InDoubt {
			add(p.record, &p.doubtful, again)
		}
		if sampled {
			add(p.record, &p.old, again)
		}
	})
}

// repeatOld repeats saved payments of any age, which a twin may not have read yet.
func (p *party) repeatOld(count int) {
	p.mu.Lock()
	old := p.old
	p.mu.Unlock()
	for range min(count, len(old)) {
		old[rand.IntN(len(old))]()
	}
}

// readEvents records the event log, if all the party's writers shared one.
func (p *party) readEvents() error {
	if p.folder > 0 {
		return nil
	}
	hashes := []tag{}
	for e, err := range p.newest().Events(0) {
		if err != nil {
			return err
		}
		hashes = append(hashes, tagOf(e.Hash))
	}
	p.EventLogs[p.number] = hashes
	return nil
}

// retire closes all the party's writers.
func (p *party) retire() {
	for _, w := range p.writers {
		_ = w.Close() // the record has the outcomes of its payments
	}
}
