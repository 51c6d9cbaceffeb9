package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

const (
	piles      = 48
	sweepEvery = 20 * time.Second
	largeNote  = 200 << 10 // bytes at most, of one note in a thousand
	smallNote  = 200
)

// A hoardRecord sums up many notes of all sizes that waited through the faults.
type hoardRecord struct {
	Saved, Consumed int
	Wrong           []string
}

// A pile is one mailbox of the hoard.
type pile struct {
	key     client.Key
	sweeper *client.Writer // nil if nothing is ever consumed

	mu       sync.Mutex
	outcomes map[client.NoteID]client.Outcome
	consumed map[client.NoteID]int // how often
	number   uint64                // of the last commit that was counted
}

// A hoard keeps the operators' stores large and busy. Two thirds of its mailboxes are never consumed. The others are
// swept now and then, so that old notes lie among garbage, and faults strike while a store moves them.
type hoard struct {
	*run
	client *client.Client
	piles  []*pile
}

func (r *run) newHoard() *hoard {
	h := &hoard{run: r, client: r.dial()}
	for i := range piles {
		p := &pile{key: client.GenerateKey(), outcomes: map[client.NoteID]client.Outcome{}, consumed: map[client.NoteID]int{}}
		if i%3 == 0 {
			options := client.WriterOptions{Opaque: true, Accept: client.AcceptAll, OnCommit: p.committed}
			p.sweeper = r.openWriter(h.client, p.key, options)
		}
		h.piles = append(h.piles, p)
	}
	return h
}

func (h *hoard) close() {
	for _, p := range h.piles {
		if p.sweeper != nil {
			p.sweeper.Crash()
		}
	}
	h.client.Close()
}

func (p *pile) committed(e *client.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if e.Number <= p.number {
		return
	}
	p.number = e.Number
	for _, n := range e.Received {
		p.consumed[n.ID]++
	}
}

// grow sends and sweeps until ctx ends. It repeats nothing, so a note in doubt may arrive or not.
func (h *hoard) grow(ctx context.Context, rate float64) {
	var open sync.WaitGroup
	for _, p := range h.piles {
		if p.sweeper != nil {
			open.Go(func() {
				for ctx.Err() == nil {
					rest(ctx, rand.N(2*sweepEvery))
					_ = p.sweeper.Receive(ctx) // it may fail during a fault
				}
			})
		}
	}
	offer(ctx, rate, func(due int) {
		for range due {
			open.Add(1)
			h.post(h.piles[rand.IntN(piles)], open.Done)
		}
	})
	open.Wait()
}

func (h *hoard) post(p *pile, done func()) {
	size := rand.IntN(smallNote)
	if rand.IntN(1000) == 0 {
		size = rand.IntN(largeNote)
	}
	body := binary.BigEndian.AppendUint64(make([]byte, size, size+8), rand.Uint64())
	note := client.Opaque(h.network, p.key.Address(), body)
	h.client.Post([]client.Note{note}, func(_ int, result client.Result) {
		defer done()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.outcomes[note.ID] = result.Outcome
	})
}

// count reads every pile at every operator, once the faults are over.
func (h *hoard) count(ctx context.Context) error {
	var readers sync.WaitGroup
	failures := make([]error, h.Operators)
	for _, p := range h.piles {
		if p.sweeper != nil {
			if err := until(ctx, func() error { return p.sweeper.Receive(ctx) }); err != nil {
				return fmt.Errorf("sweep: %w", err)
			}
		}
		h.Hoard.Consumed += len(p.consumed)
		for _, outcome := range p.outcomes {
			if outcome == client.Saved {
				h.Hoard.Saved++
			}
		}
	}
	for operator := range h.Operators {
		readers.Go(func() {
			for _, p := range h.piles {
				if failures[operator] == nil {
					failures[operator] = until(ctx, func() error { return h.compare(ctx, p, operator) })
				}
			}
		})
	}
	readers.Wait()
	return errors.Join(failures...)
}

// compare records what is wrong with a pile at one operator. It fails only if it cannot read.
func (h *hoard) compare(ctx context.Context, p *pile, operator int) error {
	waiting := map[client.NoteID]int{}
	for n, err := range h.via[operator].Inbox(ctx, p.key) {
		if err != nil {
			return fmt.Errorf("operator %d: %w", operator, err)
		}
		waiting[n.ID]++
	}
	if wrong := p.faults(waiting); len(wrong) > 0 {
		add(h.record, &h.Hoard.Wrong, fmt.Sprintf("mailbox %v at operator %d: %v", p.key.Address(), operator, wrong))
	}
	return nil
}

// faults counts the notes that are not where their answers said, by the kind of fault.
func (p *pile) faults(waiting map[client.NoteID]int) map[string]int {
	p.mu.Lock()
	defer p.mu.Unlock()
	wrong := map[string]int{}
	for id, outcome := range p.outcomes {
		switch found := waiting[id] + p.consumed[id]; {
		case found > 1:
			wrong["there twice"]++
		case found == 0 && outcome == client.Saved:
			wrong["lost"]++
		case found == 1 && outcome == client.Refused:
			wrong["there, though refused"]++
		}
	}
	for id := range waiting {
		if _, sent := p.outcomes[id]; !sent {
			wrong["never sent"]++
		}
	}
	return wrong
}
