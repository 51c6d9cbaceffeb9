package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// Each of a wallet's accounts, and its own balance, pays an id once and knows nothing of the others. So an id is bound to one
// of those sources before anything is sent. An id from NewID names its source. Any other gets one from its record.

// NewID draws an idempotency key under which this key can pay p, and nothing else. A wallet's Pay then reads no chain, and writes none.
// It asks nobody, and picks the account or the key's own balance by what this state last saw. With nothing saved, that is the account.
// So use ChooseID for a key that may be a desk's, or may have money of its own. Among several treasuries the choice depends
// on the payee, so it is then NewPayID, and Pay chooses, at the cost of a write that ChooseID saves.
func (w *Writer) NewID(p api.Payment) string {
	if !w.mayOrder() || len(w.Client.Treasuries()) > 1 {
		return remote.NewPayID()
	}
	known := w.Wallet.Copy()
	offline, cancel := context.WithCancel(context.Background())
	cancel()
	if written, later := w.Wallet.Written(offline, known.Number+1); later {
		known.Own = written.Own
	}
	c := w.Client
	return keyed.NewSource(known.Choose(c, w.Key, &p, format.Hash{}), c.Now()).ID(c.Net, w.Key, api.Fingerprint(&p, c.Net))
}

// ChooseID is NewID that first asks the operators what the key has, and whether the payee is a desk of one of its treasuries.
func (w *Writer) ChooseID(ctx context.Context, p api.Payment) (string, error) {
	if !w.mayOrder() {
		return remote.NewPayID(), nil
	}
	source, err := w.newSource(ctx, &p, time.Now())
	if err != nil || w.Wallet.Copy().Desk {
		return remote.NewPayID(), err
	}
	return source.ID(w.Client.Net, w.Key, api.Fingerprint(&p, w.Client.Net)), nil
}

// RefOfID returns the Ref that an order under an id from NewID has. It is zero for any other id.
func RefOfID(id string) slip.Ref { return keyed.RefOf(id) }

// A boundError says that an id pays from an account, so that the key's own balance must not pay it.
type boundError keyed.Source

func (e boundError) Error() string {
	return fmt.Sprintf("the id pays from the key's account in the treasury %v, so only a wallet whose network file lists those tellers can repeat it", e.Treasury)
}

// sourcing is what a wallet has read to choose sources. w.wallet.reading guards it.
type sourcing struct {
	look      sharedRead[bool]
	survey    sharedRead[surveyed]
	hasOldIDs bool // the store has every id that the chain paid without a record

	recordsBind atomic.Bool
}

// sourceOf returns the source that an id is bound to. If that is the key's own balance, the binding is left to reserve.go.
func (w *Writer) sourceOf(ctx context.Context, id string, p *api.Payment, terms format.Hash, asked time.Time) (keyed.Source, error) {
	c := w.Client
	if keyed.NamesSource(id) {
		source, err := keyed.SourceOf(c.Net, w.Key, id, terms, c.Treasuries())
		if errors.Is(err, keyed.ErrOtherPayment) {
			err = writer.KeyReused(id).Cause
		}
		return source, err
	}
	if known, err := w.knows(id); known || err != nil {
		return keyed.Source{}, err
	}
	if api.IsMisspelt(id) {
		if used, err := w.hasUsed(id); !used {
			return keyed.Source{}, misspelling(id, err)
		}
	}
	source, err := w.newSource(ctx, p, asked)
	if (errors.Is(err, api.ErrTellerSilent) || errors.Is(err, api.ErrInvalid)) && id != "" { // a repeat needs no choice
		if paid, err := w.chainKnows(ctx, id); paid || err != nil {
			return keyed.Source{}, err
		}
		if record, err := c.FindRecord(ctx, w.Key, id); err != nil {
			return keyed.Source{}, err
		} else if record != nil {
			return recordedSource(c, id, record, terms)
		}
	}
	if err == nil && id != "" {
		source.Treasury, err = w.unlessOrderedBefore(ctx, id, p, source.Treasury)
	}
	if err != nil || id == "" || source.Treasury == (format.Hash{}) {
		return source, err
	}
	if paid, err := w.chainKnows(ctx, id); paid || err != nil {
		return keyed.Source{}, err
	}
	if err := w.keepRecordsBinding(ctx); err != nil {
		return source, err
	}
	source.Ref = keyed.OrderRef(c.Net, w.Key, id)
	record, err := c.AppendRecord(ctx, c.AppendSide, keyed.RecordKey(c.Net, w.Key, id), &format.Header{}, source.Bind(p.To, terms))
	if err != nil {
		return keyed.Source{}, err
	}
	return recordedSource(c, id, record, terms)
}

