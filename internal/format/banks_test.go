package format

import (
	"encoding/hex"
	"reflect"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format/codec"
)

func TestWhatNamesNoBankKeepsItsEncoding(t *testing.T) {
	desk := "01" + strings.Repeat("00", 31)
	for want, value := range map[string]codec.Value{
		"016101" + desk + "00":       &Account{Name: "a", Partitions: []Address{{1}}},
		"820201016101" + desk + "00": &Account{Name: "a", Partitions: []Address{{1}}, Threshold: 1},
		"070201" + desk + "000000":   &Roster{Version: 7, Threshold: 2, Joined: []Address{{1}}},
	} {
		if got := hex.EncodeToString(codec.Encode(value)); got != want {
			t.Errorf("%+v is encoded as %s, want %s", value, got, want)
		}
	}
}

func TestBanksHaveOneEncoding(t *testing.T) {
	for _, value := range []codec.Value{
		&Account{Name: "a", Partitions: []Address{{1}}, Banks: []Address{{2}}},
		&Account{Name: "a", Partitions: []Address{{1}}, Banks: []Address{{2}}, Threshold: 1},
		&Roster{Version: 1, Threshold: 2, Banks: []Address{{2}}},
		&Roster{Version: 1, Threshold: 2, FormerBanks: []Address{{2}}},
	} {
		again := reflect.New(reflect.TypeOf(value).Elem()).Interface().(codec.Value)
		if err := codec.Decode(codec.Encode(value), again); err != nil || !reflect.DeepEqual(value, again) {
			t.Errorf("%+v came back as %+v (%v)", value, again, err)
		}
	}
	for _, c := range []struct {
		long  string
		value codec.Value
	}{{"83020000000001610000", new(Account)}, {"0700020000000000000000", new(Roster)}} {
		bytes, _ := hex.DecodeString(c.long)
		if err := codec.Decode(bytes, c.value); err == nil || !strings.Contains(err.Error(), "shortest form") {
			t.Errorf("the long form %s names no bank, and gives %v", c.long, err)
		}
	}
}

func TestABankIsNeverForgottenAndNeverADesk(t *testing.T) {
	bank, account := Address{2}, treasury
	account.Banks = []Address{bank}
	for name, c := range map[string]struct {
		change func(*Roster)
		valid  bool
	}{
		"removed":               {func(r *Roster) { r.RemoveBank(bank) }, true},
		"removed and named":     {func(r *Roster) { r.RemoveBank(bank); r.AddBank(bank) }, true},
		"dropped":               {func(r *Roster) { r.Banks = nil }, false},
		"present and former":    {func(r *Roster) { r.FormerBanks = r.Banks }, false},
		"a desk is named":       {func(r *Roster) { r.AddBank(alice.Address()) }, false},
		"removed, and it joins": {func(r *Roster) { r.RemoveBank(bank); r.Joined = []Address{bank} }, false},
	} {
		p := account.Propose()
		c.change(&p.Roster)
		if err := p.Check(home.Network); (err == nil) != c.valid {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
