package client_test

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money/suspense"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The marks of a review by the sixth release, and by this one.
var ownReview, bothReviews = []byte{1}, []byte{2}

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
	l.setReviewed(l.payer, bothReviews) // so it leaves with no entry, as under the fifth release
	l.list(l.payer)
	l.succeed(l.payer, l.late)
	entries := l.review(l.late, deposit-400, 0)
	if len(entries) != 1 || entries[0].Desk != l.payer.Address() || entries[0].Party != l.late.Address() || entries[0].Count != 1 {
		t.Errorf("the heir has the entries %+v", entries)
	}
}

// A leaver that settled its entry and one that dismissed it leave the same estate.
func TestAnHeirAsksAboutWhatItsLeaverDecided(t *testing.T) {
	for to, balance := range map[client.Destination]uint64{client.ToBalance: deposit, client.Dismissed: deposit - 400} {
		t.Run(string(to), func(t *testing.T) {
			l := newLateJoin(t, tagged)
			l.convert(l.payer, l.folder)
			l.join()
			try.OK(t, l.settle(l.payer, l.expectBooks(l.payer, deposit-400, 0, 400)[0], client.Decision{To: to}))
			l.list(l.payer)
			l.succeed(l.payer, l.late)
			if entries := l.review(l.late, balance, 0); len(entries) != 1 || entries[0].Amount != 0 || entries[0].Count != 1 {
				t.Errorf("the heir has the entries %+v", entries)
			}
		})
	}
}

func TestAnHeirAsksAboutADeskThatLeftAfterItsEarlierReview(t *testing.T) {
	l := newLateJoin(t, tagged)
	l.join()
	l.setReviewed(l.payer, bothReviews)
	l.list(l.payer)
	l.succeed(l.payer, l.late)
	l.setReviewed(l.late, ownReview)
	l.convert(l.late, t.TempDir())
	if entries := l.entriesOfLate(l.late, deposit-400, 0); len(entries) != 1 || entries[0].Desk != l.payer.Address() {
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
				l.setReviewed(second, bothReviews)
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

func TestAnHeirIsNotAskedAgainWhatItAnsweredAfterAnEarlierReview(t *testing.T) {
	l := newLateJoin(t, tagged)
	l.join()
	l.setReviewed(l.payer, bothReviews)
	l.list(l.payer)
	l.succeed(l.payer, l.late)
	asked := suspense.Entry{Cause: suspense.NoDebt, Party: l.late.Address(), Count: 1, Desk: l.payer.Address()}
	l.setReviewed(l.late, nil)
	l.extendAsEarlier(l.late, func(_ *format.Transition, change *ledger.Change) {
		change.Edits = []ledger.Edit{{Key: suspense.Prefix + "asked", Value: codec.Encode(&asked)}, {Key: upgrade.ReviewedKey, Value: ownReview}}
	})
	id := try.Value(suspense.ReadEntry(codec.Encode(&asked))).ID
	l.extendAsEarlier(l.late, func(_ *format.Transition, change *ledger.Change) {
		answer := client.Decision{To: client.Dismissed}
		change.Edits = []ledger.Edit{{Key: suspense.Prefix + "asked"}, {Key: suspense.SettledKey(id), Value: codec.Encode(&answer)}}
	})
	l.convert(l.late, t.TempDir())
	l.convert(l.late, t.TempDir())
	if entries := l.entriesOfLate(l.late, deposit-400, 0); len(entries) > 0 {
		t.Errorf("the heir has the entries %+v", entries)
	}
}
