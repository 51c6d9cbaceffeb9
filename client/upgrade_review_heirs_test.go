package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

// setReviewed leaves a chain converted, with this mark of a review or with none.
func (l *lateJoin) setReviewed(desk client.Key, mark []byte) {
	l.extendAsEarlier(desk, func(_ *format.Transition, change *ledger.Change) {
		change.Edits[0].Value = codec.Encode(&ledger.Sum{Lo: 1})
		change.Edits = append(change.Edits, ledger.Edit{Key: upgrade.ReviewedKey, Value: mark})
	})
}

// review has a desk review its chain anew, and returns its entries for the desk that joined late.
func (l *lateJoin) review(desk client.Key, balance, suspense uint64) []client.SuspenseEntry {
	l.setReviewed(desk, nil)
	l.convert(desk, l.t.TempDir())
	l.convert(desk, l.t.TempDir())
	return l.entriesOfLate(desk, balance, suspense)
}

func (l *lateJoin) entriesOfLate(desk client.Key, balance, suspense uint64) []client.SuspenseEntry {
	return slices.DeleteFunc(l.expectBooks(desk, balance, 0, suspense), func(e client.SuspenseEntry) bool { return e.Party != l.late.Address() })
}

func TestAnHeirAsksAboutWhatItsLeaverNeverEntered(t *testing.T) {
	l := newLateJoin(t, tagged)
	l.join()
	l.setReviewed(l.payer, []byte{1}) // so it leaves with no entry, as under the fifth release
	l.list(l.payer)
	l.succeed(l.payer, l.late)
	entries := l.review(l.late, deposit-400, 0)
	if len(entries) != 1 || entries[0].Desk != l.payer.Address() || entries[0].Party != l.late.Address() || entries[0].Count != 1 {
		t.Errorf("the heir has the entries %+v", entries)
	}
}

func TestAnHeirDoesNotEnterAgainWhatItsLeaverEntered(t *testing.T) {
	for name, unsettled := range map[string]uint64{"settled": 0, "handed over": 400} {
		t.Run(name, func(t *testing.T) {
			l := newLateJoin(t, tagged)
			l.convert(l.payer, l.folder)
			l.join()
			if unsettled == 0 {
				try.OK(t, l.settle(l.payer, l.expectBooks(l.payer, deposit-400, 0, 400)[0], client.Decision{To: client.ToBalance}))
			}
			l.list(l.payer)
			l.succeed(l.payer, l.late)
			for _, entry := range l.review(l.late, deposit-unsettled, unsettled) {
				if entry.Amount == 0 {
					t.Errorf("the heir has the entry %+v", entry)
				}
			}
		})
	}
}

func TestABequestAnswersWhatItsHeirHasAskedAlready(t *testing.T) {
	l := newLateJoin(t, tagged)
	heir := l.desks[0]
	l.convert(l.payer, l.folder)
	l.join()
	try.OK(t, l.settle(l.payer, l.expectBooks(l.payer, deposit-400, 0, 400)[0], client.Decision{To: client.ToBalance}))
	payer := l.open(l.client, l.payer, client.WriterOptions{})
	try.Value(payer.Pay(t.Context(), "", usd(l.late, deposit)))
	try.OK(t, payer.Close(), l.leave(l.payer, l.desks...))
	l.setReviewed(heir, nil)
	l.receive(heir, 1)
	if entries := l.entriesOfLate(heir, deposit, 0); len(entries) > 0 {
		t.Errorf("the heir has the entries %+v", entries)
	}
}

func TestKnownTheHeirOfTwoEldersIsAskedAboutASettledEntry(t *testing.T) {
	l, second := newLateJoin(t, tagged), client.GenerateKey()
	l.account = l.amend(func(r *client.Roster) { r.Joined = append(r.Joined, second.Address()) }, l.desks...)
	l.joinAsElder(second, l.account)
	l.convert(l.payer, l.folder)
	l.join()
	try.OK(t, l.settle(l.payer, l.expectBooks(l.payer, deposit-400, 0, 400)[0], client.Decision{To: client.ToBalance}))
	l.list(l.payer)
	l.list(second)
	l.succeed(l.payer, second)
	l.succeed(second, l.late)
	if entries := l.review(l.late, deposit, 0); len(entries) != 1 || entries[0].Amount != 0 {
		t.Errorf("the heir has the entries %+v", entries)
	}
}

// Both pasts leave the heir the same sum. So a rule that spared it the entry in the first would lose 300 in the second.
func TestTheHeirOfTwoEldersAsksAboutWhatOneMayNotHaveEntered(t *testing.T) {
	for name, bothEntered := range map[string]bool{"400 and 300 are settled": true, "700 are settled, and 300 are missed": false} {
		t.Run(name, func(t *testing.T) {
			l, second, folder := newLateJoin(t, tagged), client.GenerateKey(), t.TempDir()
			settleAll := func(desk client.Key, folder string, paid uint64) {
				l.convert(desk, folder)
				for _, entry := range l.expectBooks(desk, deposit-paid, 0, paid) {
					try.OK(t, l.settle(desk, entry, client.Decision{To: client.ToBalance}))
				}
			}
			l.account = l.amend(func(r *client.Roster) { r.Joined = append(r.Joined, second.Address()) }, l.desks...)
			l.joinAsElder(second, l.account)
			l.extendAsEarlier(second, func(_ *format.Transition, change *ledger.Change) { try.OK(t, change.Balances.Credit("USD", deposit)) })
			l.payAsEarlier(tagged, folder, second, l.late, 300, client.Route{})
			balance := uint64(2 * deposit)
			if bothEntered {
				settleAll(l.payer, l.folder, 400)
				settleAll(second, folder, 300)
			} else {
				l.payAsEarlier(tagged, l.folder, l.payer, l.late, 300, client.Route{})
				settleAll(l.payer, l.folder, 700)
				l.setReviewed(second, []byte{1})
				balance -= 300
			}
			l.join()
			l.list(l.payer)
			l.list(second)
			l.succeed(l.payer, second)
			l.succeed(second, l.late)
			if entries := l.review(l.late, balance, 0); len(entries) != 1 {
				t.Errorf("the heir has the entries %+v", entries)
			}
		})
	}
}
