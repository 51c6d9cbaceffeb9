package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

func payCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pay --key FILE --to ADDRESS --amount N --asset NAME",
		Short: "Pay from the key's balance",
		Long: `Pay from the key's balance: one committed transition debits it and outputs the
note. If 'desk run' runs for the key on this machine, it makes the payment. Otherwise
this command becomes the partition's writer, and stops any earlier one, but a desk
that runs elsewhere only with --take-over.

` + outcomesHelp,
		Example: `  noterelay pay --key net/desks/0.key --to "$(noterelay address --key wallet.key)" \
      --amount 25 --asset USD --id refund-17`,
	}
	account := addBindingFlag(cmd)
	addTakeOverFlag(cmd)
	return asPayer(cmd, func(s *session, o order) (client.Result, error) {
		desk, err := s.findDesk()
		if err != nil {
			return client.Result{}, notAttempted{err}
		}
		if desk != nil {
			return desk.Pay(s.cmd.Context(), o.id, o.Payment)
		}
		if !o.drawn {
			if result, pay, err := s.reserve(o); !pay {
				return result, err
			}
		}
		return s.payAsWriter(o, *account)
	})
}

// reserve keeps 'send' from using the order's id. If pay is false, the command ends with the result.
func (s *session) reserve(o order) (result client.Result, pay bool, err error) {
	known, err := s.writerKnows(o.id)
	if err != nil {
		return result, false, notAttempted{err}
	}
	outbox, err := s.openOutbox()
	if err != nil {
		return result, false, notAttempted{err}
	}
	defer func() { _ = outbox.Close() }() // each change was synced as it was made
	// The writer has the answer for an id that it knows.
	pay = known
	if !known {
		result, pay = outbox.Reserve(s.cmd.Context(), o.id, o.Payment)
	}
	if pay {
		s.recordEarlierIDs(outbox)
	}
	return result, pay, result.Err
}

func (s *session) payAsWriter(o order, accountFile string) (client.Result, error) {
	switch err := s.spareRunningDesk(); {
	case errors.Is(err, errDeskRunsElsewhere):
		return client.Result{}, notAttempted{err}
	case err != nil && o.drawn:
		return client.Result{Outcome: client.Refused}, fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	// In an outage a given id goes on, since only the writer knows its outcome.
	writer, err := s.openWriter(accountFile)
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	defer func() { _ = writer.Close() }() // what matters was synced before Pay returned
	if o.drawn {
		err := s.withRecords(func(records *client.Records) error { return mayBeARepeatOf(records.InDoubtAs(o.Payment)) })
		if err != nil {
			return client.Result{}, notAttempted{err}
		}
	}
	return writer.Pay(s.cmd.Context(), o.id, o.Payment)
}
