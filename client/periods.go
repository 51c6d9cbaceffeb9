package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// Where a period lies in a chain, and what was held at its ends. These need only the key, and do not disturb a running writer.

// BalancesAfter returns what key's chain held after a transition. That leaves out a wallet's accounts.
func (c *Client) BalancesAfter(ctx context.Context, key Key, number uint64) (Balances, error) {
	if number == 0 {
		return nil, nil
	}
	e, err := c.rebuild(ctx, key, number, nil)
	if err != nil {
		return nil, err
	}
	return e.Balances, nil
}

// Last returns the number and the hash of the last transition that the writer knows to be committed, for Client.Lacks.
func (w *Writer) Last() Leaf { return (&Records{book: w.book}).Last() }

// An AccountState is a wallet's account, as one of its teller's transitions left it.
type AccountState struct {
	Number   uint64
	Time     time.Time
	Balances Balances

	record []byte
}

// AccountStates yields a wallet's account as it was after one transition of its teller, with no Time,
// and then after each that edited it, up to another. For a key that is not the wallet's home it yields ErrInvalid.
func (c *Client) AccountStates(ctx context.Context, teller Key, wallet Address, after, upTo uint64) iter.Seq2[AccountState, error] {
	return func(yield func(AccountState, error) bool) {
		record := money.AccountKey(slip.WalletOf(wallet))
		first, err := AccountState{Number: after}, c.checkIsHome(ctx, teller, wallet)
		if err == nil {
			first.record, err = c.recordAfter(ctx, teller, record, after)
		}
		if err == nil {
			first.Balances, err = balancesIn(first.record)
		}
		if yield(first, err) && err == nil {
			c.accountEdits(ctx, teller, record, after, upTo)(yield)
		}
	}
}

func (c *Client) checkIsHome(ctx context.Context, teller Key, wallet Address) error {
	account, err := c.joinedAccount(ctx, teller)
	if err != nil {
		return err
	} else if !account.IsTeller(teller.Address()) {
		return invalid(fmt.Errorf("only a teller keeps wallets' accounts, and %v is not one, or has never run", teller.Address()))
	}
	tellers := account.Tellers.Addresses
	if home := slip.WalletOf(wallet).Home(tellers); home != teller.Address() {
		return invalid(fmt.Errorf("that wallet's account is with teller %d, %v: use its key", slices.Index(tellers, home), home))
	}
	return nil
}

// recordAfter reads on from the last archive before a transition.
func (c *Client) recordAfter(ctx context.Context, teller Key, record string, number uint64) ([]byte, error) {
	s := shelf{c, teller}
	var value []byte
	m, err := s.upTo(ctx, number)
	if err == nil {
		value, err = archive.FindRecord(ctx, s, m.Records, record)
	}
	if err != nil {
		if err := onlyIfPassing(ctx, err); err != nil {
			return nil, err
		}
		m = new(archive.Manifest)
	}
	for state, err := range c.accountEdits(ctx, teller, record, m.Number, number) {
		if err != nil {
			return nil, err
		}
		value = state.record
	}
	return value, nil
}

func (c *Client) accountEdits(ctx context.Context, teller Key, record string, after, upTo uint64) iter.Seq2[AccountState, error] {
	return func(yield func(AccountState, error) bool) {
		if after >= upTo {
			return
		}
		for past, err := range c.changes(ctx, teller, after+1, upTo) {
			if err != nil {
				yield(AccountState{}, err)
			}
			if err != nil || past.header.Number > upTo {
				return
			}
			if i := slices.IndexFunc(past.Edits, func(e ledger.Edit) bool { return e.Key == record }); i >= 0 {
				balances, err := balancesIn(past.Edits[i].Value)
				if !yield(AccountState{past.header.Number, movement.TimeOf(past.Movements), balances, past.Edits[i].Value}, err) || err != nil {
					return
				}
			}
		}
	}
}

func balancesIn(record []byte) (Balances, error) {
	if len(record) == 0 {
		return nil, nil
	}
	var account money.Account
	err := codec.Decode(record, &account)
	return account.Balances, err
}
