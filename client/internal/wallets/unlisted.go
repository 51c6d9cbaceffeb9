package wallets

import (
	"fmt"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// A wallet can read and spend its account only in a treasury whose tellers the network file lists.
// It does not guess at others: each balance and each refusal names the treasuries that it is about.

// ErrUnlisted is the ErrInvalid of a call that needs such a treasury.
func ErrUnlisted(treasury format.Hash) error {
	return api.Invalid(fmt.Errorf("the network file does not list the tellers of the treasury %v: get the new network file from your operator", treasury))
}

func lacksTellers(c *remote.Conn, treasury format.Hash) bool {
	return len(c.Net.Tellers[treasury]) == 0 && slices.Contains(c.Net.Trusted, treasury)
}

func IsUnlisted(c *remote.Conn, treasury format.Hash) bool {
	return treasury != format.Hash{} && !slices.Contains(c.Treasuries(), treasury)
}

// lacksAnyTellers reports a network file that trusts a treasury, and lists no tellers for it.
func lacksAnyTellers(c *remote.Conn) bool { return len(c.Treasuries()) < len(c.Net.Trusted) }

// CheckNoAdvice returns an ErrInvalid for an advice from a trusted treasury whose tellers are not listed.
// To consume it as a forgery would lose its memo.
func CheckNoAdvice(c *remote.Conn, notes []api.Incoming) error {
	for i := range notes {
		if n := &notes[i]; n.Kind == api.KindAdvice && lacksTellers(c, n.Stamp.Account) {
			return ErrUnlisted(n.Stamp.Account)
		}
	}
	return nil
}

// viewsUnlisted reports a view of money in a treasury whose tellers are not listed. Only the wallet's own devices write views.
func (p *Purse) viewsUnlisted(c *remote.Conn, d *money.Draft) bool {
	for name := range p.Records {
		if id, is := strings.CutPrefix(name, money.ViewTable); is && len(id) == len(format.Hash{}) {
			if treasury := format.Hash([]byte(id)); IsUnlisted(c, treasury) && len(d.View(treasury).Balances) > 0 {
				return true
			}
		}
	}
	return false
}
