package wallets

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
)

// What a wallet asks before it binds an id to a source.

// CheckDefaultSuits returns an ErrInvalid if a payee is a desk or a bank only of other treasuries than the default.
// The default's teller would take it for a wallet, and a payout would never reach its bank.
// So the caller must name the source.
func CheckDefaultSuits(ctx context.Context, c *remote.Conn, payer, payee format.Address) error {
	if len(c.Treasuries()) < 2 {
		return nil
	}
	theirs, err := treasuriesOf(ctx, c, payer, payee)
	if err != nil || len(theirs) == 0 || theirs[0] == c.Treasuries()[0] {
		return err
	}
	return api.Invalid(fmt.Errorf(
		"the payee belongs to the treasury %v, which is not the default: name the source to pay from", theirs[0]))
}

// treasuriesOf returns the listed ones of which a payee is a desk or a bank, in the order of the network file.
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
		answer, err := c.StandingWithBank(ctx, c.HomeOf(treasury, payer), payee)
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

// A SharedRead gives one read, or its failure, to all the payments that wait for it.
type SharedRead struct {
	began, ended time.Time
	err          error
}

// Since reads, unless a read has begun since a payment was asked for. Its callers must take turns.
func (s *SharedRead) Since(asked time.Time, read func() error) error {
	if s.began.Before(asked) && (s.err == nil || s.ended.Before(asked)) {
		s.began = time.Now()
		s.err = read()
		s.ended = time.Now()
	}
	return s.err
}

// marking is the network's last recovery, as a wallet has read it.
type marking struct {
	mu   sync.Mutex
	read SharedRead
	mark slip.Time
}

// MarkSince returns the last recovery, or 0, from a read that began after a payment was asked for.
func (w *Wallet) MarkSince(ctx context.Context, asked time.Time) (slip.Time, error) {
	m := &w.marking
	m.mu.Lock()
	defer m.mu.Unlock()
	err := m.read.Since(asked, func() (err error) {
		m.mark, err = w.Client.LastRecovery(ctx, w.Key.Address())
		return err
	})
	return m.mark, err
}

// NewOrder returns the order of a payment, with no deadline yet.
func (w *Wallet) NewOrder(ref slip.Ref, p *api.Payment) (order slip.Order, err error) {
	order = slip.Order{Ref: ref, Payee: p.To, Asset: p.Asset, Amount: p.Amount}
	order.Enclosure, err = w.Seals.Sealer.Enclose(order.Payment(w.Key.Wallet()), p.Memo)
	return order, err
}

// HasVerdict sends the payment's order so that it can only fetch an earlier verdict.
func (w *Wallet) HasVerdict(
	ctx context.Context, treasury format.Hash, id string, p *api.Payment, mark slip.Time,
) (bool, error) {
	order, err := w.NewOrder(keyed.OrderRef(w.Client.Net, w.Key, id), p)
	if err != nil {
		return false, err
	}
	order.Deadline = slip.OnlyAsks
	reply := w.Ask(ctx, &Request{
		Key: w.Key, Teller: w.Client.HomeOf(treasury, w.Key.Wallet()), Kind: api.KindOrder, Ref: order.Ref,
		Slip: func() slip.Slip { return &order },
		IsDone: func(n *api.Incoming) bool {
			return n.Advice != nil || n.Kind == api.KindDenial && slip.At(n.ID.Time()) >= mark
		},
	})
	return reply.Answer != nil && reply.Answer.Advice != nil, reply.Err
}