// unlessOrderedBefore returns the source that was chosen for an id, unless a recovery has lost its record, and an account may have its verdict.
// That reads the wallet's whole history, and so needs an archive.
func (w *Writer) unlessOrderedBefore(ctx context.Context, id string, p *api.Payment, chosen format.Hash) (format.Hash, error) {
	known := w.Wallet.Copy()
	d, _ := wallets.Trial(w.Client, w.Key, known.Records, nil)
	mayPay := p.Amount > 0 && !known.Desk && !w.Wallet.AwaitsJoining(&known) // even from an account whose every advice is lost
	isOther := func(treasury format.Hash) bool { return treasury != chosen && (mayPay || d.View(treasury).Open) }
	if !slices.ContainsFunc(w.Client.Treasuries(), isOther) {
		return chosen, nil
	}
	side := keyed.RecordKey(w.Client.Net, w.Key, id).Address() // only the nodes of a shard that was merged are sure to know
	if wallets.MishapsOf(ctx, w.Client, side, w.Key.Address()).Recovered < slip.At(w.Client.Now().Add(-wallets.RepeatedWithin)) {
		return chosen, nil
	}
	if record, err := w.Client.FindRecord(ctx, w.Key, id); err != nil {
		return chosen, err
	} else if record != nil { // which decides, so no history is needed
		return record.Treasury, nil
	}
	sent, err := tracing.FindUnrecorded(ctx, w.Client, w.Key, id)
	switch {
	case !errors.Is(err, api.ErrUnknownKey):
		return api.WhereaboutsOf(&sent).Place.Treasury, err
	case mayPay:
		return w.unlessUnadvised(ctx, id, p, chosen)
	}
	return chosen, nil
}

func recordedSource(c *remote.Conn, id string, record *remote.IDRecord, terms format.Hash) (source keyed.Source, err error) {
	if record.Treasury == (format.Hash{}) {
		return source, nil
	}
	switch source, err = record.Source(terms); {
	case err != nil:
		return source, writer.KeyReused(id).Cause
	case len(c.Net.Tellers[source.Treasury]) == 0:
		return source, boundError(source)
	}
	return source, nil
}

// keepRecordsBinding is for a key whose chain has not begun. If it joins an account, that desk must read each id's record too.
func (w *Writer) keepRecordsBinding(ctx context.Context) error {
	if w.Book.Register.Known() > 0 || w.sourcing.recordsBind.Load() {
		return nil
	}
	_, err := w.Client.PutRecord(ctx, keyed.AllIDsKey(w.Client.Net, w.Key), &keyed.Record{})
	w.sourcing.recordsBind.Store(err == nil)
	return err
}

// newSource chooses by what the key had when the payment was asked for, or later. The choice is for good, so unless a whole
// look shows a source that covers the payment, the tellers are asked. It is ErrTellerSilent if one that is silent may have the money.
func (w *Writer) newSource(ctx context.Context, p *api.Payment, asked time.Time) (keyed.Source, error) {
	c := w.Client
	if p.Amount == 0 {
		return keyed.NewSource(format.Hash{}, c.Now()), nil
	}
	partial, err := w.lookSince(ctx, asked)
	if err != nil {
		return keyed.Source{}, err
	}
	known, usable := w.Wallet.Copy(), c.Treasuries()
	var payees []format.Hash
	if len(usable) > 1 && !known.Desk {
		payees, err = treasuriesOf(ctx, c, w.Key.Address(), p.To)
		if err != nil {
			return keyed.Source{}, err
		} else if payees != nil {
			usable = payees
		}
	}
	choose := func() format.Hash {
		if payees == nil {
			return known.Choose(c, w.Key, p, format.Hash{})
		}
		covering := slices.IndexFunc(payees, func(treasury format.Hash) bool { return known.Covers(c, w.Key, p, treasury) })
		return known.Choose(c, w.Key, p, payees[max(covering, 0)])
	}
	treasury := choose()
	mayBeUnlisted := known.ViewsUnlisted(c, w.Key) || w.Wallet.HearsStrangers.Load() || known.IsUnexplained(c, w.Key)
	hasNoChoice := known.Desk || len(usable) == 1 && known.Own.Of(p.Asset).IsZero() && !mayBeUnlisted
	if hasNoChoice || !partial && known.Covers(c, w.Key, p, treasury) {
		return keyed.NewSource(treasury, c.Now()), nil
	}
	silent, err := w.surveySince(ctx, asked, p)
	if err != nil {
		return keyed.Source{}, err
	}
	fallsShort := func() bool {
		known = w.Wallet.Copy()
		treasury = choose()
		return treasury != format.Hash{} && !known.Covers(c, w.Key, p, treasury)
	}
	short := fallsShort()
	if short && len(usable) > 1 { // a credit may wait for a teller that the survey had no cause to ask
		unasked := slices.DeleteFunc(slices.Clone(usable), func(other format.Hash) bool { return slices.Contains(silent, other) })
		silent = slices.Concat(silent, w.Wallet.InquireAll(ctx, unasked, nil, min(2*wallets.InquiryPatience, c.Pool.Timeout)))
		short = fallsShort()
	}
	if short {
		for _, other := range silent {
			if other != treasury && slices.Contains(usable, other) {
				return keyed.Source{}, wallets.ErrTellerSilent(c.HomeOf(other, w.Key.Address()))
			}
		}
	}
	return keyed.NewSource(treasury, c.Now()), nil
}

