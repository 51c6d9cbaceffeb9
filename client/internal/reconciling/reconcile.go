package reconciling

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// Reconciling takes a writer of its own with no past, since the key's folders may have what the chain lacks.
// evidence.go gathers the evidence, and this file books it.

const (
	// reconcileTries allows for hosts that wake meanwhile. Each claims the chain once, and then waits.
	reconcileTries = 4
	rebookAtOnce   = 256
	// maxLostTransitions bounds the empty transitions that a mistyped row can ask for. It is over a week of a busy teller's.
	maxLostTransitions = 1 << 25
)

// ErrUnheard ends a Reconcile that has booked nothing, since Reconciled.Unheard have not listed what they hold.
var ErrUnheard = errors.New("payees may have notes of transitions that the chain has lost")

// ReconcileOptions give Reconcile its evidence.
type ReconcileOptions struct {
	// State is a folder that the key wrote with before the recovery. If it has lost transitions, their notes are looked
	// for. The key's part of it is then set aside, so that a writer can use the folder again.
	State string
	// Listings are from the payees' ListSurvivors.
	Listings []api.Listing
	// GiveUp goes on although some payees are unheard. Their notes stay undebited, and a repeat of those ids pays again.
	// Until such a party has listed its rows or left, a desk sweeps nothing and hands nothing over, a teller decides no
	// earlier order to it, and a bank credits none of its earlier payouts.
	GiveUp bool
	// DryRun writes nothing.
	DryRun bool
	// RestateOnly does no more than shut thieves out again: see Restated. It needs no listings, and leaves State as it is.
	// A program calls it when a writer has stopped with ErrUnreconciled, and before it sets a folder aside.
	RestateOnly bool
	// Account and Recovery are needed only by a member whose whole chain is lost. They are as in WriterOptions.
	Account  *format.Account
	Recovery format.Address
	// BeforeFencing, if set, is called before the chain of a key that is able to pay is claimed. Its error ends the call.
	BeforeFencing func() error
}

// Reconciled is what Reconcile found and did.
type Reconciled struct {
	Needed  bool               `json:"needed"` // otherwise there was nothing to write
	After   uint64             `json:"after"`  // the transitions after this one may be lost
	Unheard []partition.Holder `json:"unheard,omitempty"`
	// Restated is written first, even if the call then ends with ErrUnheard.
	Restated Restated `json:"restated,omitzero"`
	Teller   bool     `json:"teller,omitempty"` // the key is one's
	// HoldsOffers says that the key is a teller's, and some desks are unheard. Their trades may be lost, so after GiveUp
	// it keeps the desks' earlier offers until each of those has listed its rows or left.
	HoldsOffers bool `json:"holds_offers,omitempty"`
	// Rebooked were debited by this call. After DryRun they are all that the evidence shows, even if an earlier call has booked them.
	Rebooked []api.Survivor `json:"rebooked,omitempty"`
	// Awaited are booked, and their money leaves the books when their cause comes again: an order, or the note that was returned.
	Awaited  []api.Survivor `json:"awaited,omitempty"`
	SetAside string         `json:"set_aside,omitempty"` // where the folder's lost history is now
}

// Reconcile lets key pay again after a recovery. It debits the payments whose notes have outlasted their transitions,
// records their ids, and makes no new note for them. It is safe to repeat, also with listings that come late.
func Reconcile(ctx context.Context, c partition.Opener, key format.Key, o ReconcileOptions) (done Reconciled, err error) {
	writesAs, err := keyInForce(ctx, c.Conn, key, &o)
	if err == nil && !o.DryRun {
		err = restateKey(ctx, c.Conn, key, &done.Restated)
	}
	if err == nil && !o.DryRun {
		err = restateSafeguards(ctx, c, writesAs, &o, &done.Restated)
	}
	if err == nil && !o.RestateOnly {
		err = withWriter(ctx, c, writesAs, &o, func(w *partition.Writer) error {
			defer func() { done.Teller = w.IsTeller() }()
			return reconcile(ctx, w, &o, &done)
		})
	}
	if err != nil || o.DryRun {
		return done, err
	}
	if writesAs.Custody() != key.Custody() {
		err = restateKey(ctx, c.Conn, key, &done.Restated)
	}
	if err != nil || o.RestateOnly {
		return done, err
	}
	done.SetAside, err = folder.SetAsideIfAstray(ctx, c.Conn, key, o.State)
	if done.Teller && (done.Needed || done.Restated != Restated{}) {
		wakeHosts(ctx, c.Conn, key)
	}
	return done, err
}

