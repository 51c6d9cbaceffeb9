package earlier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/signing"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// The first claim of a chain with no ledger version reads all of it, and the next transitions record what that showed.

// conversion is how far a chain's conversion has come. It is the loop's own.
type conversion struct {
	plan *upgrade.Plan // nil if the chain needed no survey
	due  bool
	step int // the next

	moves

	refsFrom atomic.Uint64 // a transition from which on payments are known to have Refs, or 0
	// leftWithoutRefs has the first note of each payment that an earlier release left uncommitted. It is fixed once the writer is open.
	leftWithoutRefs map[format.NoteID]bool

	// shown has the outputs of the folder's events of earlier releases, once a note has needed them. Any goroutine may use it.
	shown atomic.Pointer[map[slip.Ref]shownOutput]
}

type shownOutput struct {
	upgrade.Output
	origin seal.Origin
}

// mustSurvey reports a desk's chain that may need converting, or a review of its conversion.
func (w *migrator) mustSurvey() bool {
	return !w.IsOpaque() && (w.chainRecord(upgrade.VersionKey) == nil || w.mustReview())
}

// Survey runs outside the loop, once a claim has read the register up to the chain's head.
func (w *migrator) Survey(account *format.Account, head uint64) error {
	if account == nil || account.IsTeller(w.Key.Address()) || !w.mustSurvey() {
		return nil
	}
	plan, err := w.survey(w.Life, account, head)
	if err == nil {
		w.InLoop(func() { w.conversion.plan = &plan })
	}
	return err
}

