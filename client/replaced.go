package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
)

// Operators cannot see who sends a direct note, and a desk's thief can still sign as its address. So the recipient
// asks whether the key that signed still acts for the sender. Payments need no question, since only the present key can commit one.

const (
	reasonReplacedKey = "the sender has replaced its key, so a direct note in its name may be a thief's"
	reasonUnasked     = "no operator has said whether the sender has replaced its key"

	keyQuestionsAtOnce = 32
)

// silences holds an error for each shard that has given no answer in one pass over the mailbox.
// So a shard that is down costs the notes behind its senders' one timeout, and not one for each page.
type silences struct {
	sync.Map
	banksUnknown error // why the pass could not read the roster when it last had to
}

// ask puts a question to a shard, unless that has been silent.
func (s *silences) ask(shard format.Shard, question func() error) error {
	if earlier, found := s.Load(shard); found {
		return earlier.(error)
	}
	err := question()
	if passing(err) {
		s.Store(shard, err)
	}
	return err
}

// KeyReplaced reports whether a desk's key no longer acts for it. The signer is
// the address of that key's Signer, or the zero Address for the desk's first key.
func (c *Client) KeyReplaced(ctx context.Context, desk, signer Address) (bool, error) {
	return c.Consumed(ctx, desk, wire.SignerInUse(signer))
}

// signerOf returns the address of the key that acts for a desk now. That is the desk's own, unless it was replaced.
func (c *Client) signerOf(ctx context.Context, desk Address) (Address, error) {
	if replaced, err := c.KeyReplaced(ctx, desk, Address{}); err != nil || !replaced {
		return desk, err
	}
	standing, _, err := link.Do[*wire.Standing](ctx, c.pool, link.Call{Body: &wire.AskStanding{Mailbox: desk, Signer: true}}, nil)
	if err != nil {
		return desk, err
	}
	return *cmp.Or(standing.Signer, &desk), nil
}

// shunReplacedKeys runs outside the loop, and after Accept, which may list a sender too.
func (w *Writer) shunReplacedKeys(ctx context.Context, notes []Incoming, silent *silences) error {
	account, listed := w.account.Load(), sync.OnceValue(w.listedSenders)
	takesAny := sync.OnceValue(func() (anyone bool) {
		w.inLoop(func() { anyone = w.duties.policy != nil && w.duties.policy.Anyone })
		return anyone || w.options.Accept != nil
	})
	return shunReplacedKeys(ctx, w.client.net, notes, silent, w.client.KeyReplaced, func(note *Incoming, sender Address) bool {
		if _, found := slices.BinarySearchFunc(listed(), sender, Address.Compare); found || note.listed {
			return true
		}
		if account == nil && note.Amount > 0 && len(note.Memo) == 0 && takesAny() { // it would take the same from the thief's own address
			return false
		}
		return asksAbout(account, w.key.Address(), note)
	})
}

// asksAbout reports whether the recipient asks about a note's sender. A wallet has no list of desks, so it does. A desk could not ask about each of
// millions of wallets' amounts, so it asks about its colleagues, and about messages, whose only worth is who wrote them.
func asksAbout(recipients *Account, self Address, note *Incoming) bool {
	isMessage := note.Kind == KindPlain && note.Amount == 0 && !recipients.IsTeller(self)
	return recipients == nil || recipients.Index(note.From) >= 0 || isMessage
}

// shunInInbox is for notes that are only shown. A message that has no answer soon says so.
func (c *Client) shunInInbox(ctx context.Context, self Address, notes []Incoming, silent *silences, account func() (*Account, error)) error {
	var accountErr error
	replacedSoon := func(ctx context.Context, desk, signer Address) (bool, error) {
		soon, cancel := context.WithTimeout(ctx, wire.DoubtAfter)
		defer cancel()
		replaced, err := c.KeyReplaced(soon, desk, signer)
		if err != nil && ctx.Err() == nil && soon.Err() != nil {
			err = link.ErrTimeout
		}
		return replaced, err
	}
	err := shunReplacedKeys(ctx, c.net, notes, silent, replacedSoon, func(note *Incoming, _ Address) bool {
		var own *Account
		own, accountErr = account()
		return accountErr == nil && asksAbout(own, self, note)
	})
	for i := range notes {
		if notes[i].postponed && notes[i].Amount == 0 {
			notes[i].Discarded = reasonUnasked
		}
	}
	return cmp.Or(accountErr, err)
}

