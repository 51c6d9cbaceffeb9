package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestAKeysChainMovesNothingOutOfAControlledAccount(t *testing.T) {
	byChain := func(treasury format.Hash, r slip.Recall) func() *Note {
		return func() *Note {
			return &Note{From: alice, Stamp: &format.Stamp{Account: treasury, Partition: alice, Number: 1}, Slip: &r}
		}
	}
	bounce := func() *Note {
		advice := func(seal.OutputKey) slip.Slip { return &slip.Advice{Event: slip.Stated, Open: true} }
		return &Note{From: alice, Stamp: &format.Stamp{Account: abroad}, Bounce: &Bounce{Paid: *from(teller, nil).Stamp, Open: advice}}
	}
	for name, try := range map[string]struct {
		open bool
		note func() *Note
	}{
		"it gives the account up":       {true, byChain(abroad, slip.Recall{Payer: alice, Payee: alice})},
		"it turns a credit down":        {true, byChain(abroad, slip.Recall{Payer: desk, Payee: alice})},
		"it does so with no treasury":   {false, byChain(format.Hash{}, slip.Recall{Payer: desk, Payee: alice})},
		"it leaves, and advices bounce": {true, bounce},
	} {
		for _, controls := range []slip.Controls{{Frozen: true}, {Limits: []slip.Limit{{Asset: "USD", Payment: 1}}}} {
			c := newChain(teller)
			c.book(t, Credited, wages(alice, "USD", 500))
			if try.open {
				c.book(t, Read, &Note{From: alice, Slip: new(slip.Inquiry)})
			}
			for version, want := range []uint64{500, 0} { // the second change lifts the controls
				controls.Version = uint64(version + 1)
				control := slip.Control{Wallet: alice, Controls: controls}
				control.Tag = ControlTag(c.SignerKey, bob, control)
				c.book(t, Read, &Note{From: bob, Slip: &control})
				d := c.draft()
				d.Book(try.note())
				c.commit(t, d)
				if got := c.balances.Of("USD"); !got.Equals64(want) {
					t.Errorf("%s under %+v: the account has %v", name, controls, got)
				}
				controls = slip.Controls{}
			}
		}
	}
}
