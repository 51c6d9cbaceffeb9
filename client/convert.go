package client

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// This file, suspense.go, carry.go and tally.go do the I/O of the package upgrade, which has the rules.
// The first claim of a chain with no ledger version reads all of it, and the next transitions record what that showed.

// conversion is how far that has come. It is the loop's own.
type conversion struct {
	plan *upgrade.Plan // nil if the chain needed no survey
	due  bool
	step int // the next

	paid sync.Map // whether a transition with no tags paid, by its number; for any goroutine
}

// books lends a draft's register to the package upgrade.
type books struct{ d *draft }

func (b books) Get(key string) []byte        { return b.d.Get(key) }
func (b books) Set(key string, value []byte) { b.d.Set(key, value) }

// mustSurvey reports a chain that may need converting. A wallet's does only for what its folders have of the first release.
func (w *Writer) mustSurvey(desk bool) bool {
	named := len(w.options.EarlierStates) > 0
	if w.options.Opaque || !desk && !named && w.State().Number == 0 {
		return false
	}
	if version, err := w.book.register.Get(upgrade.VersionKey); version != nil || err != nil || desk || named {
		return version == nil
	}
	first, err := w.book.eventAfter(w.Trimmed())
	return err == nil && first.firstRelease
}

// planConversion runs outside the loop, once a claim has read the register up to the chain's head.
func (w *Writer) planConversion(account *Account, head uint64) error {
	if !w.mustSurvey(account != nil) {
		return nil
	}
	plan, err := w.survey(w.life, account, head)
	if err == nil {
		w.inLoop(func() { w.duties.conversion.plan = &plan })
	}
	return err
}

func (w *Writer) survey(ctx context.Context, account *Account, head uint64) (plan upgrade.Plan, err error) {
	net := w.client.net
	s := upgrade.Survey{Net: net, Key: w.key}
	folders, err := w.openEarlierStates(ctx)
	for _, folder := range folders {
		defer func() { _ = folder.Close() }() // they only read
	}
	folders = append(folders, w.book.store)
	if err == nil && account != nil {
		s.Account, err = w.client.Latest(ctx, w.key, account)
		if err == nil {
			s.Departed, err = w.departedToHere(s.Account)
		}
	}
	asked := account == nil
	ask := func(needed bool) (err error) {
		if needed && !asked {
			s.Unjoined, err = w.client.unjoined(ctx, s.Account)
			asked = true
		}
		return err
	}
	add := func(h *Header, sealed []byte, committed bool) (err error) {
		change, _ := ledger.OpenChange(net, w.key, h, sealed) // a thief's may make no sense
		t := upgrade.Transition{Number: h.Number, Pays: h.PaidHash != format.PaidHash(net, nil), Edits: editsOf(change)}
		t.Used = func(id string) bool {
			key := payoutKey(net, id)
			payouts, _ := change.AllPayouts(h.Number) // likewise
			return slices.ContainsFunc(payouts, func(p ledger.PastPayout) bool { return p.Key == key && !p.Refuses() })
		}
		if !committed { // it may yet be, or be dropped, so it counts only as a payment to someone unknown
			t.Edits = map[string][]byte{ledger.TagsKey(h.Number): t.Edits[ledger.TagsKey(h.Number)]}
		} else if t.IsEarlier() || s.PaidUntagged() {
			err = addNotes(net, &t, h, folders)
		}
		if err == nil {
			err = ask(t.IsEarlier())
		}
		s.Add(t)
		return err
	}
	if err == nil {
		err = ask(len(s.Departed) > 0)
	}
	if err == nil {
		err = w.eachTransition(ctx, head, add)
	}
	return s.Plan(), err
}

// eachTransition visits the chain's transitions up to its head, and then those that a crash left in the folder.
func (w *Writer) eachTransition(ctx context.Context, head uint64, visit func(h *Header, change []byte, committed bool) error) error {
	for page, err := range w.client.walk(ctx, w.key, wire.ReadChain{Partition: w.key.Address(), From: 1, Changes: true}, head) {
		for i := 0; err == nil && i < len(page.Changes) && page.Stretch.Headers[i].Number <= head; i++ {
			err = visit(&page.Stretch.Headers[i], page.Changes[i], true)
		}
		if err != nil {
			return err
		}
		w.post(w.core.Advanced)
	}
	for number := head + 1; ; number++ {
		var t format.Transition
		if found, err := get(w.book.store, numbered(draftPrefix, number), t.Code); err != nil || !found {
			return err
		}
		if err := visit(&t.Header, t.Change, false); err != nil {
			return err
		}
	}
}

// openEarlierStates fails for a folder that has nothing of this key, since a conversion is made only once.
func (w *Writer) openEarlierStates(ctx context.Context) (folders []statestore.Store, _ error) {
	for _, state := range w.options.EarlierStates {
		path := w.client.storePath(state, w.key, "writer")
		if _, err := os.Stat(path); err != nil {
			return folders, invalid(fmt.Errorf("%s is no state folder that this key has written to on this network: %w", state, err))
		}
		folder, err := statestore.OpenSnapshot(ctx, path)
		if err != nil {
			return folders, err
		}
		folders = append(folders, folder)
	}
	return folders, nil
}

// addNotes gives a transition its outputs and the returns that it dropped, if any of the folders shows them.
func addNotes(net *Network, t *upgrade.Transition, h *Header, folders []statestore.Store) error {
	for i := 0; i < len(folders) && len(t.Outputs) == 0; i++ {
		var e Event
		if _, err := get(folders[i], numbered(eventPrefix, h.Number), e.code); err != nil {
			return err
		} else if e.Hash != h.Hash(net) {
			continue
		}
		for _, out := range e.outputs() {
			t.Outputs = append(t.Outputs, upgrade.Output{Note: *out.id, To: out.To, Asset: out.Asset, Amount: out.Amount, Route: out.route})
		}
		for _, note := range e.Received {
			if note.Returns != nil && !note.Direct() && lacksProof(note.Discarded) {
				t.Dropped = append(t.Dropped, returnIn(&note, note.Discarded == reasonAlreadySpent))
			}
		}
	}
	return nil
}

