package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestAnOrderThatIsTooLongForLowDisksGetsNoVerdict(t *testing.T) {
	c, long := newChain(teller), purchase(alice, 1, shop, "USD", 1)
	long.Slip.(*slip.Order).Enclosure = make([]byte, lowDiskBytes/2)
	c.book(t, Credited, wages(alice, "USD", 5))
	c.LowDisks = true
	c.book(t, Read, long)
	c.LowDisks = false
	c.book(t, Paid, long)
}

func TestASettlementsMessageWaitsForAFullMailbox(t *testing.T) {
	c := newChain(desk)
	c.Full = func(format.Address) bool { return true }
	c.do(t, Read, func(d *Draft) Verdict { d.Notify(Payment{To: alice, Memo: []byte("settled")}); return Verdict{} })
	released := c.do(t, SentBack, func(d *Draft) Verdict { return d.Release(heldKey(alice, format.NoteID{})) })
	if message := only[*slip.Transfer](t, released); message.Payee != alice || string(message.Memo) != "settled" {
		t.Errorf("the message is %+v", message)
	}
}
