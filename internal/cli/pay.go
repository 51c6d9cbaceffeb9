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
	return asPayer(cmd, client.NewPayID, func(s *session, o order) (client.Result, error) {
		desk, err := s.findDesk()
		if err != nil {
			return client.Result{}, notAttempted{err}
		}
		if desk != nil {
			return desk.Pay(s.cmd.Context(), o.id, o.Payment)
		}
		if !o.drawn {
			if err := s.checkNotSent(o.id); err != nil {
				return client.Result{}, notAttempted{err}
			}
		}
		return s.payAsWriter(o, *account)
	})
}

// checkNotSent looks for a direct note that an earlier release sent under id, of which the operators have no record yet.
func (s *session) checkNotSent(id string) error {
	outbox, err := s.openOutbox()
	if err != nil {
		return err
	}
	defer func() { _ = outbox.Close() }() // each change was synced as it was made
	switch sent, err := outbox.Get(id); {
	case err == nil && sent.Outcome != client.Refused:
		return fmt.Errorf("%w: %q was given to 'send'", client.ErrKeyReused, id)
	case err != nil && !errors.Is(err, client.ErrUnknownKey):
		return err
	}
	s.recordEarlierIDs(outbox)
	return nil
}

// refuse records the refusal of a drawn id, which is printed and so may be repeated.
func (s *session) refuse(o order, cause error) (client.Result, error) {
	options, err := s.writerOptions()
	if err != nil {
		return client.Result{}, notAttempted{err}
	}
	writer, err := s.OpenWriter(s.cmd.Context(), s.key, options)
	if err != nil {
		return client.Result{}, notAttempted{errors.Join(cause, err)}
	}
	defer func() { _ = writer.Close() }() // the refusal was synced
	return writer.Refuse(o.id, o.Payment, cause)
}

func (s *session) payAsWriter(o order, accountFile string) (client.Result, error) {
	switch err := s.spareRunningDesk(); {
	case errors.Is(err, errDeskRunsElsewhere):
		return client.Result{}, notAttempted{err}
	case err != nil && o.drawn:
		return s.refuse(o, err)
	}
	// In an outage a given id goes on, since only the writer knows its outcome.
	writer, err := s.openWriter(accountFile, func(options *client.WriterOptions) error {
		options.PrivateIDs = o.drawn // any other id may have been given to another --state
		return nil
	})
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
	if earlier, _ := writer.Lookup(o.id); earlier.Outcome == client.Refused {
		// The refusal stands, unless another folder has paid the id since.
		if _, err := writer.Prepare(s.cmd.Context()); err != nil {
			return client.Result{}, fmt.Errorf("%w: %w", client.ErrInDoubt, err)
		}
	}
	return writer.Pay(s.cmd.Context(), o.id, o.Payment)
}
