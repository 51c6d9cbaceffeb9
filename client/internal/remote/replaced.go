package remote

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
)

// Operators cannot see who sends a direct note, and a desk's thief can still sign as its address. So the recipient
// asks whether the key that signed still acts for the sender. Payments need no question, since only the present key can commit one.

const (
	reasonReplacedKey = "the sender has replaced its key, so a direct note in its name may be a thief's"
	reasonUnasked     = "no operator has said whether the sender has replaced its key"

	KeyQuestionsAtOnce = 32
)

// Silences holds an error for each shard that has given no answer in one pass over the mailbox.
// So a shard that is down costs the notes behind its senders' one timeout, and not one for each page.
type Silences struct {
	sync.Map
	BanksUnknown error                   // why the pass could not read the roster when it last had to
	NewBanks     map[format.Address]bool // that were announced to a teller meanwhile
}

// Ask puts a question to a shard, unless that has been silent.
func (s *Silences) Ask(shard format.Shard, question func() error) error {
	if earlier, found := s.Load(shard); found {
		return earlier.(error)
	}
	err := question()
	if api.Passing(err) {
		s.Store(shard, err)
	}
	return err
}

// KeyReplaced reports whether a desk's key no longer acts for it. The signer is
// the address of that key's Signer, or the zero Address for the desk's first key.
func (c *Conn) KeyReplaced(ctx context.Context, desk, signer format.Address) (bool, error) {
	return c.Consumed(ctx, desk, wire.SignerInUse(signer))
}

// SignerOf returns the address of the key that acts for a desk now. That is the desk's own, unless it was replaced.
func (c *Conn) SignerOf(ctx context.Context, desk format.Address) (format.Address, error) {
	if replaced, err := c.KeyReplaced(ctx, desk, format.Address{}); err != nil || !replaced {
		return desk, err
	}
	standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, link.Call{Body: &wire.AskStanding{Mailbox: desk, Signer: true}}, nil)
	if err != nil {
		return desk, err
	}
	return *cmp.Or(standing.Signer, &desk), nil
}

// AsksAbout reports whether the recipient asks about a note's sender. A wallet has no list of desks, so it does. A desk could not ask about each of
// millions of wallets' amounts, so it asks about its colleagues, and about messages, whose only worth is who wrote them.
func AsksAbout(recipients *format.Account, self format.Address, note *api.Incoming) bool {
	isMessage := note.Kind == api.KindPlain && note.Amount == 0 && !recipients.IsTeller(self)
	return recipients == nil || recipients.Index(note.From) >= 0 || isMessage
}

// shunInInbox is for notes that are only shown. A message that has no answer soon says so.
func (c *Conn) shunInInbox(ctx context.Context, self format.Address, notes []api.Incoming, silent *Silences, account func() (*format.Account, error)) error {
	var accountErr error
	replacedSoon := func(ctx context.Context, desk, signer format.Address) (bool, error) {
		soon, cancel := context.WithTimeout(ctx, wire.DoubtAfter)
		defer cancel()
		replaced, err := c.KeyReplaced(soon, desk, signer)
		if err != nil && ctx.Err() == nil && soon.Err() != nil {
			err = link.ErrTimeout
		}
		return replaced, err
	}
	err := ShunReplacedKeys(ctx, c.Net, notes, silent, replacedSoon, func(note *api.Incoming, _ format.Address) bool {
		var own *format.Account
		own, accountErr = account()
		return accountErr == nil && AsksAbout(own, self, note)
	})
	for i := range notes {
		if api.BookingOf(&notes[i]).Postponed && notes[i].Amount == 0 {
			notes[i].Discarded = reasonUnasked
		}
	}
	return cmp.Or(accountErr, err)
}

// AccountIfAny returns the account that key's chain is bound to, or nil.
func (c *Conn) AccountIfAny(ctx context.Context, key format.Key) (*format.Account, error) {
	page, err := c.ReadChain(ctx, key, wire.ReadChain{Partition: key.Address()}, 0)
	if err != nil {
		return nil, err
	}
	return page.Account, nil
}

// ShunReplacedKeys discards the direct notes that a replaced key has signed, among those for which asks holds.
func ShunReplacedKeys(
	ctx context.Context, net *format.Network, notes []api.Incoming, silent *Silences,
	keyReplaced func(ctx context.Context, desk, signer format.Address) (bool, error), asks func(*api.Incoming, format.Address) bool,
) error {
	type key struct{ sender, signer format.Address }
	signed, asked := map[key][]*api.Incoming{}, map[key]bool{}
	for i := range notes {
		note := &notes[i]
		k := key{note.From, note.Countersignature.By()}
		note.Countersignature = nil // it says nothing of the money
		if note.Direct() && note.Discarded == "" && k.sender != (format.Address{}) {
			signed[k], asked[k] = append(signed[k], note), asked[k] || asks(note, k.sender)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(KeyQuestionsAtOnce)
	for k, sent := range signed {
		if !asked[k] {
			continue
		}
		group.Go(func() error {
			var replaced bool
			err := silent.Ask(net.ShardOf(k.sender), func() (err error) {
				replaced, err = keyReplaced(ctx, k.sender, k.signer)
				return err
			})
			if err != nil && !api.Passing(err) {
				return err
			}
			for _, note := range sent {
				api.PostponeOn(note, err) // only the sender's shard may be down
				if replaced {
					disown(note, k.sender)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// disown discards a note, and parts a thief's words from the desk's name. An amount keeps its sender, who is told. A message keeps its memo.
func disown(n *api.Incoming, sender format.Address) {
	n.Discarded = reasonReplacedKey
	if api.BookingOf(n).Opened != nil {
		api.BookingOf(n).Opened.Refusal = slip.Why{Reason: slip.ReplacedKey, Words: reasonReplacedKey}
	}
	if n.Amount > 0 {
		n.Memo = nil
	} else {
		n.Discarded += ": " + sender.String()
		n.From, n.Asset = format.Address{}, ""
	}
}
