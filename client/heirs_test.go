package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

// bequeath has an altered desk pay a colleague, under any output key, and name any heir. Both desks are then closed.
func (tr *treasury) bequeath(heir client.Address, key seal.OutputKey, amount uint64) {
	tr.t.Helper()
	payer, payee, ctx := tr.desks[0], tr.desks[1], tr.t.Context()
	last := try.Value(tr.client.Head(ctx, payer, payer.Address()))
	x := &format.Transition{Header: last}
	x.Number, x.Previous = last.Number+1, last.Hash(tr.Network)
	public := format.Public{Leaving: &format.Leaving{Heir: &heir}, Salt: format.Salt{1}}
	x.Change = public.Bytes()
	note := format.NewNote(payee.Address(), time.Now(), x.Stamp(0))
	try.OK(tr.t, seal.Output(tr.Network, payer, key, &note, seal.Content{Asset: "USD", Amount: amount}, public.Salt[:]))
	x.Outputs = []format.Note{note}
	ledger.Record(tr.Network, payer, x, nil, ledger.Change{Registered: true}, format.MaxChange)
	x.Sign(tr.Network, payer)
	try.OK(tr.t, tr.client.Submit(ctx, payer, x))
	tr.amend(func(r *client.Roster) { r.Threshold, r.Left = 1, []client.Address{payer.Address(), payee.Address()} }, tr.desks[2], payer, payee)
}

// Operators pass a bounce to whichever heir a desk names, and anyone can found an account.
func TestAStrangersHeirIsNeitherCreditedNorLeftWithTheNote(t *testing.T) {
	for name, key := range map[string]seal.OutputKey{"the key of a missing record": {}, "another key": {1}} {
		for _, kind := range []string{"a desk", "a wallet"} {
			t.Run(kind+" and "+name, func(t *testing.T) {
				ours, theirs := twoTreasuries(t)
				heir, balance := ours.desks[0], uint64(deposit)
				if kind == "a wallet" {
					heir, balance = ours.funded(5), 5
				}
				theirs.bequeath(heir.Address(), key, 1_000_000)
				notes := ours.receive(heir, 1)
				ours.expectBalance(heir, balance)
				ours.expectWaiting(heir, 0)
				if len(notes) != 1 || notes[0].Discarded == "" || notes[0].Returned {
					t.Errorf("the heir saw %+v", notes)
				}
			})
		}
	}
}
