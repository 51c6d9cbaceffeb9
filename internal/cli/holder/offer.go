package holder

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

func OfferCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "offer --key FILE --give ASSET=AMOUNT --for ASSET=AMOUNT --expires TIME",
		Short: "Reserve an amount at the tellers, which sell it at your price",
		Long: `Reserve an amount at the tellers, which sell any part of it at the same price, also while
you are offline. What is left comes back when it expires, or with 'cancel'. It prints
the link that 'take' needs.

A desk's offer is split evenly over the tellers, and one take gets at most one share.
With --taker it is not split. Only desks can take a wallet's offer.

` + tradesAtDeskHelp + `

It ends as saved (exit status 0), refused (3) or in doubt (4: repeat it with the same --id).`,
		Example: "  noterelay offer --key net/desks/0.key --give EUR=80000 --for USD=86400 --expires 8h --id q1",
	}
	cmd.Flags().String("give", "", "what it sells, as `ASSET=AMOUNT` in the smallest unit (required)")
	cmd.Flags().String("for", "", "what all of that costs, as `ASSET=AMOUNT` (required)")
	life := cmd.Flags().Duration("expires", 0, "how long it lasts, such as 90s or 8h, up to 168h (required)")
	cmd.Flags().String("taker", "", "the only `address` that may take it")
	whole := cmd.Flags().Bool("whole", false, "sell all of it or nothing; a desk must then give --taker")
	cmd.Flags().String("id", "", "an idempotency `key`: the same one means the same offer (default a new one, so each run offers)")
	command.Require(cmd, "give", "for", "expires")
	readTreasury := addTreasuryFlag(cmd)
	session.AddTakeOverFlag(cmd)
	return session.AsWalletOrDesk(cmd, "the maker", func(s *session.Session) error {
		o := client.Offer{Life: *life, Whole: *whole}
		var wrong [4]error
		o.Asset, o.Amount, wrong[0] = assetAndAmount(cmd, "give")
		o.For, o.Want, wrong[1] = assetAndAmount(cmd, "for")
		o.Taker, wrong[2] = optionalAddress(cmd, "taker")
		o.Treasury, wrong[3] = readTreasury()
		if err := cmp.Or(errors.Join(wrong[:]...), o.Check()); err != nil {
			return command.BadInput(err)
		}
		return deal{
			terms: client.Payment{Memo: fmt.Append(nil, o)},
			newID: func(w *client.Writer) string { return w.NewOfferID(o) },
			make: func(at deskd.Trader, id string) (report, error) {
				made, err := at.Offer(cmd.Context(), id, o)
				told := report{Result: made.Result, Dealt: deskd.Dealt{Offer: deskd.ListingOf(made.Link), Tellers: made.Tellers}}
				if made.Link != nil {
					where := map[bool]string{true: "1 teller", false: fmt.Sprint(made.Tellers, " tellers")}[made.Tellers == 1]
					told.text = fmt.Sprintf("offered\t%s at %s\t%v", money(o.Amount, o.Asset), where, made.Link)
				}
				return told, err
			},
		}.place(s)
	})
}

func money(amount uint64, asset string) string {
	return fmt.Sprint(amount, " ", command.Printable(asset))
}

func RepriceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reprice --key FILE (--id KEY | LINK) [--for AMOUNT] [--expires TIME]",
		Short: "Change the price or the expiry of a desk's offer",
		Long: `Change the price or the expiry of a desk's offer. Once that is saved, no later take
gets the old price. A wallet cancels its offer, and makes another.

` + tradesAtDeskHelp + `

It ends as saved (exit status 0), refused (3: as when the offer has ended) or in doubt (4).
Repeating it is always safe.`,
		Example: "  noterelay reprice --key net/desks/0.key --id q1 --for 86480",
	}
	cmd.Flags().String("for", "", "the `amount` that all of the offer would now cost, sold parts included")
	life := cmd.Flags().Duration("expires", 0, "how long it lasts from now, such as 90s or 8h, up to 168h")
	cmd.MarkFlagsOneRequired("for", "expires")
	return asOfferChange(cmd, func(_ *session.Session, offer string) (func(deskd.Trader) report, error) {
		want, err := optionalAmount(cmd, "for")
		if cmd.Flags().Changed("expires") && *life == 0 { // which would keep the expiry
			err = command.FlagError("expires", errors.New("it is 0: to end the offer, use 'cancel'"))
		}
		q := client.Quote{Offer: offer, Want: want, Life: *life}
		return func(at deskd.Trader) report {
			_, err := at.Reprice(cmd.Context(), q)
			return report{Result: deskd.ResultOf(err), text: "repriced"}
		}, cmp.Or(err, command.BadInput(q.Check()))
	})
}

func CancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel --key FILE (--id KEY | LINK)",
		Short: "End an offer, and get back what is left of it",
		Long: `End one of the key's offers, and get back what is left of it. A take that a teller has
filled already stands. A desk is told all that has come back of the offer, and a wallet
what this run has released.

` + tradesAtDeskHelp + ` It then consumes the waiting notes, which
the next 'receive' prints.

It ends as saved (exit status 0: nothing more can be taken), refused (3: there is no such
offer, and none will be made under that --id) or in doubt (4). Repeating it is always safe.`,
		Example: "  noterelay cancel --key net/desks/0.key --id q1",
	}
	return asOfferChange(cmd, func(_ *session.Session, offer string) (func(deskd.Trader) report, error) {
		return func(at deskd.Trader) report {
			done, _ := at.Cancel(cmd.Context(), offer) // the result has the error
			released := "nothing was left to release"
			if done.Released > 0 {
				released = money(done.Released, done.Asset) + " released"
			}
			return report{done.Result, deskd.Dealt{Released: &done.Released, Asset: done.Asset}, "cancelled\t" + released}
		}, nil
	})
}

func OffersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "offers --key FILE [--of ADDRESS]",
		Short: "List a maker's offers that the key may take, or the key's own",
		Long: `List a maker's offers that the key may take, with their prices and links. It asks a teller,
so the maker may be offline. Each amount is the most that one take can get.

Without --of it lists the key's own open offers. A desk's amounts are then what it has
not seen sold, at all the tellers together.

A price is in the assets' smallest units, and is rounded. JSON has it exactly, as give and want.`,
		Example: `  noterelay offers --key wallet.key --of "$(noterelay address --key net/desks/0.key)"`,
	}
	cmd.Flags().String("of", "", "the maker's `address` (default the key's own)")
	readTreasury := addTreasuryFlag(cmd)
	return session.AsWalletOrDesk(cmd, "a wallet or a desk", func(s *session.Session) error {
		maker, makerErr := optionalAddress(cmd, "of")
		treasury, treasuryErr := readTreasury()
		if err := errors.Join(makerErr, treasuryErr); err != nil {
			return err
		}
		return withTrader(s, false, func(at deskd.Trader) error {
			links, err := at.Offers(cmd.Context(), treasury, cmp.Or(maker, s.Key.Wallet()))
			if err == nil && len(links) == 0 && !command.WantsJSON(cmd) {
				command.Progress(cmd, "No offers are open.")
			}
			for _, link := range links {
				listing := deskd.ListingOf(link)
				err = errors.Join(err, command.Emit(cmd, listing, describeOffer(listing)))
			}
			return err
		})
	})
}

func describeOffer(l *deskd.Listing) string {
	price := new(big.Float).Quo(new(big.Float).SetUint64(l.Want), new(big.Float).SetUint64(l.Give))
	size := map[bool]string{false: "up to", true: "only all"}[l.Whole]
	terms := []string{
		fmt.Sprintf("%s for %s at %s", command.Printable(l.Asset), command.Printable(l.For), price.Text('g', 8)),
		size + " " + money(l.Amount, l.Asset), "until " + l.Expires.Format(time.RFC3339),
	}
	if l.Taker != (client.Address{}) {
		terms = append(terms, fmt.Sprint("only to ", l.Taker))
	}
	return strings.Join(terms, ", ") + "\t" + l.Link
}
