package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

const questionsAtOnce = 32

type (
	// A Debt is an amount of one asset between a desk and a key outside its account.
	Debt = upgrade.Debt
	// A Tally sums what went between a desk and outsiders with no record of a debt.
	Tally = upgrade.Tally
)

// Unspent returns what one desk still owes of its first release's payments. It needs a Tally of each of the account's
// desks, past ones too, since a wallet may have spent its money at any.
func Unspent(account *Account, desk Address, tallies ...*Tally) ([]Debt, error) {
	return debtsOrInvalid(upgrade.Unspent(account, desk, tallies...))
}

// Uncarried is Unspent for a desk that has left to an heir, without what it has carried over itself.
// If that heir has left too, the last of the heirs takes its place.
func (c *Client) Uncarried(ctx context.Context, account *Account, desk, heir Address, tallies ...*Tally) ([]Debt, error) {
	line, ended, err := newStandings().line(ctx, c, desk, isOpen)
	if err != nil {
		return nil, err
	}
	if ended || len(line) < 2 || line[len(line)-1] != heir {
		return nil, invalid(fmt.Errorf("%v is no desk that has left to this one", desk))
	}
	digest := func(id string) string { return fmt.Sprintf("%x", payoutKey(c.net, id)) }
	return debtsOrInvalid(upgrade.Uncarried(account, desk, line[1:len(line)-1], digest, tallies...))
}

func debtsOrInvalid(debts []Debt, err error) ([]Debt, error) {
	if err != nil {
		return nil, invalid(err)
	}
	return debts, nil
}

// TallyOf reads a desk's transitions up to number head from its state folders. Together they must have every one
// that may count, since a missing credit would let a wallet spend its money twice.
func TallyOf(account *Account, head uint64, folders ...*Records) (*Tally, error) {
	flows, seen := make([][]upgrade.Flow, head+1), make([]bool, head+1)
	tally, returned := new(Tally), map[returnedNote]bool{}
	for _, records := range folders {
		tally.Desk = records.key.Address()
		for e, err := range records.Events(0) {
			if err != nil {
				return nil, err
			}
			if e.Number <= head && !seen[e.Number] && (!e.Rebuilt || e.onlyJoins()) {
				seen[e.Number] = true
				flows[e.Number] = e.flows(account)
				tally.Messages = append(tally.Messages, e.carriedIDs(records.client.net)...)
				tally.Shares = append(tally.Shares, e.shares()...)
				for _, note := range e.Received {
					noteReturn(returned, &note)
				}
			}
		}
	}
	if len(folders) > 0 {
		if err := folders[0].markIdle(seen); err != nil {
			return nil, err
		}
	}
	if missing := slices.Index(seen[1:], false); missing >= 0 {
		return nil, invalid(fmt.Errorf("no state folder that was given has the notes of transition %d", missing+1))
	}
	all := slices.Concat(flows...)
	if len(folders) > 0 && len(account.Partitions) > 1 {
		if err := folders[0].markUnspendable(all, returned, head); err != nil {
			return nil, err
		}
	}
	tally.Sum(all)
	if len(folders) > 0 {
		if err := folders[0].finish(tally, head); err != nil {
			return nil, err
		}
	}
	return tally, nil
}

type returnedNote struct {
	by   Address
	note NoteID
}

func noteReturn(returned map[returnedNote]bool, note *Incoming) {
	if note.Returns != nil {
		returned[returnedNote{note.From, note.Returns.Note}] = true
	}
}

// markUnspendable marks the payments that wait or have come back. A note goes from the wallet's mailbox
// through the desk's into its chain, so this looks in that order. Returned has those up to transition head.
func (r *Records) markUnspendable(flows []upgrade.Flow, returned map[returnedNote]bool, head uint64) error {
	ctx := context.Background()
	group, asking := errgroup.WithContext(ctx)
	group.SetLimit(questionsAtOnce)
	legs := map[*upgrade.Flow]*Leg{}
	for i := range flows {
		if f := &flows[i]; f.Paid {
			legs[f] = &Leg{Part: Part{Via: f.Wallet, NoteID: f.Note}, To: f.Wallet, Number: f.Number, Index: f.Index}
			group.Go(func() error {
				consumed, err := r.client.Consumed(asking, f.Wallet, f.Note)
				f.Unspendable = !consumed
				return err
			})
		}
	}
	if err := group.Wait(); err != nil || len(legs) == 0 {
		return err
	}
	for note, err := range r.client.Inbox(ctx, r.key) {
		if err != nil {
			return err
		}
		noteReturn(returned, &note)
	}
	err := r.client.findCreditedReturns(ctx, r.key, head, slices.Collect(maps.Values(legs)))
	for f, leg := range legs {
		f.Unspendable = f.Unspendable || leg.Fate == Returned || returned[returnedNote{f.Wallet, f.Note}]
	}
	return err
}

