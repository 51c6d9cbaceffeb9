package partition

import (
	"context"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

// checkDefaultSuits returns an ErrInvalid if a payee is a desk or a bank only of other treasuries than the default.
// The default's teller would take it for a wallet, and a payout would never reach its bank. So the caller must name the source.
func checkDefaultSuits(ctx context.Context, c *remote.Conn, payer, payee format.Address) error {
	if len(c.Treasuries()) < 2 {
		return nil
	}
	theirs, err := treasuriesOf(ctx, c, payer, payee)
	if err != nil || len(theirs) == 0 || theirs[0] == c.Treasuries()[0] {
		return err
	}
	return api.Invalid(fmt.Errorf("the payee belongs to the treasury %v, which is not the default: name the source to pay from", theirs[0]))
}

// treasuriesOf returns the listed ones of which a payee is a desk or a bank, in the order of the network file.
// Failing those, it returns the ones that have removed that bank, and will refuse to pay it.
func treasuriesOf(ctx context.Context, c *remote.Conn, payer, payee format.Address) (found []format.Hash, _ error) {
	standing, err := c.Standing(ctx, payee, true)
	if err != nil {
		return nil, err
	} else if slices.Contains(c.Treasuries(), standing.Account) {
		return []format.Hash{standing.Account}, nil
	}
	var former []format.Hash
	for _, treasury := range c.Treasuries() {
		answer, err := c.StandingWithBank(ctx, c.HomeOf(treasury, payer), payee)
		if err != nil {
			return nil, err
		} else if answer.Bank {
			found = append(found, treasury)
		} else if answer.WasBank {
			former = append(former, treasury)
		}
	}
	if found == nil {
		return former, nil
	}
	return found, nil
}
