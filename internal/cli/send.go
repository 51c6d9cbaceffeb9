package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

const outcomesHelp = `It ends as saved (exit status 0), refused (3: it will never take effect) or in
doubt (4: repeat it with the same --id and --state, which never pays twice).`

func sendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "send --key FILE --to ADDRESS --amount N --asset NAME",
		Short: "Send a direct note, which debits no balance",
		Long: `Send a direct note: value or an order from outside. It debits no balance, and
the recipient sees who signed it. With --via, a repeated --id really sends the
same bytes again.

` + outcomesHelp,
		Example: `  noterelay send --key wallet.key --to "$(noterelay address --key net/desks/0.key)" \
      --amount 125 --asset USD --memo "order 17" --id order-17`,
	}
	return asPayer(cmd, func(s *session, id string, payment client.Payment) (client.Result, error) {
		outbox, err := s.openOutbox()
		if err != nil {
			return client.Result{}, notAttempted{err}
		}
		defer func() { _ = outbox.Close() }() // what matters was synced before Send returned
		return outbox.Send(s.cmd.Context(), id, payment)
	})
}

// openOutbox waits its turn for as long as it takes, since each send holds the outbox for a bounded time.
func (s *session) openOutbox() (*client.Outbox, error) {
	state, err := s.flags.stateDir()
	if err != nil {
		return nil, err
	}
	for {
		outbox, err := s.OpenOutbox(s.cmd.Context(), s.key, state)
		if !errors.Is(err, client.ErrLocked) || s.cmd.Context().Err() != nil {
			return outbox, err
		}
		progress(s.cmd, "Waiting for other commands that use this key's outbox")
	}
}

func payCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pay --key FILE --to ADDRESS --amount N --asset NAME",
		Short: "Pay from the key's balance",
		Long: `Pay from the key's balance: one committed transition debits it and outputs the
note. If 'desk run' runs for the key, it makes the payment. Otherwise this command
becomes the partition's writer, and stops any earlier one.

` + outcomesHelp,
		Example: `  noterelay pay --key net/desks/0.key --to "$(noterelay address --key wallet.key)" \
      --amount 25 --asset USD --id refund-17`,
	}
	account := addBindingFlag(cmd)
	return asPayer(cmd, func(s *session, id string, payment client.Payment) (client.Result, error) {
		if desk, err := s.findDesk(); err != nil {
			return client.Result{}, notAttempted{err}
		} else if desk != nil {
			return desk.Pay(s.cmd.Context(), id, payment)
		}
		writer, err := s.openWriter(*account)
		if err != nil {
			return client.Result{}, notAttempted{err}
		}
		defer func() { _ = writer.Close() }() // what matters was synced before Pay returned
		return writer.Pay(s.cmd.Context(), id, payment)
	})
}

// notAttempted is an error that came before the write, which therefore has no outcome.
type notAttempted struct{ error }

func (e notAttempted) Unwrap() error { return e.error }

// asPayer gives cmd the flags of a payment, and reports the outcome of write.
func asPayer(cmd *cobra.Command, write func(s *session, id string, payment client.Payment) (client.Result, error)) *cobra.Command {
	var to, amount, asset, memo, id string
	cmd.Flags().StringVar(&to, "to", "", "the recipient's `address` (required)")
	cmd.Flags().StringVar(&amount, "amount", "", "a whole `number` of the asset's smallest unit (required)")
	cmd.Flags().StringVar(&asset, "asset", "", "the asset's `name`, such as USD (required)")
	cmd.Flags().StringVar(&memo, "memo", "", "`text` that only the recipient can read")
	cmd.Flags().StringVar(&id, "id", "", "an idempotency `key`: the same one means the same note (default a random one)")
	require(cmd, "to", "amount", "asset")
	return asKeyHolder(cmd, "the sender", func(s *session) error {
		payment, err := parsePayment(to, amount, asset, memo)
		if err != nil {
			return err
		}
		id := cmp.Or(id, rand.Text()) // so that even this write can be repeated
		result, err := write(s, id, payment)
		if errors.As(err, &notAttempted{}) || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrKeyReused) {
			return err
		}
		return reportOutcome(cmd, id, result, err)
	})
}

func parsePayment(to, amount, asset, memo string) (p client.Payment, err error) {
	p.Asset, p.Memo = asset, []byte(memo)
	p.To, err = client.ParseAddress(to)
	if err != nil {
		return p, flagError("to", err)
	}
	p.Amount, err = strconv.ParseUint(amount, 10, 64)
	if err != nil {
		return p, flagError("amount", fmt.Errorf("%.40q is not a whole number from 0 to %d: count in the asset's smallest unit", amount, uint64(math.MaxUint64)))
	}
	return p, badInput(p.Check())
}

func reportOutcome(cmd *cobra.Command, id string, result client.Result, cause error) error {
	report := struct {
		Outcome client.Outcome `json:"outcome"`
		NoteID  string         `json:"note_id"` // empty if it was refused before a note was made
		ID      string         `json:"id"`
	}{Outcome: result.Outcome, ID: id}
	if result.NoteID != (client.NoteID{}) {
		report.NoteID = result.NoteID.String()
	}
	// The exit status tells the outcome even if this line is lost.
	if err := emit(cmd, report, fmt.Sprintf("%v\t%s", result.Outcome, report.NoteID)); err != nil {
		progress(cmd, "Could not print the outcome: %v", err)
	}
	switch result.Outcome {
	case client.Saved:
		return nil
	case client.Refused:
		return exitWith(statusRefused, fmt.Errorf("%w\nIt will never take effect. A new try needs a new --id", cause))
	default:
		return exitWith(statusInDoubt, fmt.Errorf("%w\nIt may take effect. To settle it, repeat the command with --id %q", cause, id))
	}
}
