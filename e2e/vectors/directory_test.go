package vectors

import (
	"fmt"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

// directoryAccount has four founders, so a directory needs three. The last two have the keys of operators 0 and 1.
func directoryAccount() (*format.Account, []format.Key) {
	account, keys := &format.Account{Name: "treasury"}, []format.Key{alice, bob, operatorKey(0), operatorKey(1)}
	for _, key := range keys {
		account.Partitions = append(account.Partitions, key.Address())
	}
	return account, keys
}

func withThreshold(account *format.Account) *format.Account {
	return &format.Account{Name: account.Name, Partitions: account.Partitions, Threshold: 3}
}

func withBank(account *format.Account) *format.Account {
	return &format.Account{Name: account.Name, Partitions: account.Partitions, Banks: []format.Address{operatorKey(2).Address()}}
}

// withTellers makes tellers of the last two founders, so a directory needs both the others.
func withTellers(account *format.Account) *format.Account {
	return &format.Account{Name: account.Name, Partitions: account.Partitions, Tellers: format.Tellers{Addresses: account.Partitions[2:], ClaimSeconds: 3600}}
}

func directories() []vector {
	account, founders := directoryAccount()
	text := func(account *format.Account, signers ...format.Key) string {
		d := &format.Directory{
			Account: account, Desks: []format.NamedDesk{{Name: "Zürich FX", Address: alice.Address()}},
			Assets: []format.Asset{{Name: "GOLD", Decimals: 3}},
		}
		for _, key := range signers {
			must(d.Sign(home, key))
		}
		return string(try.Value(files.DirectoryText(d)))
	}
	signed := text(account, founders[:3]...)
	return []vector{
		good("signed by three of four", signed, fields{alice.Address().String(): "Zürich FX", "GOLD": "3"}),
		good("of an account with a threshold", text(withThreshold(account), founders[:3]...), fields{alice.Address().String(): "Zürich FX", "GOLD": "3"}),
		good("of an account with a bank", text(withBank(account), founders[:3]...), fields{alice.Address().String(): "Zürich FX", "GOLD": "3"}),
		good("signed by both desks, and no teller", text(withTellers(account), alice, bob), fields{alice.Address().String(): "Zürich FX", "GOLD": "3"}),
		bad("signed by one desk and both tellers", asTellers(text(withTellers(account), alice), founders[2:]), "too_few_signers"),
		bad("signed by half", text(account, founders[:2]...), "too_few_signers"),
		bad("a desk renamed", strings.Replace(signed, "FX", "Gold", 1), "too_few_signers"),
		bad("its decimals changed", strings.Replace(signed, `"decimals": 3`, `"decimals": 2`, 1), "too_few_signers"),
		bad("of another account", text(&format.Account{Name: "treasury", Partitions: account.Partitions[:1]}, alice), "wrong_network"),
		bad("cut short", signed[:100], "malformed"),
	}
}

// asTellers adds the signatures that Sign refuses to make.
func asTellers(text string, tellers []format.Key) string {
	d := try.Value(files.ParseDirectory([]byte(text)))
	for _, teller := range tellers {
		d.Signatures[teller.Address()] = home.Sign(teller, d.Digest(home))
	}
	return string(try.Value(files.DirectoryText(d)))
}

func readDirectory(_ *testing.T, input string) (fields, error) {
	d, err := files.ParseDirectory([]byte(input))
	if err != nil {
		return nil, err
	}
	got := fields{}
	for _, desk := range d.Desks {
		got[desk.Address.String()] = desk.Name
	}
	for _, asset := range d.Assets {
		got[asset.Name] = fmt.Sprint(asset.Decimals)
	}
	account, _ := directoryAccount()
	trusting := network("home")
	trusting.Trusted = []format.Hash{account.ID(home), withThreshold(account).ID(home), withBank(account).ID(home), withTellers(account).ID(home)}
	return got, d.Verify(trusting)
}
