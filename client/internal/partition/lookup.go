package partition

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// withForgottenNotes adds the notes that withNotes could not. It runs outside the loop.
func (w *Writer) withForgottenNotes(ctx context.Context, id string, s Settlement) Settlement {
	if s.Outcome != api.Saved || s.NoteIDs != nil {
		return s
	} else if s.Number == 0 { // an order, which no transition of this key holds
		return Settlement{s.Result, []format.NoteID{s.NoteID}}
	}
	past, err := history.ChangeAt(ctx, w.Client, w.Key, s.Number)
	if err != nil {
		return Settlement{Result: api.DoubtError(s.NoteID, err)}
	}
	next := api.PayoutKey(w.Client.Net, id)
	for _, paid := range past.Payouts {
		if paid.Key == next {
			s.NoteIDs = append(s.NoteIDs, paid.Note)
			next = api.BatchKey(w.Client.Net, id, len(s.NoteIDs))
		}
	}
	return s
}

// lookUpReturned is lookUp for what it takes to judge the returns among some notes.
func (w *Writer) lookUpReturned(ctx context.Context, notes []api.Incoming) error {
	var keys []string
	head, _ := w.Book.Head()
	for i := range notes {
		if origin := notes[i].Returns; origin != nil && origin.Partition == w.Key.Address() && notes[i].Kind == api.KindPlain {
			keys = append(keys, layout.RecordPrefix+ledger.TagsKey(origin.Number), layout.RecordPrefix+ledger.ReturnedKey(origin.Number, origin.Index))
		} else if note := &notes[i]; note.Kind == api.KindReturn && !w.IsTeller() && note.Stamp.Account != head.Account { // an outsider may have returned a part before
			keys = append(keys, layout.RecordPrefix+ledger.CameBackKey(note.Ref))
		}
	}
	if err := w.Reader.LookUp(ctx, keys...); err != nil {
		return err
	}
	return w.placeReturns(ctx, notes)
}

// Checked implements writer.Host.
func (w host) Checked(p *writer.Payment) bool {
	return p.ID == "" || p.Searched || !w.Book.Gap.Opened.Load()
}

// checkQueued starts to look up the ids of the first payments that wait for that.
// After an outage the next draft does so again, until the payments are out of time.
func (w *Writer) checkQueued() {
	if w.Checking || !w.Book.Gap.Opened.Load() {
		return
	}
	queued := w.Core.Queued()
	payments := slices.DeleteFunc(slices.Clone(queued[:min(len(queued), format.MaxOutputs)]), host{w}.Checked)
	digests := make([]crumb.Digest, len(payments))
	for i, p := range payments {
		digests[i] = api.PayoutKey(w.Client.Net, p.ID)
	}
	w.Checking = len(digests) > 0
	if w.Checking {
		go func() {
			found, err := w.Reader.FindPayouts(w.Life, digests...)
			host{w}.Later(func() { w.endCheck(payments, found, err) })
		}()
	}
}

func (w *Writer) endCheck(payments []*writer.Payment, found folder.FoundPayouts, err error) {
	w.Checking = false
	switch {
	case err == nil:
		w.Core.Searched(slices.DeleteFunc(payments, func(p *writer.Payment) bool {
			paid, searched := found[api.PayoutKey(w.Client.Net, p.ID)]
			if paid != nil {
				w.Core.Withdraw(p, PayoutResult(p.ID, paid, &p.Terms, folder.RefusedLongAgo))
			}
			return paid != nil || !searched && w.Reader.MayHaveForgotten(p.ID) // since the search began, so it takes another
		}))
	case !api.Passing(err):
		w.Core.Stop(err)
	}
}
