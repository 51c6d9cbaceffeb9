package desk

import (
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/sim"
)

// A Folder is a writer's stored state, which outlasts its process. It holds what the library's does, and is written in the same order.
type Folder struct {
	head      format.Header
	drafts    map[uint64]*writer.Transition
	keys      map[string]writer.Result // true once the key is no longer open
	inherited map[string]writer.Result
}

// NewFolder returns an empty one.
func NewFolder() *Folder {
	return &Folder{drafts: map[uint64]*writer.Transition{}, keys: map[string]writer.Result{}, inherited: map[string]writer.Result{}}
}

func (f *Folder) put(head format.Header, t *writer.Transition, refusals []*writer.Payment) {
	f.head = head
	for _, p := range refusals {
		if p.ID != "" && p.Refusal.Outcome == writer.Refused {
			f.keys[p.ID] = p.Refusal
		}
	}
	if t == nil {
		return
	}
	f.drafts[t.Signed.Number] = t
	for _, p := range t.Payments {
		f.keys[p.ID] = resultOf(p.NoteID, t.Signed.Number, p.Declined)
	}
}

func (f *Folder) drop(t *writer.Transition) {
	delete(f.drafts, t.Signed.Number)
	for _, p := range t.Payments {
		delete(f.keys, p.ID)
	}
}

// left returns fresh copies of the transitions past the head.
func (f *Folder) left(w *sim.World) (pipeline []*writer.Transition) {
	for number := f.head.Number + 1; f.drafts[number] != nil; number++ {
		w.Counts["transition recovered"]++
		stored := f.drafts[number]
		t := &writer.Transition{Signed: stored.Signed, Hash: stored.Hash}
		for i, p := range stored.Payments {
			again := &writer.Payment{Content: p.Content, ID: p.ID, To: p.To}
			if i < len(t.Signed.Outputs) {
				again.NoteID = t.Signed.Outputs[i].ID
			} else {
				again.Declined = p.Declined
			}
			t.Payments = append(t.Payments, again)
		}
		pipeline = append(pipeline, t)
	}
	return pipeline
}

// resultOf returns what a committed transition makes of a key.
func resultOf(note format.NoteID, number uint64, declined error) writer.Result {
	if declined != nil {
		return writer.Result{Outcome: writer.Refused, Cause: declined}
	}
	return writer.Result{Outcome: writer.Saved, NoteID: note, Number: number}
}
