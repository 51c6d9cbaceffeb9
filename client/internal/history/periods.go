package history

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// Where a period lies in a chain, and what was held at its ends. These need only the key, and do not disturb a running writer.

// BalancesAfter returns what key's chain held after a transition. That leaves out a wallet's accounts.
func BalancesAfter(ctx context.Context, c *remote.Conn, key format.Key, number uint64) (ledger.Balances, error) {
	if number == 0 {
		return nil, nil
	}
	e, err := Rebuild(ctx, c, key, number, nil)
	if err != nil {
		return nil, err
	}
	return e.Balances, nil
}

// AccountStates yields a wallet's account as it was after one transition of its teller, with no Time,
// and then after each that edited it, up to another. For a key that is not the wallet's home it yields ErrInvalid.
func AccountStates(ctx context.Context, c *remote.Conn, teller format.Key, wallet format.Address, after, upTo uint64) iter.Seq2[api.AccountState, error] {
	return func(yield func(api.AccountState, error) bool) {
		record := money.AccountKey(slip.WalletOf(wallet))
		first, err := api.AccountState{Number: after}, CheckIsHome(ctx, c, teller, wallet)
		if err == nil {
			api.StoredOf(&first).Record, err = RecordAfter(ctx, c, teller, record, after)
		}
		if err == nil {
			first.Balances, err = balancesIn(record, api.StoredOf(&first).Record)
		}
		if yield(first, err) && err == nil {
			accountEdits(ctx, c, teller, record, after, upTo)(yield)
		}
	}
}

func CheckIsHome(ctx context.Context, c *remote.Conn, teller format.Key, wallet format.Address) error {
	account, err := c.JoinedAccount(ctx, teller)
	if err != nil {
		return err
	} else if !account.IsTeller(teller.Address()) {
		return api.Invalid(fmt.Errorf("only a teller keeps wallets' accounts, and %v is not one, or has never run", teller.Address()))
	}
	tellers := account.Tellers.Addresses
	if home := slip.WalletOf(wallet).Home(tellers); home != teller.Address() {
		return api.Invalid(fmt.Errorf("that wallet's account is with teller %d, %v: use its key", slices.Index(tellers, home), home))
	}
	return nil
}

// RecordAfter reads on from the last archive before a transition.
func RecordAfter(ctx context.Context, c *remote.Conn, teller format.Key, record string, number uint64) ([]byte, error) {
	s := Shelf{c, teller}
	var value []byte
	m, err := s.UpTo(ctx, number)
	if err == nil {
		value, err = archive.FindRecord(ctx, s, m.Records, record)
	}
	if err != nil {
		if err := api.OnlyIfPassing(ctx, err); err != nil {
			return nil, err
		}
		m = new(archive.Manifest)
	}
	for state, err := range accountEdits(ctx, c, teller, record, m.Number, number) {
		if err != nil {
			return nil, err
		}
		value = api.StoredOf(&state).Record
	}
	return value, nil
}

func accountEdits(ctx context.Context, c *remote.Conn, teller format.Key, record string, after, upTo uint64) iter.Seq2[api.AccountState, error] {
	return func(yield func(api.AccountState, error) bool) {
		if after >= upTo {
			return
		}
		for past, err := range Changes(ctx, c, teller, after+1, upTo) {
			if err != nil {
				yield(api.AccountState{}, err)
			}
			if err != nil || past.Header.Number > upTo {
				return
			}
			if i := slices.IndexFunc(past.Edits, func(e ledger.Edit) bool { return e.Key == record }); i >= 0 {
				balances, err := balancesIn(record, past.Edits[i].Value)
				if !yield(api.WithStored(api.AccountState{Number: past.Header.Number, Time: movement.TimeOf(past.Movements), Balances: balances}, api.Stored{Record: past.Edits[i].Value}), err) || err != nil {
					return
				}
			}
		}
	}
}

// balancesIn returns an account's. Any other record has none.
func balancesIn(key string, record []byte) (ledger.Balances, error) {
	if len(record) == 0 || !strings.HasPrefix(key, money.AccountTable) {
		return nil, nil
	}
	var account money.Account
	err := codec.Decode(record, &account)
	return account.Balances, err
}
