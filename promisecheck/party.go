package main

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

const crashingDesk = 0

// A party is the owner of one partition, and the writers that it has started.
type party struct {
	*run
	number int
	client *client.Client

	lock      sync.Mutex
	writers   []*client.Writer // the newest is last
	folder    int
	followers sync.WaitGroup
}

// reopen starts a writer on the party's current state folder.
func (p *party) reopen() *client.Writer {
	options := client.WriterOptions{
		State:      filepath.Join(p.scratch, strconv.Itoa(p.folder)),
		PrivateIDs: !slices.Contains(p.Contested, p.number),
		Accept:     func(*client.Incoming) bool { return true }, // the judge checks every note
		OnSign:     p.signed,
		OnCommit: func(e *client.Event) {
			add(p.record, &p.Sightings, sighting{now(), "a writer", p.number, e.Number, tagOf(e.Hash)})
		},
	}
	if p.number < desks {
		options.Account = p.account
	}
	w := must(p.client.OpenWriter(context.Background(), p.keys[p.number], options))
	p.lock.Lock()
	defer p.lock.Unlock()
	p.writers = append(p.writers, w)
	return w
}

func (p *party) signed(e *client.Event) {
	s := step{At: now(), Partition: p.number, Hash: tagOf(e.Hash)}
	for _, n := range e.Received {
		s.Received = append(s.Received, item{serialOf(n.Memo), tagOf(n.ID), p.number, n.Amount})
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
		if _ = w.Follow(ctx); w.Err() != nil {
			_ = w.Close() // fenced or crashed, as intended
		}
	})
}

// trade consumes and pays until ctx ends. Every few seconds the crashing desk
// restarts from its folder, and a contested desk gets a twin with only the key.
func (p *party) trade(ctx context.Context, rate float64) {
	p.follow(ctx, p.newest())
	p.followers.Go(func() {
		every(ctx, 4*time.Second, func() {
			switch {
			case p.number == crashingDesk:
				p.newest().Crash()
			case slices.Contains(p.Contested, p.number):
				p.folder++
			default:
				return
			}
			p.follow(ctx, p.reopen())
		})
	})
	offer(ctx, rate, func(due int) {
		w := p.rival()
		for range due {
			it, payment := p.newItem(1 + rand.Uint64N(9))
			p.pay(w, it, payment, false)
		}
	})
	p.followers.Wait()
}

func (p *party) pay(w *client.Writer, it item, payment client.Payment, repeat bool) {
	answer := p.begin(write{item: it, From: p.number, Repeat: repeat})
	w.PayAsync(string(payment.Memo), payment, func(result client.Result) {
		defer answer(result)
		// Some saved payments are repeated too, and must not be paid again.
		if result.Outcome == client.InDoubt || result.Outcome == client.Saved && !repeat && it.Serial%50 == 1 {
			add(p.record, &p.doubtful, func() { p.pay(p.newest(), it, payment, true) })
		}
	})
}

// retire closes all the party's writers.
func (p *party) retire() {
	for _, w := range p.writers {
		_ = w.Close() // the record has the outcomes of its payments
	}
}
