package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A network file from before a treasury was trusted, or had tellers, cannot read a wallet's account there. It must not
// call that wallet empty, or close a payment's id as an overdraft. Nor may it consume a trusted treasury's advice
// as a forgery, which would lose its memo. So the wallet stops, and asks for the new file.

var errOldNetworkFile = errors.New("get the new network file from your operator")

func errUnlisted(treasury Hash) error {
	return invalid(fmt.Errorf("the treasury %v keeps this wallet's money at tellers, which the network file does not list: %w", treasury, errOldNetworkFile))
}

func (c *Client) lacksTellers(treasury Hash) bool {
	return len(c.net.Tellers[treasury]) == 0 && slices.Contains(c.net.Trusted, treasury)
}

func (c *Client) isUnlisted(treasury Hash) bool {
	return treasury != Hash{} && !slices.Contains(c.treasuries(), treasury)
}

// predates reports whether the network file seems older than a treasury's tellers. One that trusts only others may have
// made its choice, and anyone can found a treasury. So that only marks the balance, and keeps the ids, of a wallet which has nothing else.
func (c *Client) predates(treasury Hash) bool {
	return len(c.net.Trusted) == 0 && treasury != Hash{} || c.lacksTellers(treasury)
}

// mayMissAccounts reports whether checkAccountsListed is due. Anyone can found a treasury and send advices,
// so a file that trusts none stops only a key whose own balance falls short.
func (c *Client) mayMissAccounts(fallsShort bool) bool {
	return len(c.net.Trusted) == 0 && fallsShort || slices.ContainsFunc(c.net.Trusted, c.lacksTellers)
}

