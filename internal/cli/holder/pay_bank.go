package holder

import (
	"errors"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
)

const giveBackAdvice = "To give a payout back, deposit it at a desk with 'noterelay send', and have that desk pay the customer"

var errBankPays = command.BadInput(errors.New("a bank's own balance is what was paid out to it, so its treasury credits no payment from that.\n" + giveBackAdvice))

// checkNotFromBank turns down a new payment from a bank's own balance, which would be saved, and credited to nobody.
// A teller refuses one from its account, so other payments need no question. A repeat still gets its first answer.
func checkNotFromBank(s *session.Session, o *order) error {
	if o.Amount == 0 || o.From != client.OwnBalance {
		return nil
	}
	bank, err := s.IsBank(s.Cmd.Context(), s.Key.Address())
	if err != nil || !bank {
		return err
	}
	if !o.drawn {
		if _, err := s.Find(s.Cmd.Context(), s.Key, o.id); !errors.Is(err, client.ErrUnknownKey) {
			return err
		}
	}
	return errBankPays
}