// lacksProof reports the refusals of a return that an earlier release's missing records can cause.
func lacksProof(refusal string) bool {
	return refusal == reasonNeverPaid || refusal == reasonAlreadySpent
}

func returnIn(note *Incoming, proved bool) upgrade.Return {
	return upgrade.Return{Note: note.ID, From: note.From, Asset: note.Asset, Amount: note.Amount, Route: note.Route, Bounce: note.Stamp.IsBounce(), Proved: proved}
}

// storedOutput finds an output in this folder's events. The first two releases recorded no salt, so nothing else says what a bounce of theirs holds.
func (b *book) storedOutput(origin *Origin) (_ output, known bool) {
	e, err := b.eventAfter(origin.Number - 1)
	if err != nil || e.Number != origin.Number {
		return output{}, false
	}
	if outputs := e.outputs(); int(origin.Index) < len(outputs) && *outputs[origin.Index].id == origin.Note {
		return outputs[origin.Index], true
	}
	return output{}, false
}

// unjoined returns the keys that an account lists, and whose chains are not bound to it.
func (c *Client) unjoined(ctx context.Context, account *Account) (keys []Address, _ error) {
	for _, member := range account.Partitions {
		standing, err := c.standing(ctx, member, true)
		if err != nil {
			return nil, err
		}
		if standing.Account != account.ID(c.net) {
			keys = append(keys, member)
		}
	}
	return keys, nil
}

// departedToHere returns the desks that have left, and whose last heir this one is.
func (w *Writer) departedToHere(account *Account) (desks []Address, _ error) {
	for _, desk := range account.Roster().Left {
		heir, err := w.successorOf(desk)
		if err != nil {
			return nil, err
		}
		if heir != nil && *heir == w.key.Address() && desk != *heir {
			desks = append(desks, desk)
		}
	}
	return desks, nil
}

// reviewConversion is a part of reviewDuties. A step that was dropped is made again with those before it.
func (w *Writer) reviewConversion() error {
	c := &w.duties.conversion
	version, err := w.recorded(upgrade.VersionKey)
	c.due, c.step = version == nil && !w.options.Opaque && (c.plan != nil || w.account.Load() != nil), 0
	if err != nil || wasRecovered(w.key) { // a thief could have stopped it for good
		return err
	}
	return upgrade.CheckVersion(version)
}

// untilStep returns how soon the next step is due.
func (w *Writer) untilStep(now time.Time) time.Duration {
	if !w.duties.conversion.due {
		return never
	}
	return max(w.duties.lowDisksUntil.Sub(now), 0)
}

// draftStep puts the next step into a draft. The last may go with notes, since on full disks only those make room.
func (c *conversion) draftStep(d *draft) {
	if c.due {
		c.due, d.needed = !c.plan.Make(books{d}, c.step), true
		c.step++
	}
}

// holdsBackNotes reports whether the next draft's step is not the last.
func (c *conversion) holdsBackNotes() bool { return c.due && c.step < c.plan.Steps()-1 }

// removals returns the senders whose removal earlier releases did not record, until the conversion has.
func (c *conversion) removals() *Removed {
	if !c.due || c.plan == nil {
		return nil
	}
	return c.plan.Removed
}

// withRemovals adds those to a recorded policy.
func (c *conversion) withRemovals(recorded *Policy) *Policy {
	if recorded == nil || c.removals().IsEmpty() {
		return recorded
	}
	completed := *recorded
	completed.Removed = recorded.Removed.With(c.removals(), recorded)
	return &completed
}

// checkConverted returns ErrStranded if only a conversion would show what a desk must leave to an heir. It is best made with the desk's own folder.
func (w *Writer) checkConverted(ctx context.Context) error {
	if !w.mustSurvey(true) {
		return nil
	}
	account, err := w.client.AccountOf(ctx, w.key)
	if err != nil {
		return err
	}
	plan, err := w.survey(ctx, account, w.book.register.Known())
	if err != nil || plan.Idle() {
		return err
	}
	return stranded("what an earlier release paid may yet come back to this desk. Hand over to a desk that stays, with this desk's own state folder")
}

const (
	reasonNeverPaid    = "it returns a payment that this key did not make"
	reasonAlreadySpent = "it returns a payment whose money its sender has already spent"
)

// book applies the rules to one note.
func (d *draft) book(note *money.Note) money.Verdict { return d.Book(note) }

// openEarlier adds what only old records tell of an earlier release's note. It runs outside the loop.
func (w *Writer) openEarlier(_ context.Context, sealed *Note, note *money.Note) (waits bool, _ error) {
	if note.Bounce == nil {
		return false, nil
	}
	paid, _, err := sealed.Bounced()
	return err == nil && !seal.IsSlip(paid), nil
}

// isTagged reports whether a transition's tags show the payment that a note returns.
func isTagged(net *Network, key Key, tags []byte, note *Incoming) bool {
	at, paidRoute := int(note.Returns.Index)*ledger.TagBytes, note.Route
	paidRoute.Returns = nil
	return at+ledger.TagBytes <= len(tags) &&
		ledger.Tag(tags[at:]) == ledger.TagOf(net, key, note.Returns.Note, note.From, note.Asset, note.Amount, &paidRoute)
}