// checkNoAdvice returns an ErrInvalid for an advice from an unlisted treasury.
func checkNoAdvice(notes []Incoming, isUnlisted func(treasury Hash) bool) error {
	for i := range notes {
		if n := &notes[i]; n.Kind == KindAdvice && isUnlisted(n.Stamp.Account) {
			return errUnlisted(n.Stamp.Account)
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
	allDebts             // since none of them can be spent from there
)

// checkAccountsListed returns an ErrInvalid if a teller has told a wallet of an account that the network file predates.
// Debts alone only suggest one, since their treasury may have no tellers yet.
func (c *Client) checkAccountsListed(ctx context.Context, key Key) (suggested bool, _ error) {
	suggested, err := c.hasSignOfAccount(ctx, key, c.predates)
	if suggested {
		err = c.checkNoAccount(ctx, key, c.predates, advices)
	}
	return suggested, err
}

func (c *Client) hasSignOfAccount(ctx context.Context, key Key, isUnlisted func(Hash) bool) (bool, error) {
	err := c.checkNoAccount(ctx, key, isUnlisted, hiddenDebts)
	if errors.Is(err, errOldNetworkFile) {
		return true, nil
	}
	return false, err
}

// viewKeys lists a register's views. A device with another network file may have written some.
func viewKeys(register listedRegister) (keys []string) {
	for from := money.ViewTable; ; {
		key, _ := register.NextKey(from, tableEnd(money.ViewTable)) // a folder that fails stops the writer
		if !strings.HasPrefix(key, money.ViewTable) {
			return keys
		}
		keys, from = append(keys, key), key+"\x00"
	}
}

// unlistedView returns one of some treasuries in which a view shows money. Only the wallet's own devices write those.
func (c *Client) unlistedView(key Key, register records, isUnlisted func(Hash) bool) (_ Hash, found bool) {
	d, _ := c.trial(key, register, nil)
	for name := range register {
		if id, is := strings.CutPrefix(name, money.ViewTable); is && len(id) == len(Hash{}) {
			if treasury := Hash([]byte(id)); isUnlisted(treasury) && !isNothing(d.View(treasury).Balances) {
				return treasury, true
			}
		}
	}
	return Hash{}, false
}

// viewsUnlisted reports whether a wallet whose network file lists some treasuries has a view of money in another.
func (p *purse) viewsUnlisted(c *Client, key Key) bool {
	_, found := c.unlistedView(key, p.records, c.isUnlisted)
	return found && len(c.treasuries()) > 0
}

// isUnexplained reports a wallet that has consumed notes, and has never had money that the network file shows.
func (p *purse) isUnexplained(c *Client, key Key) bool {
	d, _ := c.trial(key, p.records, nil)
	wasUsed := func(treasury Hash) bool {
		view := d.View(treasury)
		return view.Number > 1 || len(view.Balances) > 0 // one change only opens it
	}
	return p.number > 0 && !p.desk && len(p.own) == 0 && !slices.ContainsFunc(c.treasuries(), wasUsed)
}

// hasUnlistedAccount is for a wallet that shows no money. Of an advice that it has consumed without trusting it, only a movement is left.
func (w *wallet) hasUnlistedAccount(ctx context.Context) (bool, error) {
	c, p := w.client, w.copy()
	if w.hearsStrangers.Load() {
		if has, err := c.hasSignOfAccount(ctx, w.key, c.isUnlisted); has || err != nil {
			return has, err
		}
	}
	if !p.isUnexplained(c, w.key) {
		return false, nil
	}
	for past, err := range c.changes(ctx, w.key, p.number-min(p.number, unexplainedTail)+1, p.number) {
		if err != nil {
			return false, err
		}
		record, err := movement.Decode(past.Movements, nil) // an earlier release made none
		if err == nil && slices.ContainsFunc(record.Movements, func(m Movement) bool { return c.isUnlisted(m.Treasury) && isUnvetted(&m) }) {
			return true, nil
		}
	}
	return false, nil
}

// unexplainedTail is how many of its last transitions that reads.
const unexplainedTail = 1024

// checkNoAccount returns an ErrInvalid if a wallet's mailbox or chain shows an account in one of some treasuries.
func (c *Client) checkNoAccount(ctx context.Context, key Key, isUnlisted func(Hash) bool, counts evidence) (unlisted error) {
	opener := lazyOpener(c.net, key)
	last, err := c.skim(ctx, key, 0, func(page *wire.Page) {
		notes := openAll(opener, notesOf(page, func(n *Note) bool { return n.Stamp != nil && isUnlisted(n.Stamp.Account) }))
		unlisted = cmp.Or(unlisted, checkNoAdvice(notes, isUnlisted))
		for i := range notes {
			if n := &notes[i]; counts == allDebts && n.Kind == KindPlain && n.Amount > 0 && c.lacksTellers(n.Stamp.Account) {
				unlisted = errUnlisted(n.Stamp.Account)
			}
		}
	})
	if err := cmp.Or(err, unlisted); err != nil {
		return err
	}
	consumed, err := c.consumedBy(ctx, key, last)
	if err != nil {
		return err
	}
	head, register, err := c.readRecords(ctx, key, consumed)
	if err != nil || head.Account != (Hash{}) {
		return err
	}
	if treasury, found := c.unlistedView(key, register, isUnlisted); found {
		return errUnlisted(treasury)
	}
	if counts == advices {
		return nil
	}
	if len(register[money.UncreditedKey]) > 0 && len(c.net.Trusted) > 0 && len(c.treasuries()) == 0 {
		return errUnlisted(c.net.Trusted[0])
	}
	if counts == hiddenDebts && len(register[money.DuesKey]) == 0 {
		return nil
	}
	return c.checkNoDues(ctx, key, head, register, isUnlisted)
}

func (c *Client) checkNoDues(ctx context.Context, key Key, head *Event, register records, isUnlisted func(Hash) bool) error {
	p, err := c.purseAt(ctx, key, head, register)
	if err != nil || len(c.treasuries()) > 0 { // then the balance lists them, and the other money must stay usable
		return err
	}
	state, err := p.state(ctx, c, key)
	for _, due := range state.Dues {
		if desk, err := c.standing(ctx, due.Desk, true); err != nil {
			return err
		} else if isUnlisted(desk.Account) {
			return errUnlisted(desk.Account)
		}
	}
	return err
}

func isNothing(balances Balances) bool {
	for _, b := range balances {
		if !b.Amount.IsZero() {
			return false
		}
	}
	return true
}

// checkNoHiddenFunds is checkAccountsListed for a new id that the key's own balance would refuse as an overdraft.
func (w *Writer) checkNoHiddenFunds(batch []Outgoing) error {
	c, p := w.client, &batch[0]
	if len(batch) > 1 || w.options.Opaque || w.account.Load() != nil || !c.mayMissAccounts(true) {
		return nil
	}
	own := w.State().Balances
	if written, known := w.wallet.written(w.life, 0); known {
		own = written.own // which leaves out what desks owe
	}
	if own.Of(p.Asset).Cmp64(p.Amount) >= 0 {
		return nil
	}
	unlisted := c.checkNoAccount(w.life, w.key, c.predates, allDebts)
	if !errors.Is(unlisted, ErrInvalid) {
		return unlisted
	}
	// Whoever hears that a paid id is bad input may pay again under another.
	if record, err := c.findRecord(w.life, w.key, p.ID); record != nil || err != nil {
		return err
	}
	return unlisted
}
