package partition

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// Each of a wallet's accounts, and its own balance, pays an id once and knows nothing of the others. So an id is bound to one
// of those sources before anything is sent. An id from NewID names its source. Any other gets one from its record.
// The caller names a new id's source, or gets the default. lost_source.go finds one whose record a recovery has lost.

// NewID draws an idempotency key under which this key can pay p, and nothing else. A wallet's Pay then reads no chain, and writes none.
// The key names the source that p.From gives. NewID asks nobody, so use ChooseID for a key that may be a desk's.
// Among several treasuries with no p.From it is NewPayID, since Pay must then check that the payee takes the default's money.
func (w *Writer) NewID(p api.Payment) string {
	c := w.Client
	if !w.MayOrder() || w.Wallet.IsDesk() || len(c.Treasuries()) > 1 && p.From == (api.Funds{}) {
		return remote.NewPayID()
	}
	return keyed.NewSource(w.TreasuryFor(&p), c.Now()).ID(c.Net, w.Key, api.Fingerprint(&p, c.Net))
}

// ChooseID is NewID that first asks the operators whether the key is a desk's, and checks the source.
func (w *Writer) ChooseID(ctx context.Context, p api.Payment) (string, error) {
	source, err := w.newSource(ctx, &p, time.Now())
	if err != nil || !w.MayOrder() || w.Wallet.IsDesk() {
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

// sourcing is what a wallet has read to bind ids.
type sourcing struct {
	mu        sync.Mutex
	head      wallets.SharedRead
	hasOldIDs bool // the store has every id that the chain paid without a record
	isLone    bool // the chain has begun outside any account

	recordsBind atomic.Bool
}

// SourceOf returns the source that an id is bound to. If that is the key's own balance, the binding is left to reserve.go.
func (w *Writer) SourceOf(ctx context.Context, id string, p *api.Payment, terms format.Hash, asked time.Time) (keyed.Source, error) {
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
	if w.Key.IsRecoveredWallet() && id != "" {
		wanted := keyed.Source{Treasury: w.TreasuryFor(p), Ref: keyed.OrderRef(c.Net, w.Key, id)}
		if record, err := c.BindingOf(ctx, w.Key, id, wanted.Bind(p.To, terms)); err != nil {
			return keyed.Source{}, err
		} else if record != nil {
			return recordedSource(c, id, record, terms)
		}
	}
	if api.IsMisspelt(id) {
		if used, err := w.hasUsed(id); !used {
			return keyed.Source{}, misspelling(id, err)
		}
	}
	source, err := w.newSource(ctx, p, asked)
	if errors.Is(err, api.ErrInvalid) && id != "" { // a repeat has its source
		if paid, err := w.chainKnows(ctx, id); paid || err != nil {
			return keyed.Source{}, err
		}
		if record, err := c.FindRecord(ctx, w.Key, id); err != nil {
			return keyed.Source{}, err
		} else if record != nil {
			return recordedSource(c, id, record, terms)
		}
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

// TreasuryFor returns the one whose account a wallet's new payment comes from, or zero for its own balance.
func (w *Writer) TreasuryFor(p *api.Payment) format.Hash {
	treasuries := w.Client.Treasuries()
	switch {
	case p.Amount == 0: // only its own chain sends a message
		return format.Hash{}
	case p.From == api.Funds{} && len(treasuries) > 0:
		return treasuries[0]
	}
	return p.From.Treasury()
}

var errDeskHasNoAccount = api.Invalid(errors.New("a desk pays from its own balance, and has no account at a teller"))

// newSource returns the source of a payment whose id has none yet. It is ErrInvalid if the key cannot pay from there.
func (w *Writer) newSource(ctx context.Context, p *api.Payment, asked time.Time) (keyed.Source, error) {
	treasury := w.TreasuryFor(p)
	if wallets.IsUnlisted(w.Client, treasury) {
		return keyed.Source{}, wallets.ErrUnlisted(treasury)
	}
	if w.MayOrder() && p.Amount > 0 {
		if err := w.ReadChainSince(ctx, asked); err != nil {
			return keyed.Source{}, err
		}
	}
	var err error
	switch isWallet := w.MayOrder() && !w.Wallet.IsDesk(); {
	case !isWallet && namesAccount(p):
		err = errDeskHasNoAccount
	case !isWallet:
		treasury = format.Hash{}
	case p.Amount > 0 && p.From == api.Funds{}:
		err = wallets.CheckDefaultSuits(ctx, w.Client, w.Key.Wallet(), p.To)
	}
	return keyed.NewSource(treasury, w.Client.Now()), err
}

func namesAccount(p *api.Payment) bool { return p.Amount > 0 && p.From.Treasury() != format.Hash{} }

// ReadChainSince learns whether the key is a desk's, and the ids that its chain has paid without a record.
// A chain that has begun outside any account stays there, so only an empty one is read again.
func (w *Writer) ReadChainSince(ctx context.Context, asked time.Time) error {
	s := &w.sourcing
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isLone {
		return nil
	}
	return s.head.Since(asked, func() error { return w.readChainForIDs(ctx) })
}

func (w *Writer) readChainForIDs(ctx context.Context) error {
	head, public, err := w.Client.LastPublic(ctx, w.Key)
	if err != nil {
		return err
	}
	if head.Account != (format.Hash{}) {
		w.Wallet.With(func(p *wallets.Purse) { p.Desk = true })
		return nil
	}
	if !w.sourcing.hasOldIDs { // once is enough: whatever the chain pays later has a record
		if err := w.Migrations.CheckFolder(ctx); err != nil {
			return err
		}
		if err := w.readRegisterUpTo(ctx, &head, public.Snapshot); err != nil {
			return err
		}
	}
	w.sourcing.hasOldIDs, w.sourcing.isLone = true, head.Number > 0
	return nil
}

// chainKnows reports whether the key's own chain has paid or refused an id, after readChainSince.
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
		_, stored := w.StoredResult(id, nil)
		known = stored || w.Core.IsOpen(id) || w.Reader.MayHaveForgotten(id)
	}) {
		return false, link.ErrClosed
	}
	return known, nil
}
