package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/clientcore/writer"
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
func (w *Writer) NewID(p Payment) string {
	if !w.mayOrder() || len(w.client.treasuries()) > 1 {
		return NewPayID()
	}
	known := w.wallet.copy()
	offline, cancel := context.WithCancel(context.Background())
	cancel()
	if written, later := w.wallet.written(offline, known.number+1); later {
		known.own = written.own
	}
	c := w.client
	return keyed.NewSource(known.choose(c, w.key, &p, Hash{}), c.now()).ID(c.net, w.key, p.fingerprint(c.net))
}

// ChooseID is NewID that first asks the operators what the key has, and whether the payee is a desk of one of its treasuries.
func (w *Writer) ChooseID(ctx context.Context, p Payment) (string, error) {
	if !w.mayOrder() {
		return NewPayID(), nil
	}
	source, err := w.newSource(ctx, &p, time.Now())
	if err != nil || w.wallet.copy().desk {
		return NewPayID(), err
	}
	return source.ID(w.client.net, w.key, p.fingerprint(w.client.net)), nil
}

// RefOfID returns the Ref that an order under an id from NewID has. It is zero for any other id.
func RefOfID(id string) Ref { return keyed.RefOf(id) }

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
func (w *Writer) sourceOf(ctx context.Context, id string, p *Payment, terms Hash, asked time.Time) (keyed.Source, error) {
	c := w.client
	if keyed.NamesSource(id) {
		source, err := keyed.SourceOf(c.net, w.key, id, terms, c.treasuries())
		if errors.Is(err, keyed.ErrOtherPayment) {
			err = writer.KeyReused(id).Cause
		}
		return source, err
	}
	if known, err := w.knows(id); known || err != nil {
		return keyed.Source{}, err
	}
	if isMisspelt(id) {
		if used, err := w.hasUsed(id); !used {
			return keyed.Source{}, misspelling(id, err)
		}
	}
	source, err := w.newSource(ctx, p, asked)
	if (errors.Is(err, ErrTellerSilent) || errors.Is(err, ErrInvalid)) && id != "" { // a repeat needs no choice
		if paid, err := w.chainKnows(ctx, id); paid || err != nil {
			return keyed.Source{}, err
		}
		if record, err := c.findRecord(ctx, w.key, id); err != nil {
			return keyed.Source{}, err
		} else if record != nil {
			return c.recordedSource(id, record, terms)
		}
	}
	if err == nil && id != "" {
		source.Treasury, err = w.unlessOrderedBefore(ctx, id, p, source.Treasury)
	}
	if err != nil || id == "" || source.Treasury == (Hash{}) {
		return source, err
	}
	if paid, err := w.chainKnows(ctx, id); paid || err != nil {
		return keyed.Source{}, err
	}
	if err := w.keepRecordsBinding(ctx); err != nil {
		return source, err
	}
	source.Ref = keyed.OrderRef(c.net, w.key, id)
	record, err := c.appendRecord(ctx, c.appendSide, keyed.RecordKey(c.net, w.key, id), &Header{}, source.Bind(p.To, terms))
	if err != nil {
		return keyed.Source{}, err
	}
	return c.recordedSource(id, record, terms)
}

// repeatedWithin is how long after a recovery a wallet looks for what that may have lost: an id's record, or every sign of its money.
const repeatedWithin = 7 * 24 * time.Hour

// unlessOrderedBefore returns the source that was chosen for an id, unless a recovery has lost its record, and an account may have its verdict.
// That reads the wallet's whole history, and so needs an archive.
func (w *Writer) unlessOrderedBefore(ctx context.Context, id string, p *Payment, chosen Hash) (Hash, error) {
	known := w.wallet.copy()
	d, _ := w.client.trial(w.key, known.records, nil)
	mayPay := p.Amount > 0 && !known.desk && !w.wallet.awaitsJoining(&known) // even from an account whose every advice is lost
	isOther := func(treasury Hash) bool { return treasury != chosen && (mayPay || d.View(treasury).Open) }
	if !slices.ContainsFunc(w.client.treasuries(), isOther) {
		return chosen, nil
	}
	side := keyed.RecordKey(w.client.net, w.key, id).Address() // only the nodes of a shard that was merged are sure to know
	if w.client.mishapsOf(ctx, side, w.key.Address()).recovered < slip.At(w.client.now().Add(-repeatedWithin)) {
		return chosen, nil
	}
	if record, err := w.client.findRecord(ctx, w.key, id); err != nil {
		return chosen, err
	} else if record != nil { // which decides, so no history is needed
		return record.Treasury, nil
	}
	sent, err := w.client.findUnrecorded(ctx, w.key, id)
	switch {
	case !errors.Is(err, ErrUnknownKey):
		return sent.place.treasury, err
	case mayPay:
		return w.unlessUnadvised(ctx, id, p, chosen)
	}
	return chosen, nil
}

func (c *Client) recordedSource(id string, record *idRecord, terms Hash) (source keyed.Source, err error) {
	if record.Treasury == (Hash{}) {
		return source, nil
	}
	switch source, err = record.Source(terms); {
	case err != nil:
		return source, writer.KeyReused(id).Cause
	case len(c.net.Tellers[source.Treasury]) == 0:
		return source, boundError(source)
	}
	return source, nil
}

// keepRecordsBinding is for a key whose chain has not begun. If it joins an account, that desk must read each id's record too.
func (w *Writer) keepRecordsBinding(ctx context.Context) error {
	if w.book.register.Known() > 0 || w.sourcing.recordsBind.Load() {
		return nil
	}
	_, err := w.client.putRecord(ctx, keyed.AllIDsKey(w.client.net, w.key), &keyed.Record{})
	w.sourcing.recordsBind.Store(err == nil)
	return err
}

