package wallets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A network file from before a treasury was trusted, or had tellers, cannot read a wallet's account there. It must not
// call that wallet empty, or close a payment's id as an overdraft. Nor may it consume a trusted treasury's advice
// as a forgery, which would lose its memo. So the wallet stops, and asks for the new file.

var ErrOldNetworkFile = errors.New("get the new network file from your operator")

func ErrUnlisted(treasury format.Hash) error {
	return api.Invalid(fmt.Errorf("the treasury %v keeps this wallet's money at tellers, which the network file does not list: %w", treasury, ErrOldNetworkFile))
}

func LacksTellers(c *remote.Conn, treasury format.Hash) bool {
	return len(c.Net.Tellers[treasury]) == 0 && slices.Contains(c.Net.Trusted, treasury)
}

func IsUnlisted(c *remote.Conn, treasury format.Hash) bool {
	return treasury != format.Hash{} && !slices.Contains(c.Treasuries(), treasury)
}

// Predates reports whether the network file seems older than a treasury's tellers. One that trusts only others may have
// made its choice, and anyone can found a treasury. So that only marks the balance, and keeps the ids, of a wallet which has nothing else.
func Predates(c *remote.Conn, treasury format.Hash) bool {
	return len(c.Net.Trusted) == 0 && treasury != format.Hash{} || LacksTellers(c, treasury)
}

// MayMissAccounts reports whether checkAccountsListed is due. Anyone can found a treasury and send advices,
// so a file that trusts none stops only a key whose own balance falls short.
func MayMissAccounts(c *remote.Conn, fallsShort bool) bool {
	return len(c.Net.Trusted) == 0 && fallsShort || slices.ContainsFunc(c.Net.Trusted, func(treasury format.Hash) bool { return LacksTellers(c, treasury) })
}

// CheckNoAdvice returns an ErrInvalid for an advice from an unlisted treasury.
func CheckNoAdvice(notes []api.Incoming, isUnlisted func(treasury format.Hash) bool) error {
	for i := range notes {
		if n := &notes[i]; n.Kind == api.KindAdvice && isUnlisted(n.Stamp.Account) {
			return ErrUnlisted(n.Stamp.Account)
		}
	}
	return nil
}

// evidence is what counts as a sign of an account. A sweep advises no wallet that has yet to open its account,
// so what desks owed under an earlier release can be one too.
type evidence uint8

const (
	advices     evidence = iota
	hiddenDebts          // too, which the key's own balance has stopped showing
	AllDebts             // since none of them can be spent from there
)

// checkAccountsListed returns an ErrInvalid if a teller has told a wallet of an account that the network file predates.
// Debts alone only suggest one, since their treasury may have no tellers yet.
func checkAccountsListed(ctx context.Context, c *remote.Conn, key format.Key) (suggested bool, _ error) {
	suggested, err := hasSignOfAccount(ctx, c, key, func(treasury format.Hash) bool { return Predates(c, treasury) })
	if suggested {
		err = CheckNoAccount(ctx, c, key, func(treasury format.Hash) bool { return Predates(c, treasury) }, advices)
	}
	return suggested, err
}

func hasSignOfAccount(ctx context.Context, c *remote.Conn, key format.Key, isUnlisted func(format.Hash) bool) (bool, error) {
	err := CheckNoAccount(ctx, c, key, isUnlisted, hiddenDebts)
	if errors.Is(err, ErrOldNetworkFile) {
		return true, nil
	}
	return false, err
}

// viewKeys lists a register's views. A device with another network file may have written some.
func viewKeys(register listedRegister) (keys []string) {
	for from := money.ViewTable; ; {
		key, _ := register.NextKey(from, TableEnd(money.ViewTable)) // a folder that fails stops the writer
		if !strings.HasPrefix(key, money.ViewTable) {
			return keys
		}
		keys, from = append(keys, key), key+"\x00"
	}
}

// unlistedView returns one of some treasuries in which a view shows money. Only the wallet's own devices write those.
func unlistedView(c *remote.Conn, key format.Key, register records, isUnlisted func(format.Hash) bool) (_ format.Hash, found bool) {
	d, _ := Trial(c, key, register, nil)
	for name := range register {
		if id, is := strings.CutPrefix(name, money.ViewTable); is && len(id) == len(format.Hash{}) {
			if treasury := format.Hash([]byte(id)); isUnlisted(treasury) && !IsNothing(d.View(treasury).Balances) {
				return treasury, true
			}
		}
	}
	return format.Hash{}, false
}

