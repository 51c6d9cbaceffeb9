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

A wallet's payment may go through desks that owe it money. It is then consumed once they have taken it.
A payment that was consumed and has come back is marked as returned, after 'receive' has credited it.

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
		fate, err := s.fateOf(sent)
		if err != nil {
			return err
		}
		switch {
		case fate == client.Consumed:
			sent.Outcome = client.Saved
		case sent.Outcome == client.InDoubt:
			progress(cmd, "It is in doubt. Repeating its command with this --id settles it.")
		case sent.Outcome == client.Refused:
			progress(cmd, "It was refused here. If this --id was also used with another --state, ask there: the note may be waiting.")
		}
		text := fmt.Sprintf("%s\t%v", fate, sent.NoteID)
		answer := map[string]any{"fate": fate, "id": *id, "outcome": sent.Outcome, "note_id": sent.NoteID, "to": sent.To}
		if sent.returned {
			text, answer["returned"] = text+"\treturned", true
		}
		return emit(cmd, answer, text)
	})
}

// A foundNote is a note that was sent, and what the statement adds if it was a payment.
type foundNote struct {
	client.Sent
	parts    []client.Part
	returned bool // in whole or in part
}

// fateOf asks each desk that a payment goes through, or else its recipient's mailbox.
func (s *session) fateOf(note foundNote) (client.Fate, error) {
	if len(note.parts) == 0 {
		return s.Fate(s.cmd.Context(), note.Sent)
	}
	for _, part := range note.parts {
		sent := note.Sent
		sent.To, sent.NoteID = part.Via, part.NoteID
		if fate, err := s.Fate(s.cmd.Context(), sent); err != nil || fate != client.Consumed {
			return fate, err
		}
	}
	return client.Consumed, nil
}

// find looks for a saved note on this machine, and then asks the operators.
func (s *session) find(outbox *client.Outbox, id string) (found foundNote, err error) {
	if sent, _ := outbox.Get(id); sent.Outcome == client.Saved {
		return foundNote{Sent: sent}, nil
	}
	notes := map[client.NoteID]bool{}
	for event, err := range s.history(0) {
		if err != nil {
			return found, err
		}
		for _, received := range event.Received {
			found.returned = found.returned || notes[received.Returns]
		}
		for _, paid := range event.Paid {
			if paid.ID != id {
				continue
			}
			if len(notes) == 0 { // a batch has more
				found.Sent = client.Sent{ID: id, To: paid.To, Result: client.Result{Outcome: client.Saved, NoteID: paid.NoteID}}
			}
			if len(paid.Parts) == 0 {
				paid.Parts = []client.Part{{Via: paid.To, NoteID: paid.NoteID}}
			}
			found.parts = append(found.parts, paid.Parts...)
			for _, part := range paid.Parts {
				notes[part.NoteID] = true
			}
		}
	}
	if len(notes) > 0 {
		return found, nil
	}
	found.Sent, err = outbox.Find(s.cmd.Context(), id)
	if errors.Is(err, client.ErrUnknownKey) {
		err = fmt.Errorf("%w\nIf 'pay' left it in doubt, repeat that command to settle it", err)
	}
	return found, err
}
