package earlier

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

const questionsAtOnce = 32

// Unspent returns what one desk still owes of its first release's payments. It needs a Tally of each of the account's
// desks, past ones too, since a wallet may have spent its money at any.
func Unspent(account *format.Account, desk format.Address, tallies ...*upgrade.Tally) ([]upgrade.Debt, error) {
	return debtsOrInvalid(upgrade.Unspent(account, desk, tallies...))
}

// Uncarried is Unspent for a desk that has left to an heir, without what it has carried over itself.
// If that heir has left too, the last of the heirs takes its place.
func Uncarried(ctx context.Context, c *remote.Conn, account *format.Account, desk, heir format.Address, tallies ...*upgrade.Tally) ([]upgrade.Debt, error) {
	line, ended, err := remote.NewStandings().Line(ctx, c, desk, remote.IsOpen)
	if err != nil {
		return nil, err
	}
	if ended || len(line) < 2 || line[len(line)-1] != heir {
		return nil, api.Invalid(fmt.Errorf("%v is no desk that has left to this one", desk))
	}
	digest := func(id string) string { return fmt.Sprintf("%x", api.PayoutKey(c.Net, id)) }
	return debtsOrInvalid(upgrade.Uncarried(account, desk, line[1:len(line)-1], digest, tallies...))
}

func debtsOrInvalid(debts []upgrade.Debt, err error) ([]upgrade.Debt, error) {
	if err != nil {
		return nil, api.Invalid(err)
	}
	return debts, nil
}

// TallyOf reads a desk's transitions up to number head from its state folders. Together they must have every one
// that may count, since a missing credit would let a wallet spend its money twice.
func TallyOf(account *format.Account, head uint64, folders ...*folder.Records) (*upgrade.Tally, error) {
	flows, seen := make([][]upgrade.Flow, head+1), make([]bool, head+1)
	tally, returned := new(upgrade.Tally), map[returnedNote]bool{}
	for _, records := range folders {
		tally.Desk = records.Key.Address()
		for e, err := range records.Events(0) {
			if err != nil {
				return nil, err
			}
			if e.Number <= head && !seen[e.Number] && (!e.Rebuilt || onlyJoins(e)) {
				seen[e.Number] = true
				flows[e.Number] = flowsIn(e, account)
				tally.Messages = append(tally.Messages, carriedIDs(e, records.Client.Net)...)
				tally.Shares = append(tally.Shares, shares(e)...)
				for _, note := range e.Received {
					noteReturn(returned, &note)
				}
			}
		}
	}
	if len(folders) > 0 {
		if err := markIdle(folders[0], seen); err != nil {
			return nil, err
		}
	}
	if missing := slices.Index(seen[1:], false); missing >= 0 {
		return nil, api.Invalid(fmt.Errorf("no state folder that was given has the notes of transition %d", missing+1))
	}
	all := slices.Concat(flows...)
	if len(folders) > 0 && len(account.Partitions) > 1 {
		if err := markUnspendable(folders[0], all, returned, head); err != nil {
			return nil, err
		}
	}
	tally.Sum(all)
	if len(folders) > 0 {
		if err := Finish(folders[0], tally, head); err != nil {
			return nil, err
		}
	}
	return tally, nil
}

type returnedNote struct {
	by   format.Address
	note format.NoteID
}

func noteReturn(returned map[returnedNote]bool, note *api.Incoming) {
	if note.Returns != nil {
		returned[returnedNote{note.From, note.Returns.Note}] = true
	}
}

// markUnspendable marks the payments that wait or have come back. A note goes from the wallet's mailbox
// through the desk's into its chain, so this looks in that order. Returned has those up to transition head.
func markUnspendable(r *folder.Records, flows []upgrade.Flow, returned map[returnedNote]bool, head uint64) error {
	ctx := context.Background()
	group, asking := errgroup.WithContext(ctx)
	group.SetLimit(questionsAtOnce)
	legs := map[*upgrade.Flow]*api.Leg{}
	for i := range flows {
		if f := &flows[i]; f.Paid {
			legs[f] = &api.Leg{Part: api.Part{Via: f.Wallet, NoteID: f.Note}, To: f.Wallet, Number: f.Number, Index: f.Index}
			group.Go(func() error {
				consumed, err := r.Client.Consumed(asking, f.Wallet, f.Note)
				f.Unspendable = !consumed
				return err
			})
		}
	}
	if err := group.Wait(); err != nil || len(legs) == 0 {
		return err
	}
	for note, err := range r.Client.Inbox(ctx, r.Key) {
		if err != nil {
			return err
		}
		noteReturn(returned, &note)
	}
	err := tracing.FindCreditedReturns(ctx, r.Client, r.Key, head, slices.Collect(maps.Values(legs)))
	for f, leg := range legs {
		f.Unspendable = f.Unspendable || leg.Fate == api.Returned || returned[returnedNote{f.Wallet, f.Note}]
	}
	return err
}