// ViewsUnlisted reports whether a wallet whose network file lists some treasuries has a view of money in another.
func (p *Purse) ViewsUnlisted(c *remote.Conn, key format.Key) bool {
	_, found := unlistedView(c, key, p.Records, func(treasury format.Hash) bool { return IsUnlisted(c, treasury) })
	return found && len(c.Treasuries()) > 0
}

// IsUnexplained reports a wallet that has consumed notes, and has never had money that the network file shows.
func (p *Purse) IsUnexplained(c *remote.Conn, key format.Key) bool {
	d, _ := Trial(c, key, p.Records, nil)
	wasUsed := func(treasury format.Hash) bool {
		view := d.View(treasury)
		return view.Number > 1 || len(view.Balances) > 0 // one change only opens it
	}
	return p.Number > 0 && !p.Desk && len(p.Own) == 0 && !slices.ContainsFunc(c.Treasuries(), wasUsed)
}

// hasUnlistedAccount is for a wallet that shows no money. Of an advice that it has consumed without trusting it, only a movement is left.
func (w *Wallet) hasUnlistedAccount(ctx context.Context) (bool, error) {
	c, p := w.Client, w.Copy()
	if w.HearsStrangers.Load() {
		if has, err := hasSignOfAccount(ctx, c, w.Key, func(treasury format.Hash) bool { return IsUnlisted(c, treasury) }); has || err != nil {
			return has, err
		}
	}
	if !p.IsUnexplained(c, w.Key) {
		return false, nil
	}
	for past, err := range history.Changes(ctx, c, w.Key, p.Number-min(p.Number, unexplainedTail)+1, p.Number) {
		if err != nil {
			return false, err
		}
		record, err := movement.Decode(past.Movements, nil) // an earlier release made none
		if err == nil && slices.ContainsFunc(record.Movements, func(m movement.Movement) bool { return IsUnlisted(c, m.Treasury) && api.IsUnvetted(&m) }) {
			return true, nil
		}
	}
	return false, nil
}

// unexplainedTail is how many of its last transitions that reads.
const unexplainedTail = 1024

// CheckNoAccount returns an ErrInvalid if a wallet's mailbox or chain shows an account in one of some treasuries.
func CheckNoAccount(ctx context.Context, c *remote.Conn, key format.Key, isUnlisted func(format.Hash) bool, counts evidence) (unlisted error) {
	opener := api.LazyOpener(c.Net, key)
	last, err := Skim(ctx, c, key, 0, func(page *wire.Page) {
		notes := api.OpenAll(opener, NotesOf(page, func(n *format.Note) bool { return n.Stamp != nil && isUnlisted(n.Stamp.Account) }))
		unlisted = cmp.Or(unlisted, CheckNoAdvice(notes, isUnlisted))
		for i := range notes {
			if n := &notes[i]; counts == AllDebts && n.Kind == api.KindPlain && n.Amount > 0 && LacksTellers(c, n.Stamp.Account) {
				unlisted = ErrUnlisted(n.Stamp.Account)
			}
		}
	})
	if err := cmp.Or(err, unlisted); err != nil {
		return err
	}
	consumed, err := ConsumedBy(ctx, c, key, last)
	if err != nil {
		return err
	}
	head, register, err := readRecords(ctx, c, key, consumed)
	if err != nil || head.Account != (format.Hash{}) {
		return err
	}
	if treasury, found := unlistedView(c, key, register, isUnlisted); found {
		return ErrUnlisted(treasury)
	}
	if counts == advices {
		return nil
	}
	if len(register[money.UncreditedKey]) > 0 && len(c.Net.Trusted) > 0 && len(c.Treasuries()) == 0 {
		return ErrUnlisted(c.Net.Trusted[0])
	}
	if counts == hiddenDebts && len(register[money.DuesKey]) == 0 {
		return nil
	}
	return checkNoDues(ctx, c, key, head, register, isUnlisted)
}

func checkNoDues(ctx context.Context, c *remote.Conn, key format.Key, head *api.Event, register records, isUnlisted func(format.Hash) bool) error {
	p, err := purseAt(ctx, c, key, head, register)
	if err != nil || len(c.Treasuries()) > 0 { // then the balance lists them, and the other money must stay usable
		return err
	}
	state, err := p.State(ctx, c, key)
	for _, due := range state.Dues {
		if desk, err := c.Standing(ctx, due.Desk, true); err != nil {
			return err
		} else if isUnlisted(desk.Account) {
			return ErrUnlisted(desk.Account)
		}
	}
	return err
}

func IsNothing(balances ledger.Balances) bool {
	for _, b := range balances {
		if !b.Amount.IsZero() {
			return false
		}
	}
	return true
}
