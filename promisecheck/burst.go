package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

const (
	burstClients = 32
	burstNote    = 256        // bytes
	burstCalm    = 5 * second // latency is measured for this long before a burst, and again this long after it
)

// A burstRecord sums up the answers to far more notes than the network can take at once.
type burstRecord struct {
	span
	Saved, Busy  int
	Other        map[string]int // counts each further error
	Unreachable  []string       // one such error of each client that had any
	Lost, Ghosts int            // saved notes that are not in their inbox, and refused ones that are
}

// A flooder is one client of a burst. It sends to itself.
type flooder struct {
	client  *client.Client
	key     client.Key
	notes   []client.Note
	results []client.Result
}

// burst offers count notes at once, on top of the load, while all operators vote. It ends the load before it
// reads the notes back: on a slow machine the load alone takes all of this program's CPU, and the reading would never end.
func (r *run) burst(ctx context.Context, count int, endLoad func()) error {
	if err := until(ctx, func() error { return r.allVote(ctx) }); err != nil {
		return fmt.Errorf("before the burst: %w", err)
	}
	flooders := make([]*flooder, burstClients)
	for i := range flooders {
		flooders[i] = r.newFlooder(count / burstClients)
		defer flooders[i].client.Close()
		if err := flooders[i].client.Connect(ctx); err != nil {
			return fmt.Errorf("before the burst: %w", err)
		}
	}
	calm := time.Duration(burstCalm) * time.Microsecond
	rest(ctx, calm)
	log.Print("the burst begins")
	b := &burstRecord{span: span{Start: now()}, Other: map[string]int{}}
	var answers sync.WaitGroup
	for _, f := range flooders {
		answers.Go(f.flood)
	}
	answers.Wait()
	b.End = now()
	rest(ctx, 2*calm)
	if err := r.awaitWrites(ctx); err != nil {
		return fmt.Errorf("after the burst: %w", err)
	}
	endLoad()
	for _, f := range flooders {
		if err := until(ctx, func() error { return f.count(ctx, b) }); err != nil {
			return fmt.Errorf("after the burst: %w", err)
		}
	}
	r.Burst = b
	return nil
}

func (r *run) newFlooder(count int) *flooder {
	f := &flooder{key: client.GenerateKey(), results: make([]client.Result, count)}
	// The timeout is short, so that it runs out while operators are still busy.
	f.client = must(client.New(r.network, r.token, client.Options{Timeout: 2 * time.Second, ReconcileAlone: true}))
	for i := range count {
		body := binary.BigEndian.AppendUint64(make([]byte, burstNote-8, burstNote), uint64(i))
		f.notes = append(f.notes, client.Opaque(r.network, f.key.Address(), body))
	}
	return f
}

// flood posts each note by itself, and waits for no answer before the last is out.
func (f *flooder) flood() {
	var open sync.WaitGroup
	open.Add(len(f.notes))
	for i := range f.notes {
		f.client.Post(f.notes[i:i+1], func(_ int, result client.Result) {
			f.results[i] = client.Result{Outcome: result.Outcome, Err: result.Err}
			open.Done()
		})
	}
	open.Wait()
}

// count compares the answers with the inbox, and adds them to b.
func (f *flooder) count(ctx context.Context, b *burstRecord) error {
	arrived := map[client.NoteID]bool{}
	for n, err := range f.client.Inbox(ctx, f.key) {
		if err != nil {
			return err
		}
		arrived[n.ID] = true
	}
	var unreachable error
	for i, result := range f.results {
		switch {
		case result.Outcome == client.Saved:
			b.Saved++
		case errors.Is(result.Err, client.ErrUnreachable):
			unreachable = result.Err
		case errors.Is(result.Err, client.ErrBusy):
			b.Busy++
		default:
			b.Other[result.Err.Error()]++
		}
		if result.Outcome == client.Saved && !arrived[f.notes[i].ID] {
			b.Lost++
		}
		if result.Outcome == client.Refused && arrived[f.notes[i].ID] {
			b.Ghosts++
		}
	}
	if unreachable != nil {
		b.Unreachable = append(b.Unreachable, unreachable.Error())
	}
	return nil
}