// treasuriesOf returns the trusted ones of which a payee is a desk or a bank. It takes no other's money.
// Failing those, it returns the ones that have removed that bank, and will refuse to pay it.
func treasuriesOf(ctx context.Context, c *remote.Conn, payer, payee format.Address) (found []format.Hash, _ error) {
	standing, err := c.Standing(ctx, payee, true)
	if err != nil {
		return nil, err
	} else if slices.Contains(c.Treasuries(), standing.Account) {
		return []format.Hash{standing.Account}, nil
	}
	var former []format.Hash
	for _, treasury := range c.Treasuries() {
		question := &wire.AskStanding{Mailbox: c.HomeOf(treasury, payer), Fresh: true, Start: true, Towards: &payee}
		answer, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: question}, nil)
		if err != nil {
			return nil, err
		} else if answer.Bank {
			found = append(found, treasury)
		} else if answer.WasBank {
			former = append(former, treasury)
		}
	}
	if found == nil {
		return former, nil
	}
	return found, nil
}

// lookSince brings the purse up to a time, and reports whether that left some of the mailbox unread.
func (w *Writer) lookSince(ctx context.Context, asked time.Time) (partial bool, _ error) {
	w.Wallet.Reading.Lock()
	defer w.Wallet.Reading.Unlock()
	return w.sourcing.look.since(asked, func() (bool, error) {
		g, err := w.Wallet.Look(ctx, wallets.SkimBytes, 0)
		if err == nil && !w.sourcing.hasOldIDs && !w.Wallet.Copy().Desk {
			_, err = w.readRegister(ctx) // once is enough: whatever the chain pays later has a record
			w.sourcing.hasOldIDs = err == nil
		}
		return g.Partial, err
	})
}

// surveyed is what a wallet has, and the treasuries whose tellers were silent.
type surveyed struct {
	api.State
	silent []format.Hash
}

// surveySince is lookSince that also asks the tellers. It returns those treasuries, or fails if only an unlisted one may cover the payment.
func (w *Writer) surveySince(ctx context.Context, asked time.Time, p *api.Payment) (silent []format.Hash, _ error) {
	w.Wallet.Reading.Lock()
	defer w.Wallet.Reading.Unlock()
	found, err := w.sourcing.survey.since(asked, func() (surveyed, error) {
		state, g, err := w.Wallet.Survey(ctx, wallets.SkimBytes, 0)
		return surveyed{state, g.Silent}, err
	})
	if err == nil && found.Unlisted && found.Balances.Of(p.Asset).Cmp64(p.Amount) < 0 {
		err = api.Invalid(fmt.Errorf("this wallet has so much only in a treasury that the network file does not list, if at all: %w", wallets.ErrOldNetworkFile))
	}
	return found.silent, err
}

// A sharedRead gives one read, or its failure, to all the payments that wait for it.
type sharedRead[T any] struct {
	began, ended time.Time
	found        T
	err          error
}

func (s *sharedRead[T]) since(asked time.Time, read func() (T, error)) (T, error) {
	if s.began.Before(asked) && (s.err == nil || s.ended.Before(asked)) {
		s.began = time.Now()
		s.found, s.err = read()
		s.ended = time.Now()
	}
	return s.found, s.err
}

// chainKnows reports whether the key's own chain has paid or refused an id, after lookSince.
func (w *Writer) chainKnows(ctx context.Context, id string) (bool, error) {
	// An earlier release paid such an id with no record. Its transition may lie with a minority, and commit until a claim has beaten it.
	if keyed.IsPayID(id) && w.Book.Register.Known() > 0 {
		view, err := w.Book.Register.NextKey(money.ViewKey(format.Hash{}), money.ViewKey(format.Hash{})[:1]+"\xff\xff")
		if err == nil && view == "" { // which only this release writes
			err = w.Claim(ctx)
		}
		if err != nil {
			return false, err
		}
	}
	return w.knows(id)
}

// knows reports whether the writer has a result for an id from the key's own balance, or works on one.
func (w *Writer) knows(id string) (known bool, _ error) {
	if id != "" && !w.InLoop(func() {
		_, stored := w.recall(id, nil)
		known = stored || w.Core.IsOpen(id) || w.mayHaveForgotten(id)
	}) {
		return false, link.ErrClosed
	}
	return known, nil
}
