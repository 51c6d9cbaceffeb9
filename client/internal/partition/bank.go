package partition

import (
	"context"
	"errors"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// ErrNotBank is an ErrInvalid: no treasury that the network file trusts names the key as a bank.
var ErrNotBank = api.Invalid(errors.New("this key is no bank of a treasury that the network file lists with tellers"))

// treasuriesOfBank is where a writer's key has been found to be a bank. A removal shows in a declined deposit.
type treasuriesOfBank struct {
	mu    sync.Mutex
	known []format.Hash
}

// BanksFor returns the treasuries that name this key as a bank, in the network file's order, or ErrNotBank.
// Those that have removed it come last, since the repeat of a deposit that they credited must not be refused.
func (w *Writer) BanksFor(ctx context.Context) ([]format.Hash, error) {
	b := &w.banksFor
	b.mu.Lock()
	known := b.known
	b.mu.Unlock()
	if known != nil {
		return known, nil
	}
	now, formerly, err := w.Client.BankOf(ctx, w.Key.Address())
	if err != nil {
		return nil, err
	}
	known = append(now, formerly...)
	if known == nil {
		return nil, ErrNotBank
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.known = known
	return known, nil
}

// termsAsBank is termsOf for a bank's deposit, or its answer to a payout. A return's reason is no part of it: the first one stands.
func termsAsBank(net *format.Network, out api.Outgoing) format.Hash {
	if out.Kind == api.KindReturn {
		out.Memo = nil
	}
	return net.Digest("bank's payment", func(c *codec.Coder) { api.CodePayment(&out.Payment, c) })
}

func answersPayout(out *api.Outgoing) bool {
	return out.Kind == api.KindSettlement || out.Kind == api.KindReturn
}
