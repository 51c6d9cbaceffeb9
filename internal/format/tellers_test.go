package format

import (
	"reflect"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format/codec"
)

var tellerKey = KeyFromSeed([32]byte{77})

// staffed returns an account of two desks and two tellers.
func staffed() *Account {
	tellers := []Address{tellerKey.Address(), {8}}
	return &Account{Name: "a", Partitions: append([]Address{alice.Address(), {7}}, tellers...), Tellers: Tellers{Addresses: tellers}}
}

func TestTellersHaveOneEncodingAndArePartOfTheID(t *testing.T) {
	hasty := staffed()
	hasty.Tellers.ClaimSeconds = 60
	for _, value := range []codec.Value{staffed(), hasty, new(hasty.Roster())} {
		again := reflect.New(reflect.TypeOf(value).Elem()).Interface().(codec.Value)
		if err := codec.Decode(codec.Encode(value), again); err != nil || !reflect.DeepEqual(value, again) {
			t.Errorf("%+v came back as %+v (%v)", value, again, err)
		}
	}
	plain := staffed()
	plain.Tellers = Tellers{}
	if id := staffed().ID(home.Network); id == plain.ID(home.Network) || id == hasty.ID(home.Network) {
		t.Error("an account's id leaves out its tellers, or their period")
	}
}

func TestTellersAreAddedOnceAndNeverChange(t *testing.T) {
	without := &Account{Name: "a", Partitions: []Address{alice.Address(), {7}}}
	for name, c := range map[string]struct {
		account *Account
		change  func(*Roster)
		refusal string
	}{
		"added":                 {without, func(r *Roster) { r.AddTellers(Address{8}, Address{9}) }, ""},
		"a new period":          {staffed(), func(r *Roster) { r.Tellers.ClaimSeconds = 60 }, ""},
		"a new key":             {staffed(), func(r *Roster) { r.NewKeys = []NewKey{{Desk: Address{8}, Generation: 1}} }, ""},
		"added, and not joined": {without, func(r *Roster) { r.Tellers.Addresses = []Address{{8}} }, "one of the account's partitions"},
		"a desk is named":       {without, func(r *Roster) { r.Tellers.Addresses, r.Threshold = []Address{{7}}, 1 }, "cannot become"},
		"a period alone":        {without, func(r *Roster) { r.Tellers.ClaimSeconds = 60 }, "only an account with tellers"},
		"counted as desks":      {without, func(r *Roster) { r.AddTellers(Address{8}); r.Threshold = 3 }, "2 desks"},
		"one more":              {staffed(), func(r *Roster) { r.AddTellers(Address{9}) }, "cannot change"},
		"one leaves":            {staffed(), func(r *Roster) { r.Left, r.Threshold = []Address{{8}}, 1 }, "cannot leave"},
		"all dropped":           {staffed(), func(r *Roster) { r.Tellers = Tellers{} }, "cannot change"},
		"in another order":      {staffed(), func(r *Roster) { r.Tellers.Addresses = []Address{{8}, tellerKey.Address()} }, "cannot change"},
	} {
		p := c.account.Propose()
		c.change(&p.Roster)
		if err := p.Check(home.Network); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
	}
}

func TestATellerHasNoVote(t *testing.T) {
	account := staffed()
	if threshold := account.Roster().Threshold; threshold != 2 {
		t.Errorf("two desks and two tellers need %d signatures", threshold)
	}
	p := account.Propose()
	m := Amendment{Proposal: *p, Approvals: []Approval{p.Sign(home.Network, alice), p.Sign(home.Network, tellerKey)}}
	if err := m.Check(home.Network); err == nil || !strings.Contains(err.Error(), "no vote") {
		t.Errorf("an amendment that a teller approved: %v", err)
	}
	account.Threshold = 3
	if account.Check() == nil {
		t.Error("an account of two desks can be founded with a threshold of 3")
	}
}
