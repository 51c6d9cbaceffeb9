package client

import (
	"context"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A key that an account lists is its desk only once it has joined, which must be its first write. Until then it may
// yet become a wallet, and any wallet's key may yet be listed. So a desk records a debt to every payee that is not
// known to have joined. If that key does join, it credits those payments as a colleague's, and the records are void:
// no note of a colleague draws on them, and they are neither disclosed nor handed over.

// hasJoined reports whether the desk's own chain shows that an address is a desk of its account.
func (d *draft) hasJoined(a Address) bool {
	i := d.account.Index(a)
	return a == d.key.Address() || 0 <= i && i < len(d.marks) && d.marks[i] > 0
}

// fromOutside reports whether this is a desk, and a note comes from a chain that is not of its account.
func (d *draft) fromOutside(note *Incoming) bool {
	return d.account != nil && !d.opaque && !note.Direct() && note.Stamp.Account != d.accountID
}

// owesSender reports whether a note may draw its amount from the debt to its sender.
func (d *draft) owesSender(note *Incoming) bool {
	return d.fromOutside(note) && d.owes(note.From, note.Asset, note.Amount)
}

// recallUnowed looks in the chain for the debt of the payment that a note returns. Earlier releases recorded
// none to a key that the account lists, even if that never joined. Only a real return costs this read.
func (w *Writer) recallUnowed(note *Incoming) {
	origin, account := note.Returns, w.account.Load()
	if origin == nil || origin.Partition != w.key.Address() || note.Direct() || account == nil || account.Index(note.From) < 0 {
		return
	}
	tags := w.readRecord(ledger.TagsKey(origin.Number))
	if note.Stamp.Account == account.ID(w.client.net) || ledger.AddsUp(tags) || !isTagged(w.client.net, w.key, tags, note) {
		return
	}
	page, err := w.client.readChain(w.life, w.key, wire.ReadChain{Partition: w.key.Address(), From: origin.Number, Changes: true}, origin.Number)
	if err != nil {
		note.postponeOn(err)
		return
	}
	change, err := ledger.OpenChange(w.client.net, w.key, &page.Stretch.Headers[0], page.Changes[0])
	_, owed := editsOf(change)[ledger.OwedKey(note.From, note.Asset)]
	note.unowed = err == nil && !owed
}

// voidDebts lists the beginnings of the keys of void records.
type voidDebts []string

func (v voidDebts) has(key string) bool {
	return slices.ContainsFunc(v, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// findVoidDebts asks which of the members that a desk has records for have joined. Recorded looks for a key with a prefix.
func (c *Client) findVoidDebts(ctx context.Context, key Key, recorded func(prefix string) (bool, error)) (void voidDebts, _ error) {
	account, err := c.joinedAccount(ctx, key)
	if err != nil || account == nil {
		return nil, err
	}
	for _, member := range account.Partitions {
		prefix := ledger.OwedKey(member, "")
		found, err := recorded(prefix)
		if err != nil {
			return nil, err
		}
		if !found {
			continue
		}
		standing, err := c.standing(ctx, member, true)
		if err != nil {
			return nil, err
		}
		if standing.Account == account.ID(c.net) {
			void = append(void, prefix)
		}
	}
	return void, nil
}

func (w *Writer) voidDebts(ctx context.Context) (voidDebts, error) {
	return w.client.findVoidDebts(ctx, w.key, func(prefix string) (bool, error) {
		first, err := w.book.register.NextKey(prefix, ledger.OwedEnd)
		return strings.HasPrefix(first, prefix), err
	})
}

// hasDebts reports whether the register holds a debt that is not void.
func (w *Writer) hasDebts(ctx context.Context) (bool, error) {
	void, err := w.voidDebts(ctx)
	if err != nil {
		return false, err
	}
	for key, err := range w.book.register.Keys(ledger.OwedPrefix, ledger.OwedEnd) {
		if err != nil || !void.has(key) {
			return err == nil, err
		}
	}
	return false, nil
}