// shares returns the debts that the event carried over.
func (e *Event) shares() (shares []upgrade.Share) {
	for _, out := range e.Paid {
		if carried, said := money.CarriedIn(out.Memo); said && strings.HasPrefix(out.ID, carryIDPrefix) {
			debt := Debt{Wallet: out.To, Asset: out.Asset, Amount: carried.Amount, Uncollected: carried.Uncollected, Notes: carried.Notes}
			shares = append(shares, upgrade.Share{Desk: upgrade.CarriedFor(e.Partition, out.ID), Debt: debt})
		}
	}
	return shares
}

// markIdle marks the missing transitions that the chain shows to add nothing to a tally, up to the first that may.
// No folder has the one by which a key was replaced, or a bequest sent.
func (r *Records) markIdle(seen []bool) error {
	first, head := uint64(slices.Index(seen[1:], false)+1), uint64(len(seen)-1)
	if first == 0 {
		return nil
	}
	for page, err := range r.client.walk(context.Background(), r.key, wire.ReadChain{Partition: r.key.Address(), From: first, Changes: true}, head) {
		if err != nil {
			return err
		}
		for i, sealed := range page.Changes {
			h := &page.Stretch.Headers[i]
			if h.Number > head || !seen[h.Number] && !r.isIdle(h, sealed) {
				return nil
			}
			seen[h.Number] = true
		}
	}
	return nil
}

// isIdle reports a transition that consumed nothing, and paid nothing under the first release.
func (r *Records) isIdle(h *Header, sealed []byte) bool {
	net := r.client.net
	change, err := ledger.OpenChange(net, r.key, h, sealed)
	return h.SpentHash == format.SpentHash(net, nil) && (h.PaidHash == format.PaidHash(net, nil) || err == nil && change.Registered)
}

// onlyJoins reports the transition by which a desk joined its account, which moved no money.
func (e *Event) onlyJoins() bool { return e.Number == 1 && len(e.Balances) == 0 }

func (e *Event) flows(account *Account) (flows []upgrade.Flow) {
	for _, note := range e.Received {
		if note.Discarded == "" && note.Kind != KindAdvice && note.Returns == nil && note.PassTo == nil && account.Index(note.From) < 0 {
			flows = append(flows, upgrade.Flow{Debt: Debt{Wallet: note.From, Asset: note.Asset, Amount: note.Amount}})
		}
	}
	for i, out := range e.Paid {
		if e.firstRelease && account.Index(out.To) < 0 {
			debt := Debt{Wallet: out.To, Asset: out.Asset, Amount: out.Amount}
			flows = append(flows, upgrade.Flow{Debt: debt, Paid: true, Note: out.NoteID, Number: e.Number, Index: uint16(i)})
		}
	}
	return flows
}

// finish marks the tally of a desk that has left, and adds what that desk has carried over.
// It reads that from the chain, since any folder may have done it.
func (r *Records) finish(t *Tally, head uint64) error {
	ctx, net := context.Background(), r.client.net
	standing, err := r.client.standing(ctx, t.Desk, true)
	if err != nil || !standing.Closed {
		t.Messages = nil
		return err
	}
	paid := map[[16]byte]Debt{}
	for _, debt := range t.Paid {
		paid[payoutKey(net, upgrade.CarryID(nil, debt))] = debt
	}
	t.Final, t.Messages = true, append([]string{}, t.Messages...)
	var balances Balances
	for page, err := range r.client.walk(ctx, r.key, wire.ReadChain{Partition: t.Desk, From: 1, Changes: true}, head) {
		if err != nil {
			return err
		}
		for i, sealed := range page.Changes {
			change, err := ledger.OpenChange(net, r.key, &page.Stretch.Headers[i], sealed)
			if err != nil && !spoiled(r.key, err) {
				return err
			}
			debits := slices.ContainsFunc(change.Balances, func(b Balance) bool { return b.Amount.Cmp(balances.Of(b.Asset)) < 0 })
			_ = balances.Apply(net, r.key, &page.Stretch.Headers[i], sealed) // it has just been opened
			for _, payout := range change.Payouts {
				if debt, own := paid[payout.Key]; own {
					t.Carried = append(t.Carried, debt)
				} else if !debits && !payout.Refuses() && page.Stretch.Headers[i].SpentHash == format.SpentHash(net, nil) {
					t.Messages = append(t.Messages, fmt.Sprintf("%x", payout.Key))
				}
			}
		}
	}
	return nil
}

// carriedIDs finds the carry-overs that share a transition with other work, which the chain alone does not show.
func (e *Event) carriedIDs(net *Network) (digests []string) {
	for _, out := range e.Paid {
		if strings.HasPrefix(out.ID, carryIDPrefix) {
			digests = append(digests, fmt.Sprintf("%x", payoutKey(net, out.ID)))
		}
	}
	return digests
}
