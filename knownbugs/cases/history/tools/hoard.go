//go:build ignore

package main

import (
	"encoding/binary"
	"fmt"
	"sync"

	"noterelay.example/noterelay/client"
)

// A Hoard is one deep mailbox. Its notes are too many for the record, which gets only their counts.
type Hoard struct {
	Party
	acknowledged map[string]bool
}

func (l *Load) hoard() *Hoard {
	const senders, batch = 4, 2000
	h := &Hoard{l.party("hoarder", client.GenerateKey()), map[string]bool{}}
	var mu sync.Mutex
	var all sync.WaitGroup
	for sender := range senders {
		all.Go(func() {
			c := l.dial(anyOperator)
			defer c.Close()
			for first := sender * batch; first < l.Hoard; first += senders * batch {
				var notes []client.Note
				for i := first; i < min(first+batch, l.Hoard); i++ {
					notes = append(notes, client.Opaque(l.network, h.key.Address(), binary.AppendUvarint(nil, uint64(i))))
				}
				results := c.SendNotes(background, notes...)
				mu.Lock()
				for _, r := range results {
					if r.Outcome == client.Saved {
						h.acknowledged[short(r.NoteID)] = true
					}
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	if l.Hoard > 0 {
		fmt.Printf("%6.1f s  %d notes are hoarded\n", l.now().Seconds(), len(h.acknowledged))
	}
	return h
}

func (l *Load) countHoard(h *Hoard) {
	for via := 0; via < operators && len(h.acknowledged) > 0; via++ {
		e, failure := l.begin(kindHoard, h.Party, via), error(nil)
		e.Number = uint64(len(h.acknowledged))
		for note, err := range l.via[via].Inbox(background, h.key) {
			failure = err
			if h.acknowledged[short(note.ID)] {
				e.Amount++
			}
		}
		l.finish(e, failure)
	}
}
