package holder

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
)

// A banker is the running service, or else a writer of the command's own.
type banker interface {
	Deposit(ctx context.Context, id string, p client.Payment) (client.Result, error)
	SettlePayout(ctx context.Context, payout client.NoteID) (client.Result, error)
	ReturnPayout(ctx context.Context, payout client.NoteID, reason string) (client.Result, error)
}

const bankerHelp = `

If 'bank run' runs for the key on this machine, it does the work. Otherwise this command
becomes the bank's writer, but stops one that runs elsewhere only with --take-over.
It ends as saved (exit status 0), refused (3) or in doubt (4). Repeating it is always safe.`

// asBanker makes one write, and reports its outcome.
func asBanker(s *session.Session, id string, write func(banker) (client.Result, error)) error {
	result, err := writeAsBank(s, write)
	switch {
	case errors.As(err, &notAttempted{}) && command.HidesOutcome(err): // an earlier run may have made it
		result = client.Result{Outcome: client.InDoubt}
	case errors.Is(err, client.ErrUnknownKey):
		return command.FlagError("payout", fmt.Errorf("%w\n'statement' lists those that it has", err))
	case hasNoOutcome(err):
		return err
	}
	emitOutcome(s.Cmd, id, result)
	switch result.Outcome {
	case client.Saved:
		return nil
	case client.InDoubt:
		err = fmt.Errorf("%w\nIt may take effect. To settle it, repeat the command", err)
		return command.ExitWith(command.StatusInDoubt, err)
	}
	return command.ExitWith(command.StatusRefused, err)
}

func writeAsBank(s *session.Session, write func(banker) (client.Result, error)) (client.Result, error) {
	service, err := s.FindDesk()
	if service != nil && err == nil {
		return write(service)
	} else if err == nil {
		err = s.SpareRunningDesk()
	}
	if err == nil {
		err = s.CheckIsBank()
	}
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	writer, err := s.OpenToTrade("", session.AsBank)
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	defer func() { _ = writer.Close() }() // what matters was synced before the write returned
	return write(writer)
}

func DepositCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deposit --key FILE --to ADDRESS --amount N --asset NAME --id KEY",
		Short: "Bring money into the treasury, at a desk or in a wallet's account",
		Long: `Bring money into the treasury, at a desk or in a wallet's account. The same --id deposits once.

Saved means that it is on its way. A teller declines it if the wallet has never been used, or if
it is over what 'teller allow' lets this bank deposit. 'fate' then says returned, and why.` + bankerHelp,
		Example: `  noterelay bank deposit --key net/bank.key --to "$(noterelay address --key net/desks/0.key)" \
      --amount 5000 --asset USD --id credit-7`,
	}
	to := cmd.Flags().String("to", "", "the desk's or the wallet's `address` (required)")
	amount := cmd.Flags().String("amount", "", "a whole `number` of the asset's smallest unit (required)")
	asset := cmd.Flags().String("asset", "", "the asset's `name`, such as USD (required)")
	memo := cmd.Flags().String("memo", "", "`text` that only the recipient can read")
	id := cmd.Flags().String("id", "", "the bank's own `name` for the deposit (required)")
	treasury := cmd.Flags().String("treasury", "",
		"the `id` of the wallet's treasury (default the network file's first of which this key is a bank)")
	command.Require(cmd, "to", "amount", "asset", "id")
	session.AddTakeOverFlag(cmd)
	return session.AsKeyHolder(cmd, "the bank", func(s *session.Session) error {
		p, err := parsePayment(*to, *amount, *asset, *memo)
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("treasury") {
			var named client.Hash
			if err := named.UnmarshalText([]byte(*treasury)); err != nil {
				return command.FlagError("treasury", err)
			}
			p.From = client.AccountIn(named)
		}
		return asBanker(s, *id, func(b banker) (client.Result, error) { return b.Deposit(cmd.Context(), *id, p) })
	})
}

func SettleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "settle --key FILE --payout NOTE_ID",
		Short: "Tell a payout's payer that the bank has paid it outside",
		Long: `Tell a payout's payer that the bank has paid it outside. Its 'fate' is then settled.
This is refused for a payout that was returned.` + bankerHelp,
		Example: `  noterelay bank settle --key net/bank.key --payout "$NOTE_ID"`,
	}
	return aboutPayout(cmd, func(b banker, payout client.NoteID) (client.Result, error) {
		return b.SettlePayout(cmd.Context(), payout)
	})
}

func ReturnCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "return --key FILE --payout NOTE_ID --reason TEXT",
		Short: "Give a payout back to its payer",
		Long: `Give a payout back to its payer, whole and once, even if it was settled.
The first --reason stands.` + bankerHelp,
		Example: `  noterelay bank return --key net/bank.key --payout "$NOTE_ID" --reason "account closed"`,
	}
	reason := cmd.Flags().String("reason", "", "`text` for the payer, which its teller can read too (required)")
	command.Require(cmd, "reason")
	return aboutPayout(cmd, func(b banker, payout client.NoteID) (client.Result, error) {
		return b.ReturnPayout(cmd.Context(), payout, *reason)
	})
}

func aboutPayout(cmd *cobra.Command, write func(banker, client.NoteID) (client.Result, error)) *cobra.Command {
	text := cmd.Flags().String("payout", "", "the `id` of the payout's note, as the bank's events give it (required)")
	command.Require(cmd, "payout")
	session.AddTakeOverFlag(cmd)
	return session.AsKeyHolder(cmd, "the bank", func(s *session.Session) error {
		var payout client.NoteID
		if err := payout.UnmarshalText([]byte(*text)); err != nil {
			return command.FlagError("payout", err)
		}
		return asBanker(s, payout.String(), func(b banker) (client.Result, error) { return write(b, payout) })
	})
}
