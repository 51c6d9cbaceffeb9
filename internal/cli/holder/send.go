package holder

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/format/keyed"
)

const outcomesHelp = `It ends as saved (exit status 0), refused (3: it will never take effect) or in
doubt (4: repeat it with the same --id). One --id never pays twice, on any
machine, whether it is given to 'send' or 'pay'. Only the operators know if an --id
was used before, so while they cannot be asked it is in doubt, and not refused.`

func SendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "send --key FILE --to ADDRESS --amount N --asset NAME",
		Short: "Send a direct note, which debits no balance",
		Long: `Send a direct note: value or an order from outside. It debits no balance, and
the recipient sees who signed it. With --via, a repeated --id really sends the
same bytes again. A desk's key sends no amount with an --id: use 'pay'.

` + outcomesHelp,
		Example: `  noterelay send --key wallet.key --to "$(noterelay address --key net/desks/0.key)" \
      --amount 125 --asset USD --memo "order 17" --id order-17`,
	}
	return asPayer(cmd, send)
}

func send(s *session.Session, o *order) (result client.Result, err error) {
	outbox, err := s.AwaitOutbox()
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	defer func() { _ = outbox.Close() }() // what matters was synced before Send returned
	if err := checkSend(s, outbox, o); err != nil {
		return client.Result{}, notAttempted{err}
	}
	if o.drawn {
		var sent client.Sent
		sent, err = outbox.SendNew(s.Cmd.Context(), o.Payment)
		o.id, result = sent.ID, sent.Result
	} else {
		result, err = outbox.Send(s.Cmd.Context(), o.id, o.Payment)
	}
	if err == nil {
		recordEarlierIDs(s, outbox)
	}
	return result, err
}

// recordEarlierIDs takes at most one timeout, and the next command goes on from there.
func recordEarlierIDs(s *session.Session, outbox *client.Outbox) {
	ctx, cancel := context.WithTimeout(s.Cmd.Context(), s.Flags.Timeout)
	defer cancel()
	if err := outbox.RecordEarlierIDs(ctx); err != nil {
		command.Progress(s.Cmd, "Keep this --state: the operators have not yet recorded all its earlier ids (%s)", command.Printable(err.Error()))
	}
}

// notAttempted is an error that came before the write, which therefore has no outcome.
type notAttempted struct{ error }

func (e notAttempted) Unwrap() error { return e.error }

// An order is what 'send', 'pay', 'offer' or 'take' was asked to do.
type order struct {
	client.Payment
	id    string
	drawn bool   // no --id was given, so the write draws one that nobody else has
	file  string // that keeps a drawn id until some run has its outcome

	exactly string // the arguments that its repeat needs, and that the Payment leaves out

	emit func(client.Result) // prints the outcome, if it is not a payment's
}

// asPayer gives cmd the flags of a payment, and reports the outcome of write.
func asPayer(cmd *cobra.Command, write func(*session.Session, *order) (client.Result, error)) *cobra.Command {
	var to, amount, asset, memo string
	cmd.Flags().StringVar(&to, "to", "", "the recipient's `address` (required)")
	cmd.Flags().StringVar(&amount, "amount", "", "a whole `number` of the asset's smallest unit (required)")
	cmd.Flags().StringVar(&asset, "asset", "", "the asset's `name`, such as USD (required)")
	cmd.Flags().StringVar(&memo, "memo", "", "`text` that only the recipient can read")
	cmd.Flags().String("id", "", "an idempotency `key`: the same one means the same note (default a new one, so each run pays)")
	command.Require(cmd, "to", "amount", "asset")
	return session.AsWalletOrDesk(cmd, "the sender", func(s *session.Session) error {
		if source := givenPaySource(cmd); source != nil {
			return source.pay(s, cmd.Flag(source.flag).Value.String())
		}
		payment, err := parsePayment(to, amount, asset, memo)
		if err != nil {
			return err
		}
		return (&order{Payment: payment}).place(s, write)
	})
}

