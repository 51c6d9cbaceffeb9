package format_test

import (
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

func TestADirectoryThatCouldMisleadIsRefused(t *testing.T) {
	desk := format.NamedDesk{Name: "FX", Address: format.Address{1}}
	account := &format.Account{Partitions: []format.Address{desk.Address}}
	good := format.Directory{Account: account, Desks: []format.NamedDesk{desk}, Assets: []format.Asset{{Name: "USD", Decimals: 2}}}
	if err := good.Check(); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"", "fx", "FX ", "F\u200bX", "\u202eXF", "a\nb", "\xff", strings.Repeat("x", 65)} {
		d := good
		d.Desks = []format.NamedDesk{desk, {Name: name, Address: format.Address{2}}}
		if d.Check() == nil {
			t.Errorf("a second desk may be called %q", name)
		}
	}
	for _, asset := range []format.Asset{{Name: "usd"}, {Name: "U D"}, {Name: "ETH", Decimals: 19}} {
		d := good
		d.Assets = []format.Asset{good.Assets[0], asset}
		if d.Check() == nil {
			t.Errorf("a second asset may be %v", asset)
		}
	}
}
