package holder

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

func TakeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "take LINK --key FILE --pay N [--at-least N]",
		Short: "Buy from an offer: both legs are paid, or neither",
		Long: `Buy from an offer, whose link comes from 'offers' or from its maker. A teller pays both
legs in one step, or neither. You get what --pay buys at the offer's present price, rounded
down, and pay only what that costs. If it is less than --at-least, or more than is left,
nothing moves.

The link names the treasury. A wallet takes only desks' offers.

` + tradesAtDeskHelp + ` It then consumes the waiting notes, which
the next 'receive' prints.

It ends as saved (exit status 0: it is traded), refused (3: a new try needs a new --id) or
in doubt (4: repeat it with the same link and --id). One --id never trades twice.`,
		Example: `  noterelay take "$LINK" --key wallet.key --pay 4324 --at-least 3990 --id t1`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 {
				return errors.New("give the link of one offer, as 'offers' prints it")
			}
			return nil
		},
	}
	cmd.Flags().String("pay", "", "the largest `amount` to pay, of the asset that the offer wants (required)")
	cmd.Flags().String("at-least", "", "the least `amount` to get (default what the link's price gives)")
	cmd.Flags().String("id", "", "an idempotency `key`: the same one means the same take (default a new one, so each run trades)")
	command.Require(cmd, "pay")
	session.AddTakeOverFlag(cmd)
	return session.AsWalletOrDesk(cmd, "the taker", func(s *session.Session) error {
		var t client.Take
		var wrong [3]error
		t.Offer, wrong[0] = client.ParseOfferLink(cmd.Flags().Arg(0))
		t.Amount, wrong[1] = optionalAmount(cmd, "pay")
		t.Least, wrong[2] = optionalAmount(cmd, "at-least")
		if err := cmp.Or(errors.Join(wrong[:]...), t.Check()); err != nil {
			return command.BadInput(err)
		}
		exactly := t.Offer.String()
		if t.Least > 0 {
			exactly += fmt.Sprint(" --at-least ", t.Least)
		}
		return deal{
			exactly: exactly,
			// Whatever its price has become.
			terms: client.Payment{To: t.Offer.Maker, Amount: t.Amount, Memo: t.Offer.Ref[:]},
			newID: func(w *client.Writer) string { return w.NewTakeID(t) },
			make: func(at deskd.Trader, id string) (report, error) {
				traded, err := at.Take(cmd.Context(), id, t)
				text := fmt.Sprintf("traded\tpaid %s, got %s", money(traded.Paid, t.Offer.For), money(traded.Got, t.Offer.Asset))
				dealt := deskd.Dealt{Paid: traded.Paid, Got: traded.Got, Asset: t.Offer.Asset, TradeID: traded.ID}
				return report{traded.Result, dealt, text}, err
			},
		}.place(s)
	})
}
