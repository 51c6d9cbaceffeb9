package money

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

const day = slip.Time(msPerDay)

func dated(at slip.Time, note *Note) *Note {
	note.ID = format.NewNote(teller, time.UnixMilli(int64(at)), nil).ID
	return note
}

func (c *chain) setUsed(wallet format.Address, used bool) {
	c.Answers[Need{Question: UsedAsWallet, Desk: wallet}] = Answer{Yes: used}
	c.Answers[Need{Question: SignTurnedDown, Desk: wallet}] = Answer{}
}

func recallOfWages() *Note { return from(desk, &slip.Recall{Payer: desk, Payee: alice}) }

func TestASignOfUseClaimsACredit(t *testing.T) {
	c := newChain(teller)
	c.book(t, Credited, wages(alice, "USD", 5))
	c.Now = 8 * day
	c.book(t, Waits, dated(c.Now, recallOfWages()))
	c.setUsed(alice, true)
	if denial := only[*slip.Denial](t, c.book(t, Read, dated(c.Now, recallOfWages()))); denial.Reason != slip.Claimed {
		t.Errorf("the reason is %q, want %q", denial.Reason, slip.Claimed)
	}
	c.book(t, SentBack, from(alice, &slip.Recall{Payer: desk, Payee: alice})) // it may still turn that down
}

func TestASignThatWasTurnedDownBeginsThePeriodAgain(t *testing.T) {
	c := newChain(teller)
	c.book(t, Credited, wages(alice, "USD", 5))
	c.setUsed(alice, false)
	c.Answers[Need{Question: SignTurnedDown, Desk: alice}] = Answer{At: 6 * day}
	c.Now = 13*day - 1
	if denial := only[*slip.Denial](t, c.book(t, Read, dated(c.Now, recallOfWages()))); denial.Reason != slip.TooSoon {
		t.Errorf("the reason is %q, want %q", denial.Reason, slip.TooSoon)
	}
	c.Now++
	c.book(t, SentBack, dated(c.Now, recallOfWages()))
}

func TestNoPayersClockMovesThePeriod(t *testing.T) {
	const paid = 100 * day
	for name, dates := range map[string]struct{ payment, recall slip.Time }{
		"slow": {paid - 8*day, paid - 8*day}, "fast": {paid + 10*day, paid + 20*day}, "both": {paid - 8*day, paid + 8*day},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(teller)
			c.setUsed(alice, false)
			c.Now = paid
			c.book(t, Credited, dated(dates.payment, wages(alice, "USD", 5)))
			c.Now = paid + 7*day - 1
			c.book(t, Read, dated(dates.recall, recallOfWages()))
			c.Now++
			c.book(t, SentBack, dated(dates.recall, recallOfWages()))
		})
	}
}

func TestOnlyItsPayerLearnsAnythingOfAnAccount(t *testing.T) {
	stranger, unopened, unpaid := addressOf(7), addressOf(8), addressOf(9)
	c := newChain(teller)
	for _, wallet := range []format.Address{alice, bob, unopened} {
		c.book(t, Credited, wages(wallet, "USD", 5))
	}
	c.book(t, Read, &Note{From: bob, Slip: new(slip.Inquiry)})
	c.Now = 100
	c.endTransition(t, 5) // the first since an earlier release
	gift := purchase(alice, 150, bob, "USD", 1)
	gift.Slip.(*slip.Order).Deadline = day
	c.book(t, Paid, gift)

	expect := func(payer, payee format.Address, at int, want slip.Reason) {
		t.Helper()
		question := &slip.Question{Recall: slip.Recall{Payer: payer, Payee: payee, Ref: refAt(at)}, Asked: refAt(at)}
		answer := only[*slip.Denial](t, c.book(t, Read, &Note{From: payer, Slip: question}))
		advice := only[*slip.Advice](t, c.book(t, Read, &Note{From: payer, Slip: &question.Recall}))
		if answer.Reason != want || advice.Reason != want {
			t.Errorf("a question gets %q and a recall %q, want %q", answer.Reason, advice.Reason, want)
		}
	}
	for _, payee := range []format.Address{bob, unopened, unpaid} {
		expect(stranger, payee, 50, slip.Claimed)
		expect(stranger, payee, 150, slip.NoSuchCredit)
	}
	expect(alice, bob, 150, slip.Claimed)
	expect(alice, bob, 151, slip.NoSuchCredit) // it is still on its way
}