// withWriter gives use a writer that only reconciles, and another whenever that is fenced.
func withWriter(
	ctx context.Context, c partition.Opener, key format.Key, o *ReconcileOptions, use func(*partition.Writer) error,
) error {
	options := partition.WriterOptions{Account: o.Account, Recovery: o.Recovery}
	return whileFenced(func() error {
		return partition.WithScratchWriterOf(ctx, c, key, options, func(w *partition.Writer) error {
			w.OnlyReconcile()
			return use(w)
		})
	})
}

func whileFenced(try func() error) (err error) {
	for range reconcileTries {
		err = try()
		if !errors.Is(err, writer.ErrFenced) {
			break
		}
	}
	return err
}

// claimAt claims a chain that was read up to a head, and is ErrFenced if that has moved.
func claimAt(ctx context.Context, w *partition.Writer, head *api.Event) error {
	if err := w.Claim(ctx); err != nil {
		return err
	}
	if w.State().Number != head.Number && head.Account != (format.Hash{}) {
		return writer.ErrFenced
	}
	return nil
}

// wakeHosts leaves a teller an empty message, since its hosts take the chain back only when a note waits.
// If that fails, any other note does the same.
func wakeHosts(ctx context.Context, c *remote.Conn, teller format.Key) {
	note := format.NewNote(teller.Address(), c.Now(), nil)
	if seal.Seal(c.Net, teller, &note, seal.Content{}) == nil {
		c.SendNotes(ctx, note)
	}
}

func reconcile(ctx context.Context, w *partition.Writer, o *ReconcileOptions, done *Reconciled) error {
	s, err := gatherEvidence(ctx, w, o)
	if err != nil {
		return err
	}
	s.survivors = onceEach(s.survivors)
	done.Needed = s.opens || len(s.survivors)+len(s.heard)+len(s.heardPayers) > 0
	done.After, done.Unheard = s.returnsFrom, s.unheard
	isMember := func(party format.Address) bool { return s.account.Index(party) >= 0 }
	done.HoldsOffers = s.account.IsTeller(w.Key.Address()) && slices.ContainsFunc(s.awaited(w.Key.Address()), isMember)
	switch {
	case s.reach > s.head.Number+maxLostTransitions:
		return api.Invalid(fmt.Errorf("a row names transition %d, and the chain ends at %d", s.reach, s.head.Number))
	case len(s.unheard) > 0 && !o.GiveUp:
		return ErrUnheard
	case o.DryRun:
		done.Rebooked = s.survivors
		return nil
	case !done.Needed:
		return nil
	case len(s.heardPayers) > 0: // a bank that runs has waited for this, and goes on once its chain says so
		s.opens = true
	case !s.due() && o.BeforeFencing != nil:
		if err := o.BeforeFencing(); err != nil {
			return err
		}
	}
	return book(ctx, w, s, done)
}

// onceEach keeps the first row of each note.
func onceEach(rows []api.Survivor) []api.Survivor {
	has := map[api.RowName]bool{}
	return slices.DeleteFunc(rows, func(row api.Survivor) bool {
		before := has[api.NameOf(&row)]
		has[api.NameOf(&row)] = true
		return before
	})
}