// newSource chooses by what the key had when the payment was asked for, or later. The choice is for good, so unless a whole
// look shows a source that covers the payment, the tellers are asked. It is ErrTellerSilent if one that is silent may have the money.
func (w *Writer) newSource(ctx context.Context, p *Payment, asked time.Time) (keyed.Source, error) {
	c := w.client
	if p.Amount == 0 {
		return keyed.NewSource(Hash{}, c.now()), nil
	}
	partial, err := w.lookSince(ctx, asked)
	if err != nil {
		return keyed.Source{}, err
	}
	known, usable := w.wallet.copy(), c.treasuries()
	var payees []Hash
	if len(usable) > 1 && !known.desk {
		payees, err = c.treasuriesOf(ctx, w.key.Address(), p.To)
		if err != nil {
			return keyed.Source{}, err
		} else if payees != nil {
			usable = payees
		}
	}
	choose := func() Hash {
		if payees == nil {
			return known.choose(c, w.key, p, Hash{})
		}
		covering := slices.IndexFunc(payees, func(treasury Hash) bool { return known.covers(c, w.key, p, treasury) })
		return known.choose(c, w.key, p, payees[max(covering, 0)])
	}
	treasury := choose()
	mayBeUnlisted := known.viewsUnlisted(c, w.key) || w.wallet.hearsStrangers.Load() || known.isUnexplained(c, w.key)
	hasNoChoice := known.desk || len(usable) == 1 && known.own.Of(p.Asset).IsZero() && !mayBeUnlisted
	if hasNoChoice || !partial && known.covers(c, w.key, p, treasury) {
		return keyed.NewSource(treasury, c.now()), nil
	}
	silent, err := w.surveySince(ctx, asked, p)
	if err != nil {
		return keyed.Source{}, err
	}
	fallsShort := func() bool {
		known = w.wallet.copy()
		treasury = choose()
		return treasury != Hash{} && !known.covers(c, w.key, p, treasury)
	}
	short := fallsShort()
	if short && len(usable) > 1 { // a credit may wait for a teller that the survey had no cause to ask
		unasked := slices.DeleteFunc(slices.Clone(usable), func(other Hash) bool { return slices.Contains(silent, other) })
		silent = slices.Concat(silent, w.wallet.inquireAll(ctx, unasked, nil, min(2*inquiryPatience, c.pool.Timeout)))
		short = fallsShort()
	}
	if short {
		for _, other := range silent {
			if other != treasury && slices.Contains(usable, other) {
				return keyed.Source{}, errTellerSilent(c.homeOf(other, w.key.Address()))
			}
		}
	}
	return keyed.NewSource(treasury, c.now()), nil
}

// treasuriesOf returns the trusted ones of which a payee is a desk or a bank. It takes no other's money.
// Failing those, it returns the ones that have removed that bank, and will refuse to pay it.
func (c *Client) treasuriesOf(ctx context.Context, payer, payee Address) (found []Hash, _ error) {
	standing, err := c.standing(ctx, payee, true)
	if err != nil {
		return nil, err
	} else if slices.Contains(c.treasuries(), standing.Account) {
		return []Hash{standing.Account}, nil
	}
	var former []Hash
	for _, treasury := range c.treasuries() {
		question := &wire.AskStanding{Mailbox: c.homeOf(treasury, payer), Fresh: true, Start: true, Towards: &payee}
		answer, _, err := link.Do[*wire.Standing](ctx, c.pool, link.Call{Body: question}, nil)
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
	w.wallet.reading.Lock()
	defer w.wallet.reading.Unlock()
	return w.sourcing.look.since(asked, func() (bool, error) {
		g, err := w.wallet.look(ctx, skimBytes, 0)
		if err == nil && !w.sourcing.hasOldIDs && !w.wallet.copy().desk {
			_, err = w.readRegister(ctx) // once is enough: whatever the chain pays later has a record
			w.sourcing.hasOldIDs = err == nil
		}
		return g.partial, err
	})
}

// surveyed is what a wallet has, and the treasuries whose tellers were silent.
type surveyed struct {
	State
	silent []Hash
}

// surveySince is lookSince that also asks the tellers. It returns those treasuries, or fails if only an unlisted one may cover the payment.
func (w *Writer) surveySince(ctx context.Context, asked time.Time, p *Payment) (silent []Hash, _ error) {
	w.wallet.reading.Lock()
	defer w.wallet.reading.Unlock()
	found, err := w.sourcing.survey.since(asked, func() (surveyed, error) {
		state, g, err := w.wallet.survey(ctx, skimBytes, 0)
		return surveyed{state, g.silent}, err
	})
	if err == nil && found.Unlisted && found.Balances.Of(p.Asset).Cmp64(p.Amount) < 0 {
		err = invalid(fmt.Errorf("this wallet has so much only in a treasury that the network file does not list, if at all: %w", errOldNetworkFile))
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
	if keyed.IsPayID(id) && w.book.register.Known() > 0 {
		view, err := w.book.register.NextKey(money.ViewKey(Hash{}), money.ViewKey(Hash{})[:1]+"\xff\xff")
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
	if id != "" && !w.inLoop(func() {
		_, stored := w.recall(id, nil)
		known = stored || w.core.IsOpen(id) || w.mayHaveForgotten(id)
	}) {
		return false, ErrClosed
	}
	return known, nil
}
