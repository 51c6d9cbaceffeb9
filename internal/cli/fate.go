package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

func fateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fate --key FILE --id KEY",
		Short: "Ask what became of a note: unknown, waiting or consumed",
		Long: `Ask what became of the note that 'send' or 'pay' made under an idempotency key,
on this machine or another.

  consumed  the recipient has committed a transition that took it
  waiting   it is saved, and will stay until the recipient takes it
  unknown   it is not consumed, and not known to be saved: it was refused, or is in doubt

If a payment is saved, but only another state folder knows its mailbox, this says so and exits with 1.`,
		Example: "  noterelay fate --key wallet.key --id order-17",
	}
	id := cmd.Flags().String("id", "", "the idempotency `key` that it was sent or paid under (required)")
	require(cmd, "id")
	return withOutbox(cmd, func(s *session, outbox *client.Outbox) error {
		if *id == "" {
			return flagError("id", errors.New("it is empty"))
		}
		sent, err := s.find(outbox, *id)
		if err != nil {
			return err
		}
		fate, err := s.Fate(cmd.Context(), sent)
		if err != nil {
			return err
		}
		if fate == client.Consumed {
			sent.Outcome = client.Saved
		} else if sent.Outcome == client.InDoubt {
			progress(cmd, "It is in doubt. Repeating its command with this --id settles it.")
		}
		return emit(cmd, map[string]any{"fate": fate, "id": *id, "outcome": sent.Outcome, "note_id": sent.NoteID, "to": sent.To},
			fmt.Sprintf("%s\t%v", fate, sent.NoteID))
	})
}

// find looks for a saved note on this machine, and then asks the operators.
func (s *session) find(outbox *client.Outbox, id string) (client.Sent, error) {
	if sent, _ := outbox.Get(id); sent.Outcome == client.Saved {
		return sent, nil
	}
	for event, err := range s.history(0) {
		if err != nil {
			return client.Sent{}, err
		}
		for _, paid := range event.Paid {
			if paid.ID == id {
				return client.Sent{ID: id, To: paid.To, Result: client.Result{Outcome: client.Saved, NoteID: paid.NoteID}}, nil
			}
		}
	}
	sent, err := outbox.Find(s.cmd.Context(), id)
	if errors.Is(err, client.ErrUnknownKey) {
		err = fmt.Errorf("%w\nIf 'pay' left it in doubt, repeat that command to settle it", err)
	}
	return sent, err
}