// shares returns the debts that the event carried over.
func shares(e *api.Event) (shares []upgrade.Share) {
	for _, out := range e.Paid {
		if carried, said := money.CarriedIn(out.Memo); said && strings.HasPrefix(out.ID, money.CarryIDPrefix) {
			debt := upgrade.Debt{Wallet: out.To, Asset: out.Asset, Amount: carried.Amount, Uncollected: carried.Uncollected, Notes: carried.Notes}
			shares = append(shares, upgrade.Share{Desk: upgrade.CarriedFor(e.Partition, out.ID), Debt: debt})
		}
	}
	return shares
}

// markIdle marks the missing transitions that the chain shows to add nothing to a tally, up to the first that may.
// No folder has the one by which a key was replaced, or a bequest sent.
func markIdle(r *folder.Records, seen []bool) error {
	first, head := uint64(slices.Index(seen[1:], false)+1), uint64(len(seen)-1)
	if first == 0 {
		return nil
	}
	for page, err := range r.Client.Walk(context.Background(), r.Key, wire.ReadChain{Partition: r.Key.Address(), From: first, Changes: true}, head) {
		if err != nil {
			return err
		}
		for i, sealed := range page.Changes {
			h := &page.Stretch.Headers[i]
			if h.Number > head || !seen[h.Number] && !isIdle(r, h, sealed) {
				return nil
			}
			seen[h.Number] = true
		}
	}
	return nil
}

// isIdle reports a transition that consumed nothing, and paid nothing under the first release.
func isIdle(r *folder.Records, h *format.Header, sealed []byte) bool {
	net := r.Client.Net
	change, err := ledger.OpenChange(net, r.Key, h, sealed)
	return h.SpentHash == format.SpentHash(net, nil) && (h.PaidHash == format.PaidHash(net, nil) || err == nil && change.Registered)
}

// onlyJoins reports the transition by which a desk joined its account, which moved no money.
func onlyJoins(e *api.Event) bool { return e.Number == 1 && len(e.Balances) == 0 }

func flowsIn(e *api.Event, account *format.Account) (flows []upgrade.Flow) {
	for _, note := range e.Received {
		if note.Discarded == "" && note.Kind != api.KindAdvice && note.Returns == nil && note.PassTo == nil && account.Index(note.From) < 0 {
			flows = append(flows, upgrade.Flow{Debt: upgrade.Debt{Wallet: note.From, Asset: note.Asset, Amount: note.Amount}})
		}
	}
	for i, out := range e.Paid {
		if api.ExtrasOf(e).FirstRelease && account.Index(out.To) < 0 {
			debt := upgrade.Debt{Wallet: out.To, Asset: out.Asset, Amount: out.Amount}
			flows = append(flows, upgrade.Flow{Debt: debt, Paid: true, Note: out.NoteID, Number: e.Number, Index: uint16(i)})
		}
	}
	return flows
}

// Finish marks the tally of a desk that has left, and adds what that desk has carried over.
// It reads that from the chain, since any folder may have done it.
func Finish(r *folder.Records, t *upgrade.Tally, head uint64) error {
	ctx, net := context.Background(), r.Client.Net
	standing, err := r.Client.Standing(ctx, t.Desk, true)
	if err != nil || !standing.Closed {
		t.Messages = nil
		return err
	}
	paid := map[[16]byte]upgrade.Debt{}
	for _, debt := range t.Paid {
		paid[api.PayoutKey(net, upgrade.CarryID(nil, debt))] = debt
	}
	t.Final, t.Messages = true, append([]string{}, t.Messages...)
	var balances ledger.Balances
	for page, err := range r.Client.Walk(ctx, r.Key, wire.ReadChain{Partition: t.Desk, From: 1, Changes: true}, head) {
		if err != nil {
			return err
		}
		for i, sealed := range page.Changes {
			change, err := ledger.OpenChange(net, r.Key, &page.Stretch.Headers[i], sealed)
			if err != nil && !history.Spoiled(r.Key, err) {
				return err
			}
			debits := slices.ContainsFunc(change.Balances, func(b ledger.Balance) bool { return b.Amount.Cmp(balances.Of(b.Asset)) < 0 })
			_ = balances.Apply(net, r.Key, &page.Stretch.Headers[i], sealed) // it has just been opened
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
func carriedIDs(e *api.Event, net *format.Network) (digests []string) {
	for _, out := range e.Paid {
		if strings.HasPrefix(out.ID, money.CarryIDPrefix) {
			digests = append(digests, fmt.Sprintf("%x", api.PayoutKey(net, out.ID)))
		}
	}
	return digests
}