func (w *migrator) survey(ctx context.Context, account *format.Account, head uint64) (plan upgrade.Plan, err error) {
	net := w.Client.Net
	s := upgrade.Survey{Net: net, Key: w.Key}
	folders, err := w.openEarlierStates(ctx)
	for _, folder := range folders {
		defer func() { _ = folder.Close() }() // they only read
	}
	folders = append(folders, w.Book.Store)
	if err == nil {
		s.Account, err = w.Client.Latest(ctx, w.Key, account)
		if err == nil {
			s.Departed, err = w.departedToHere(s.Account)
		}
	}
	asked, reviews := false, w.mustReview()
	if reviews && len(s.Departed) == 0 && (!w.hadToSweep() || w.chainRecord(upgrade.ReviewedKey) != nil) {
		return s.Review(w.chainRecord), err
	}
	ask := func(needed bool) (err error) {
		if needed && !asked {
			s.Newcomers, s.Joined, err = members.Newcomers(ctx, w.Client, s.Account)
			asked = true
		}
		return err
	}
	add := func(h *format.Header, sealed []byte, committed bool) (err error) {
		change, _ := ledger.OpenChange(net, w.Key, h, sealed) // a thief's may make no sense
		t := upgrade.Transition{Number: h.Number, Pays: h.PaidHash != format.PaidHash(net, nil) && len(change.Movements) == 0, Listed: len(h.Marks), Edits: api.EditsOf(change)}
		if reviews && s.Conversion.Number == 0 && t.Edits[upgrade.VersionKey] != nil {
			s.Conversion = t
			plan = s.Review(w.chainRecord)
		}
		if s.Conversion.Number > 0 {
			return w.followReview(&plan, t.Edits)
		}
		t.Used = func(id string) bool {
			key := api.PayoutKey(net, id)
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
	if reviews && (err == nil || errors.Is(err, errReviewed)) {
		return plan, nil
	}
	return s.Plan(), err
}

// eachTransition visits the chain's transitions up to its head, and then those that a crash left in the folder.
func (w *migrator) eachTransition(ctx context.Context, head uint64, visit func(h *format.Header, change []byte, committed bool) error) error {
	for page, err := range w.Client.Walk(ctx, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: 1, Changes: true}, head) {
		for i := 0; err == nil && i < len(page.Changes) && page.Stretch.Headers[i].Number <= head; i++ {
			err = visit(&page.Stretch.Headers[i], page.Changes[i], true)
		}
		if err != nil {
			return err
		}
		w.Post(w.Core.Advanced)
	}
	for number := head + 1; ; number++ {
		var t format.Transition
		if found, err := layout.Get(w.Book.Store, layout.Numbered(layout.DraftPrefix, number), t.Code); err != nil || !found {
			return err
		}
		if err := visit(&t.Header, t.Change, false); err != nil {
			return err
		}
	}
}

// openEarlierStates fails for a folder that has nothing of this key, since a conversion is made only once.
func (w *migrator) openEarlierStates(ctx context.Context) (folders []statestore.Store, _ error) {
	for _, state := range w.earlierStates {
		path := w.Client.StorePath(state, w.Key, "writer")
		if _, err := os.Stat(path); err != nil {
			return folders, api.Invalid(fmt.Errorf("%s is no state folder that this key has written to on this network: %w", state, err))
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
func addNotes(net *format.Network, t *upgrade.Transition, h *format.Header, folders []statestore.Store) error {
	for i := 0; i < len(folders) && len(t.Outputs) == 0; i++ {
		var e api.Event
		if _, err := layout.Get(folders[i], layout.Numbered(layout.EventPrefix, h.Number), func(c *codec.Coder) { api.CodeEvent(&e, c) }); err != nil {
			return err
		} else if e.Hash != h.Hash(net) {
			continue
		}
		for _, out := range signing.Outputs(&e) {
			t.Outputs = append(t.Outputs, earlier(&out))
		}
		for _, note := range e.Received {
			if note.Returns != nil && !note.Direct() && lacksProof(note.Discarded) {
				t.Dropped = append(t.Dropped, returnIn(&note, note.Discarded == ReasonAlreadySpent))
			}
		}
	}
	return nil
}

// lacksProof reports the refusals of a return that an earlier release's missing records can cause.
func lacksProof(refusal string) bool {
	return refusal == ReasonNeverPaid || refusal == ReasonAlreadySpent
}

// departedToHere returns the desks that have left, and whose last heir this one is.
func (w *migrator) departedToHere(account *format.Account) (desks []format.Address, _ error) {
	for _, desk := range account.Roster().Left {
		line, err := w.Standings().HeirsOf(w.Life, w.Client, desk)
		if err != nil {
			return nil, err
		}
		if line.Yes && slices.Contains(line.Heirs, w.Key.Address()) {
			desks = append(desks, desk)
		}
	}
	return desks, nil
}

// Review finds the steps and the moves that are left. A step that was dropped is made again with those before it.
func (w *migrator) Review() error {
	c := &w.conversion
	version, err := w.Recorded(upgrade.VersionKey)
	review, reviewErr := w.Recorded(upgrade.ReviewedKey)
	c.due, c.step = !c.plan.IsMade(version, review) && !c.plan.FoundNothing() && !w.IsOpaque() && w.Account() != nil, 0
	err = cmp.Or(err, reviewErr, w.reviewMoves())
	if err != nil || remote.WasRecovered(w.Key) { // a thief could have stopped it for good
		return err
	}
	return upgrade.CheckVersion(version)
}

// UntilStep returns how soon the next step is due.
func (w *migrator) UntilStep(now time.Time) time.Duration {
	if !w.conversion.due {
		return writer.Never
	}
	return max(w.LowDisksUntil().Sub(now), 0)
}

// DraftStep puts the next step into a draft. The last may go with notes, since on full disks only those make room.
func (w *migrator) DraftStep(d *booking.Draft) {
	if c := &w.conversion; c.due {
		c.due, d.Needed = !c.plan.Make(d, c.step), true
		c.step++
	}
}

// Removals returns the senders whose removal earlier releases did not record, until the conversion has.
func (w *migrator) Removals() *ledger.Removed {
	c := &w.conversion
	if !c.due || c.plan == nil {
		return nil
	}
	return c.plan.Removed
}

// CheckConverted returns ErrStranded if only a conversion would show what a desk must leave to an heir. It is best made with the desk's own folder.
func (w *migrator) CheckConverted(ctx context.Context) error {
	if !w.mustSurvey() {
		return nil
	}
	account, err := w.Client.AccountOf(ctx, w.Key)
	if err != nil {
		return err
	}
	plan, err := w.survey(ctx, account, w.Book.Register.Known())
	if err != nil || plan.Idle() {
		return err
	}
	return members.Stranded("what an earlier release paid may yet come back to this desk. Hand over to a desk that stays, with this desk's own state folder")
}

// Why earlier releases did not credit a return.
const (
	ReasonNeverPaid    = "it returns a payment that this key did not make"
	ReasonAlreadySpent = "it returns a payment whose money its sender has already spent"
)

// earlierChain returns this one, of an account, as the package upgrade sees it.
func (w *migrator) earlierChain(account format.Hash) upgrade.Chain {
	return upgrade.Chain{Net: w.Client.Net, Key: w.Key, Treasury: account, Shown: func(ref slip.Ref) (upgrade.Output, seal.Origin, bool) {
		out, found := (*cmp.Or(w.conversion.shown.Load(), new(map[slip.Ref]shownOutput)))[ref]
		return out.Output, out.origin, found
	}}
}

// OpenNote opens the bounce of an earlier release's output, and reads the folder if only that may prove a note. It runs outside the loop.
func (w *migrator) OpenNote(note *money.Note) (err error) {
	account := w.Account()
	if note.Bounce == nil || note.Bounce.Earlier == nil {
		if account == nil && upgrade.Concerns(note) {
			err = w.readShownOutputs()
		}
		return err
	}
	chain := w.earlierChain(note.Bounce.Paid.Account) // the rules see whether that is this key's
	chain.OpenBounce(w.ReadRecord, note)
	if note.Plain == nil && note.Bounce.Paid.Partition == w.Key.Address() {
		err = w.readShownOutputs()
		chain.OpenBounce(w.ReadRecord, note)
	}
	return err
}

// readShownOutputs fills in conversion.shown, once. A desk needs only the outputs that have no salt.
func (w *migrator) readShownOutputs() error {
	if w.conversion.shown.Load() != nil {
		return nil
	}
	shown := map[slip.Ref]shownOutput{}
	if w.Account() == nil {
		if err := w.placeInherited(shown); err != nil {
			return err
		}
	}
	for e, err := range w.Events(w.Trimmed()) {
		if err != nil {
			return err
		}
		if api.HasSlips(e) { // so the earlier releases' are over
			break
		}
		if tags, err := w.Book.Register.Get(ledger.TagsKey(e.Number)); err != nil {
			return err
		} else if ledger.AddsUp(tags) {
			continue
		}
		for i, out := range signing.Outputs(e) {
			origin := seal.Origin{Partition: w.Key.Address(), Number: e.Number, Index: uint16(i), Note: *out.ID}
			shown[slip.Ref(out.ID[:])] = shownOutput{earlier(&out), origin}
		}
	}
	w.conversion.shown.Store(&shown)
	return nil
}

// placeInherited adds the places of the payments that a lone key made from other folders. The chain lists those that had an id.
// One that shared its transition may not be the first output there, and then matches no tag.
func (w *migrator) placeInherited(shown map[slip.Ref]shownOutput) error {
	return layout.Scan(w.Book.Store, layout.PayoutPrefix, func(_ string, value []byte) error {
		var paid ledger.PastPayout
		err := layout.Decode(value, paid.Code)
		if err == nil && !paid.Refuses() {
			shown[slip.Ref(paid.Note[:])] = shownOutput{origin: seal.Origin{Partition: w.Key.Address(), Number: paid.Number, Note: paid.Note}}
		}
		return err
	})
}

func earlier(out *signing.Output) upgrade.Output {
	return upgrade.Output{Note: *out.ID, To: out.To, Asset: out.Asset, Amount: out.Amount, Route: out.Route}
}

func returnIn(note *api.Incoming, proved bool) upgrade.Return {
	return upgrade.Return{Note: note.ID, From: note.From, Asset: note.Asset, Amount: note.Amount, Route: note.Route, Bounce: note.Stamp.IsBounce(), Proved: proved}
}

// HoldsBack holds back notes while the next draft's step is not the last, or a recount waits, and payments while a wallet has shares.
func (w *migrator) HoldsBack() (notes, payments bool) {
	c := &w.conversion
	return c.recounting || c.due && c.step < c.plan.Steps()-1, c.shares.due
}

// BookNote implements booking.Earlier.
func (w *migrator) BookNote(d *booking.Draft, note *money.Note) (_ money.Verdict, concerned bool) {
	if d.Teller || !upgrade.Concerns(note) {
		return money.Verdict{}, false
	}
	return w.earlierChain(d.AccountID).Book(d.Draft, d.Facts, note), true
}