// accountOf returns the account that key's chain is bound to, or nil.
func (c *Client) accountOf(ctx context.Context, key Key) (*Account, error) {
	page, err := c.readChain(ctx, key, wire.ReadChain{Partition: key.Address()}, 0)
	if err != nil {
		return nil, err
	}
	return page.Account, nil
}

// shunReplacedKeys discards the direct notes that a replaced key has signed, among those for which asks holds.
func shunReplacedKeys(
	ctx context.Context, net *Network, notes []Incoming, silent *silences,
	keyReplaced func(ctx context.Context, desk, signer Address) (bool, error), asks func(*Incoming, Address) bool,
) error {
	type key struct{ sender, signer Address }
	signed, asked := map[key][]*Incoming{}, map[key]bool{}
	for i := range notes {
		note := &notes[i]
		k := key{note.From, note.Countersignature.By()}
		note.Countersignature = nil // it says nothing of the money
		if note.Direct() && note.Discarded == "" && k.sender != (Address{}) {
			signed[k], asked[k] = append(signed[k], note), asked[k] || asks(note, k.sender)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keyQuestionsAtOnce)
	for k, sent := range signed {
		if !asked[k] {
			continue
		}
		group.Go(func() error {
			var replaced bool
			err := silent.ask(net.ShardOf(k.sender), func() (err error) {
				replaced, err = keyReplaced(ctx, k.sender, k.signer)
				return err
			})
			if err != nil && !passing(err) {
				return err
			}
			for _, note := range sent {
				note.postponeOn(err) // only the sender's shard may be down
				if replaced {
					note.disown(k.sender)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// disown discards a note, and parts a thief's words from the desk's name. An amount keeps its sender, who is told. A message keeps its memo.
func (n *Incoming) disown(sender Address) {
	n.Discarded = reasonReplacedKey
	if n.opened != nil {
		n.opened.Refusal = slip.Why{Reason: slip.ReplacedKey, Words: reasonReplacedKey}
	}
	if n.Amount > 0 {
		n.Memo = nil
	} else {
		n.Discarded += ": " + sender.String()
		n.From, n.Asset = Address{}, ""
	}
}

// A replacement key seals other bytes than the keys before it, and a drawn id may have left with no record of its note.

// sealerOf returns the key that sends under a drawn id. That is the desk's first, if it may have used the id, so that the note is the same.
func (o *Outbox) sealerOf(ctx context.Context, id string, p *Payment) (Key, error) {
	created, drawn := keyed.TimeOf(id)
	first := KeyFromSeed(o.key.Seed())
	switch {
	case !drawn || !wasRecovered(o.key):
		return o.key, nil
	case keyed.IsBound(id) && o.isBoundBy(first, id, p):
		return first, nil
	case keyed.IsBound(id):
		return o.key, nil
	}
	note, err := o.seal(first, id, p, created)
	fate := Unknown
	if err == nil {
		fate, err = o.client.search(ctx, note.To, note.ID, payer{})
	}
	if fate == Unknown { // if it comes after all, it is discarded
		return o.key, err
	}
	return first, nil
}

// isBoundBy reports whether a key has bound an id to a payment. Each generation binds with its own signer.
func (o *Outbox) isBoundBy(key Key, id string, p *Payment) bool {
	return keyed.Bind(o.client.net, key.Signer(), id, p.fingerprint(o.client.net)) == id
}