// place gives the order the command's --id, and reports the outcome of write.
func (o *order) place(s *session.Session, write func(*session.Session, *order) (client.Result, error)) error {
	cmd := s.Cmd
	o.id, o.drawn = cmd.Flag("id").Value.String(), !cmd.Flags().Changed("id")
	if !o.drawn && o.id == "" {
		return command.FlagError("id", errors.New("it is empty, as from a variable that is not set: give one, or leave the flag out"))
	}
	if keyed.IsVoid(o.id) {
		return reportOutcome(cmd, o, client.Result{Outcome: client.Refused}, errors.New("refused: so was the run that printed this id"))
	}
	result, err := write(s, o)
	if !o.drawn && errors.As(err, &notAttempted{}) && command.HidesOutcome(err) { // an earlier run may have used the id
		return reportOutcome(cmd, o, client.Result{Outcome: client.InDoubt}, fmt.Errorf("%w: %w", client.ErrInDoubt, err))
	}
	if hasNoOutcome(err) {
		return err
	}
	return reportOutcome(cmd, o, result, err)
}

// hasNoOutcome reports whether err ended a command before its write.
func hasNoOutcome(err error) bool {
	return errors.As(err, &notAttempted{}) || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrKeyReused)
}

func parsePayment(to, amount, asset, memo string) (p client.Payment, err error) {
	p.Asset, p.Memo = asset, []byte(memo)
	p.To, err = client.ParseAddress(to)
	if err != nil {
		return p, command.FlagError("to", err)
	}
	p.Amount, err = strconv.ParseUint(amount, 10, 64)
	if err != nil {
		return p, command.FlagError("amount", fmt.Errorf("%.40q is not a whole number from 0 to %d: count in the asset's smallest unit", amount, uint64(math.MaxUint64)))
	}
	return p, command.BadInput(p.Check())
}

func reportOutcome(cmd *cobra.Command, o *order, result client.Result, cause error) error {
	if o.drawn && result.Outcome == client.Refused {
		o.id = keyed.DrawVoidID() // another folder would pay the drawn one, so nobody gets that
	}
	if o.emit != nil {
		o.emit(result)
	} else {
		emitOutcome(cmd, o.id, result)
	}
	switch result.Outcome {
	case client.Saved:
		if result.BeforeRecovery {
			command.Progress(cmd, "Its teller paid it before the operators' last recovery, which may have lost the money on its way. Ask the payee.")
		}
		return nil
	case client.Refused:
		return command.ExitWith(command.StatusRefused, fmt.Errorf("%w\nIt will never take effect. A new try needs a new --id", cause))
	default:
		return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w\nIt may take effect. To settle it, repeat the command with --id %q", cause, o.id))
	}
}

func emitOutcome(cmd *cobra.Command, id string, result client.Result) {
	report := struct {
		Outcome client.Outcome `json:"outcome"`
		NoteID  string         `json:"note_id"` // empty if it was refused before a note was made
		ID      string         `json:"id"`
		Ref     client.Ref     `json:"ref,omitzero"`

		Treasury       client.Hash `json:"treasury,omitzero"`
		BeforeRecovery bool        `json:"before_recovery,omitempty"`
	}{Outcome: result.Outcome, ID: id, Treasury: result.Treasury, BeforeRecovery: result.BeforeRecovery}
	if result.NoteID != (client.NoteID{}) {
		report.NoteID, report.Ref = result.NoteID.String(), result.Ref
	}
	emitOrMention(cmd, report, fmt.Sprintf("%v\t%s", result.Outcome, report.NoteID))
}

// emitOrMention prints an outcome. The exit status tells that even if this line is lost.
func emitOrMention(cmd *cobra.Command, value any, text string) {
	if err := command.Emit(cmd, value, text); err != nil {
		command.Progress(cmd, "Could not print the outcome: %v", err)
	}
}