func book(ctx context.Context, w *partition.Writer, s *evidence, done *Reconciled) error {
	if err := claimAt(ctx, w, s.head); err != nil {
		return err
	}
	if s.opens {
		if err := w.CommitEdit(ctx, func(d *booking.Draft) { d.BeginReconciling(s.from) }); err != nil {
			return err
		}
	}
	// Empty transitions take the lost numbers, so that no new note has a survivor's stamp, and colleagues' marks point into the chain.
	if err := w.WriteEmptyUpTo(ctx, s.reach); err != nil {
		return err
	}
	rest, err := rebookForPayers(ctx, w, s, done)
	if err != nil {
		return err
	}
	if err := rebook(ctx, w, rest, done); err != nil || !s.opens && len(s.heard) == 0 {
		return err
	}
	return w.CommitEdit(ctx, func(d *booking.Draft) {
		for _, party := range s.heard {
			d.Set(money.UnheardKey(party), nil)
		}
		for _, party := range s.awaited(w.Key.Address()) {
			d.GiveUpOn(party, s.from)
		}
		if s.opens {
			d.EndReconciling(slip.Time(max(s.mark, uint64(s.Mark))), d.Number)
		}
	})
}

// rebookForPayers books a lone key's returns, lets it credit the heard payers' payouts, and returns the other
// survivors. It comes first, since those may need that money.
func rebookForPayers(ctx context.Context, w *partition.Writer, s *evidence, done *Reconciled) ([]api.Survivor, error) {
	if len(s.heardPayers) == 0 {
		return s.survivors, nil
	}
	var returns, rest []api.Survivor
	for _, row := range s.survivors {
		if row.Return && !row.Kept {
			returns = append(returns, row)
		} else {
			rest = append(rest, row)
		}
	}
	if err := rebook(ctx, w, returns, done); err != nil {
		return nil, err
	}
	return rest, w.CommitEdit(ctx, func(d *booking.Draft) {
		for _, payer := range s.heardPayers {
			d.Hear(payer, slip.Time(s.mark))
		}
	})
}

func rebook(ctx context.Context, w *partition.Writer, survivors []api.Survivor, done *Reconciled) error {
	// A Ref is its id's key, encrypted.
	keys := make([]crumb.Digest, len(survivors))
	for i := range survivors {
		w.Refs().Decrypt(keys[i][:], survivors[i].Ref[:])
	}
	var known folder.FoundPayouts
	if !w.IsTeller() {
		var err error
		known, err = w.Reader.FindPayouts(ctx, keys...)
		if err != nil {
			return err
		}
	}
	var mu sync.Mutex
	recorded := map[crumb.Digest]bool{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rebookAtOnce)
	for i, row := range survivors {
		rebooked := api.Rebooked{Survivor: row}
		if !w.IsTeller() && !row.Return && known[keys[i]] == nil && !recorded[keys[i]] {
			recorded[keys[i]] = row.Trade != nil // an offer's shares have one id
			rebooked.Payout = &ledger.Payout{Key: keys[i], Note: row.NoteID}
		}
		group.Go(func() error {
			verdict, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict { return d.RebookSurvivor(rebooked) })
			mu.Lock()
			defer mu.Unlock()
			switch verdict.Outcome {
			case money.Paid:
				done.Rebooked = append(done.Rebooked, row)
			case money.Suspended:
				done.Awaited = append(done.Awaited, row)
			case money.Refused:
				return whyNotRebooked(row, verdict.Reason)
			}
			return err
		})
	}
	return group.Wait()
}

func whyNotRebooked(row api.Survivor, reason slip.Reason) error {
	if reason == slip.LowBalance {
		return fmt.Errorf("%w: %v has %d %s of this key's, so receive what paid for that, and reconcile again",
			api.ErrOverdraft, row.To, row.Amount, row.Asset)
	}
	return api.Invalid(fmt.Errorf("the row with the ref %v is of %v, whose money this key does not keep: take it out", row.Ref, row.Payer))
}
