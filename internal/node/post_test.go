package node_test

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
)

// A post is some mailboxes, and the acknowledged notes that must be waiting in them.
type post struct {
	*rig
	keys    []format.Key
	waiting map[format.Address][]format.NoteID
}

// newPost returns a mailbox in every shard, with a note in each.
func (r *rig) newPost() *post {
	r.Helper()
	p := &post{rig: r, keys: make([]format.Key, rigShards), waiting: map[format.Address][]format.NoteID{}}
	for shard := range p.keys {
		p.keys[shard] = r.keyIn(format.Shard(shard))
	}
	p.send()
	return p
}

// keyIn returns a new key whose mailbox is in this shard.
func (r *rig) keyIn(shard format.Shard) format.Key {
	for {
		if key := format.GenerateKey(); r.net.ShardOf(key.Address()) == shard {
			return key
		}
	}
}

func (r *rig) note(to format.Key, size int) format.Note {
	body := make([]byte, size)
	_, _ = rand.Read(body)
	return client.Opaque(r.net, to.Address(), body)
}

// send has a further note saved in each mailbox.
func (p *post) send() {
	var notes []format.Note
	for _, key := range p.keys {
		notes = append(notes, p.note(key, 256))
	}
	for i, result := range p.client.SendNotes(context.Background(), notes...) {
		if result.Outcome != client.Saved {
			p.Errorf("a note for shard %d ended %v: %v", i, result.Outcome, result.Err)
			return
		}
		p.waiting[notes[i].To] = append(p.waiting[notes[i].To], notes[i].ID)
	}
}

// during keeps sending while change runs.
func (p *post) during(change func()) {
	var sending sync.WaitGroup
	done := make(chan struct{})
	defer sending.Wait()
	defer close(done)
	sending.Go(func() {
		for !p.Failed() {
			select {
			case <-done:
				return
			case <-time.After(50 * time.Millisecond):
				p.send()
			}
		}
	})
	change()
}

// expectAll checks that each of these operators delivers exactly the acknowledged notes.
func (p *post) expectAll(operators ...int) {
	p.Helper()
	for _, operator := range operators {
		via := p.connect(client.Options{Timeout: rigPatience, Via: []int{operator}})
		for _, key := range p.keys {
			p.expectInbox(via, key, p.waiting[key.Address()]...)
		}
	}
}

func (r *rig) expectInbox(c *client.Client, key format.Key, want ...format.NoteID) {
	r.Helper()
	got := map[format.NoteID]bool{}
	for note, err := range c.Inbox(r.Context(), key) {
		r.ok(err)
		got[note.ID] = true
	}
	for _, id := range want {
		if !got[id] {
			r.Fatalf("an acknowledged note in shard %d was not delivered", r.net.ShardOf(key.Address()))
		}
	}
	if len(got) != len(want) {
		r.Fatalf("%d notes were delivered, want %d", len(got), len(want))
	}
}

// consume empties a mailbox, and returns how many notes that took.
func (r *rig) consume(key format.Key) (count int) {
	r.Helper()
	writer, err := r.client.OpenWriter(r.Context(), key, client.WriterOptions{Opaque: true})
	r.ok(err)
	defer func() { r.ok(writer.Close()) }()
	r.ok(writer.Receive(r.Context()))
	for event, err := range writer.Events(0) {
		r.ok(err)
		count += len(event.Received)
	}
	return count
}
