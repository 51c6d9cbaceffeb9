package client_test

import (
	"fmt"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A lateJoin is a treasury whose elder has paid 400 to a listed key, with no debt, as the first three releases did.
type lateJoin struct {
	*treasury
	payer, late client.Key
	folder      string
}

func newLateJoin(t *testing.T, era int) *lateJoin {
	l := &lateJoin{newBareTreasury(newWorld(t), 2), client.GenerateKey(), client.GenerateKey(), t.TempDir()}
	l.account = l.amend(func(r *client.Roster) { r.Joined = append(r.Joined, l.payer.Address(), l.late.Address()) }, l.desks...)
	l.joinAsElder(l.payer, l.account)
	l.extendAsEarlier(l.payer, func(_ *format.Transition, change *ledger.Change) { try.OK(t, change.Balances.Credit("USD", deposit)) })
	l.payAsEarlier(era, l.folder, l.payer, l.late, 400, client.Route{})
	return l
}

func (l *lateJoin) join() {
	l.receiveWith(l.late, client.WriterOptions{Account: l.account, Credit: &client.Policy{}}, 1)
	l.expectBalance(l.late, 0)
}

// asFifthRelease leaves the payer's chain converted, and not reviewed.
func (l *lateJoin) asFifthRelease() {
	l.extendAsEarlier(l.payer, func(_ *format.Transition, change *ledger.Change) {
		change.Edits[0].Value = codec.Encode(&ledger.Sum{Lo: 1})
		change.Edits = append(change.Edits, ledger.Edit{Key: upgrade.ReviewedKey}, ledger.Edit{Key: upgrade.UnsweptKey, Value: []byte{1}})
	})
}

func TestAnEarlierPaymentToADeskThatJoinsLateIsInSuspenseOnce(t *testing.T) {
	for _, era := range []int{untagged, tagged} {
		for _, converted := range []bool{false, true} {
			t.Run(fmt.Sprint("era ", era, ", missed by the fifth release ", converted), func(t *testing.T) {
				l := newLateJoin(t, era)
				l.join()
				if converted {
					l.asFifthRelease()
				}
				l.convert(l.payer, l.folder)
				l.convert(l.payer, l.folder)
				entry := l.expectBooks(l.payer, deposit-400, 0, 400)[0]
				try.OK(t, l.settle(l.payer, entry, client.Decision{To: client.ToBalance}))
				l.convert(l.payer, l.folder)
				l.expectBooks(l.payer, deposit, 0, 0)
			})
		}
	}
}

func TestAnEntryThatWasDismissedBecauseItsPartyJoinedComesBackOnce(t *testing.T) {
	l := newLateJoin(t, tagged)
	dismiss := func() {
		l.convert(l.payer, l.folder)
		for _, entry := range l.expectBooks(l.payer, deposit-400, 0, 400) {
			try.OK(t, l.settle(l.payer, entry, client.Decision{To: client.Dismissed}))
		}
	}
	dismiss()
	l.join()
	l.asFifthRelease()
	dismiss()
	l.convert(l.payer, l.folder)
	l.expectBooks(l.payer, deposit-400, 0, 0)
}
