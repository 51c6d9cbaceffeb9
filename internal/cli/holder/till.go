package holder

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/qrcode"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/till"
	"noterelay.example/noterelay/internal/node/web"
)

// asTill makes cmd run with the running desk's till, or else with that of a writer of its own, which fences nobody until it pays.
// A command with an --id may be a repeat.
func asTill(cmd *cobra.Command, run func(s *session.Session, till deskd.Till, reference string) error) *cobra.Command {
	reference := cmd.Flags().String("reference", "", "the shop's `name` for the sale, such as an order's number (required)")
	command.Require(cmd, "reference")
	return session.AsKeyHolder(cmd, "the shop's desk", func(s *session.Session) error {
		if err := till.CheckReference(*reference); err != nil {
			return command.FlagError("reference", err)
		}
		desk, err := s.FindDesk()
		if err != nil {
			return err
		} else if desk != nil {
			return run(s, desk, *reference)
		}
		writer, err := s.OpenToTrade("")
		if err != nil && cmd.Flags().Changed("id") {
			return command.BeforeRepeat(err)
		} else if err != nil {
			return err
		}
		defer func() { _ = writer.Close() }() // what matters was synced before Refund returned
		return run(s, deskd.LocalTill{Writer: writer, Network: s.Network(), Pages: new(web.WalletPages)}, *reference)
	})
}

func RequestCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "request --key FILE --amount N --asset NAME --reference NAME",
		Short: "Ask for a payment, by a link and a QR code",
		Long: `Sign a desk's request to be paid, and print its link. A terminal gets the QR code too.
The customer opens it in the wallet page, or gives it to 'pay --request'.

The desk credits each reference once, and sends any further payment of it back.
'sale' says whether it is paid, and 'refund' pays it back.`,
		Example: "  noterelay request --key net/desks/1.key --amount 1250 --asset USD --reference order-17 --qr order-17.png",
	}
	var ask deskd.Ask
	cmd.Flags().StringVar(&ask.Amount, "amount", "", "a whole `number` of the asset's smallest unit (required)")
	cmd.Flags().StringVar(&ask.Asset, "asset", "", "the asset's `name`, such as USD (required)")
	cmd.Flags().StringVar(&ask.Page, "page", "",
		"the `URL` of the wallet page that the link opens (default the first that is up)")
	life := cmd.Flags().Duration("expires", deskd.DefaultRequestLife, "how long it can be paid, up to 2160h")
	picture := cmd.Flags().String("qr", "", "write the QR code to this new PNG `file`")
	command.Require(cmd, "amount", "asset")
	return asTill(cmd, func(_ *session.Session, shop deskd.Till, reference string) error {
		if *life < time.Second || *life > till.MaxLife {
			return command.FlagError("expires", fmt.Errorf("%v is not from 1s to %v", *life, till.MaxLife))
		}
		ask.Reference, ask.Seconds = reference, new(uint32(*life/time.Second))
		asked, err := shop.Request(cmd.Context(), ask)
		if err != nil {
			return err
		}
		if *picture != "" {
			if err := files.Create(*picture, asked.QR, 0o644); err != nil {
				return command.FlagError("qr", err)
			}
		}
		if code, err := qrcode.New(asked.Link); err == nil && command.IsTerminal(cmd.OutOrStdout()) && !command.WantsJSON(cmd) {
			command.Progress(cmd, "%s", code.Terminal())
		}
		asked.QR = nil
		return command.Emit(cmd, asked, asked.Link)
	})
}

const receiveFirst = "A desk that is not running sees a payment only after 'noterelay receive'"

func SaleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sale --key FILE --reference NAME",
		Short: "Ask whether a request is paid",
		Long: `Say whether the desk has credited the payment of a request, who paid, and how much
has been refunded. It exits with 0 if it is paid, 1 if it is not, and 3 if it cannot tell,
as in an outage or with a key that has been replaced.
` + receiveFirst + ".",
		Example: "  noterelay sale --key net/desks/1.key --reference order-17",
	}
	ask := asTill(cmd, func(_ *session.Session, shop deskd.Till, reference string) error {
		sale, err := shop.Sale(cmd.Context(), reference)
		switch {
		case err != nil:
			return err
		case sale.AskAlso != nil:
			return errors.Join(command.Emit(cmd, sale, "unpaid at this desk"),
				fmt.Errorf("%w\nIf the request was made by a desk that has left its balance to this one, ask with that desk's key: %v\n%s", client.ErrNotPaid, sale.AskAlso, receiveFirst))
		case !sale.Paid:
			return errors.Join(command.Emit(cmd, sale, "unpaid"), fmt.Errorf("%w\n%s", client.ErrNotPaid, receiveFirst))
		}
		refunded := fmt.Sprint(sale.Refunded, " refunded")
		if sale.AtMost {
			refunded = "at most " + refunded
		}
		return command.Emit(cmd, sale, fmt.Sprintf("paid\t%d %s\tby %v\t%s", sale.Amount, sale.Asset, sale.From, refunded))
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := ask(cmd, args)
		if errors.Is(err, client.ErrNotPaid) {
			return err
		}
		return command.Unanswered(err)
	}
	return cmd
}

func RefundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refund --key FILE --reference NAME --id KEY",
		Short: "Pay a sale back, in whole or in part",
		Long: `Pay a sale back to the wallet that paid its request. A refund is refused if, with the
earlier ones, it would come to more than was paid.

` + outcomesHelp,
		Example: "  noterelay refund --key net/desks/1.key --reference order-17 --amount 250 --id return-17",
	}
	id := cmd.Flags().String("id", "", "an idempotency `key`: the same one means the same refund (required)")
	amount := cmd.Flags().String("amount", "", "a whole `number` of the asset's smallest unit (default the whole price)")
	command.Require(cmd, "id")
	session.AddTakeOverFlag(cmd)
	return asTill(cmd, func(s *session.Session, shop deskd.Till, reference string) error {
		refund := deskd.Refund{ID: *id, Reference: reference}
		if cmd.Flags().Changed("amount") {
			refund.Amount = amount
		}
		if _, local := shop.(deskd.LocalTill); local {
			if err := spareBeforeIDs(s); err != nil {
				return err
			}
		}
		result, err := shop.Refund(cmd.Context(), refund)
		if errors.Is(err, client.ErrNotPaid) {
			return command.FlagError("reference", fmt.Errorf("%w\n%s", client.ErrNotPaid, receiveFirst))
		} else if hasNoOutcome(err) {
			return err
		}
		return reportOutcome(cmd, &order{id: client.RefundID(*id)}, result, err)
	})
}

// spareBeforeIDs is SpareRunningDesk for a command that pays under given ids. An outage leaves those in doubt.
func spareBeforeIDs(s *session.Session) error {
	err := s.SpareRunningDesk()
	if err == nil || errors.Is(err, session.ErrDeskRunsElsewhere) {
		return err
	}
	return idUnchecked(err)
}

// payRequest is 'pay --request'.
func payRequest(s *session.Session, link string) error {
	request, err := client.ParseRequest(s.Network(), link)
	if err != nil {
		return command.FlagError("request", err)
	}
	writer, err := s.OpenToTrade("")
	if err != nil {
		return command.BeforeRepeat(err)
	}
	defer func() { _ = writer.Close() }() // only the teller's verdict matters
	command.Progress(s.Cmd, "Paying %d %s to %v for %q", request.Amount, request.Asset, request.Shop, request.Reference)
	id, result, err := writer.PayRequest(s.Cmd.Context(), request)
	if hasNoOutcome(err) {
		return err
	}
	if result.Advice != nil {
		_, _ = writer.Tidy(s.Cmd.Context()) // only so that few advices wait
	}
	emitOutcome(s.Cmd, id, result)
	if result.Outcome == client.InDoubt {
		return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w\nIt may take effect. To settle it, repeat the command", err))
	}
	return command.ExitWith(command.StatusRefused, err)
}
