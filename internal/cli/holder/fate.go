package holder

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/cli/statement"
)

func FateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fate --key FILE --id KEY",
		Short: "Ask where a note is: waiting, arrived, unclaimed, consumed, settled or returned",
		Long: `Ask what became of the note that 'send', 'pay' or 'bank deposit' made under an idempotency key,
on this machine or another.

  waiting   it is saved, in the mailbox of its recipient or of a teller on the way
  arrived   a teller has put it in the recipient's account, or a desk's mailbox
  unclaimed it is in the account of a key that was never used. See 'recall'
  consumed  the recipient has committed a transition that took it. It may still send it back
  settled   a bank has paid this payout outside. It may still return it
  returned  it was not credited. 'receive' puts a payment back in the balance
  unknown   it was refused or lost, or is in doubt. Or it is saved, as the outcome then says,
            and only the state folder that paid it can tell whether it came back,
            or it was sent back to a desk that is leaving, has left, or owes too little.
            So is a payout of a desk that has left, since a bank would return it to the heir.
            So is a wallet's payment from before the operators last recovered from lost disks

A payment from or to a wallet passes a teller, and stays arrived unless it is returned.
A take is traded once both legs are paid. A desk's waits for that, or is returned if it is refused.
An offer is offered once a teller has it, and ended once its rest is known to be released.
Ask 'offers' what is left of one.
A batch has a line for each note, and a payment is partly_returned if only some of it came back.

If a payment is saved, but only another state folder knows its mailbox, this says so and exits with 1.`,
		Example: "  noterelay fate --key wallet.key --id order-17",
	}
	id := cmd.Flags().String("id", "", "the idempotency `key` that it was sent or paid under (required)")
	command.Require(cmd, "id")
	return session.WithOutbox(cmd, func(s *session.Session, outbox *client.Outbox) error {
		if *id == "" {
			return command.FlagError("id", errors.New("it is empty"))
		}
		if s.Key.IsRecoveredWallet() {
			if ordered, err := s.PaysFromAccount(cmd.Context(), s.Key, *id); err != nil {
				return err
			} else if !ordered {
				s = s.OfFirstKey()
			}
		}
		var found foundNote
		err := s.WithLatestRecords(func(records *client.Records) (err error) {
			found, err = trace(s, records, outbox, *id)
			return err
		})
		if err != nil {
			return err
		}
		return emitFate(cmd, found)
	})
}

// A printedLeg is one note of a payment, as fate prints it.
type printedLeg struct {
	Fate   client.Fate    `json:"fate"`
	NoteID client.NoteID  `json:"note_id"`
	Amount uint64         `json:"amount,string,omitempty"`
	Via    client.Address `json:"via,omitzero"` // the teller on the way
	Reason string         `json:"reason,omitempty"`
}

func printedLegOf(leg client.Leg) printedLeg {
	printed := printedLeg{Fate: leg.Fate, NoteID: leg.NoteID, Amount: leg.Amount, Reason: leg.Reason}
	if leg.Via != leg.To {
		printed.Via = leg.Via
	}
	return printed
}

func (l printedLeg) String() string {
	text := fmt.Sprintf("%s\t%v", l.Fate, l.NoteID)
	switch {
	case l.Reason != "":
		return text + fmt.Sprintf("\t%q", l.Reason)
	case l.Fate == client.Waiting && l.Via != (client.Address{}):
		return text + fmt.Sprintf("\tat %v", l.Via)
	case l.Fate == client.Arrived && l.Via != (client.Address{}): // a payment in several parts has no one desk
		return text + fmt.Sprintf("\t%v passed it on to the recipient", l.Via)
	case l.Fate == client.Unclaimed && l.Via != (client.Address{}):
		return text + "\tthe recipient has never used its key"
	}
	return text
}

func emitFate(cmd *cobra.Command, found foundNote) error {
	answer := struct {
		printedLeg
		ID       string         `json:"id"`
		Outcome  client.Outcome `json:"outcome"`
		To       client.Address `json:"to"`
		Returned bool           `json:"returned,omitempty"`
		Parts    []printedLeg   `json:"parts,omitempty"`

		BeforeRecovery bool `json:"before_recovery,omitempty"`
	}{ID: found.ID, Outcome: found.Outcome, To: found.To}
	answer.printedLeg = printedLeg{Fate: client.FateOf(found.legs), NoteID: found.NoteID}
	text := answer.String()
	for _, leg := range found.legs {
		printed := printedLegOf(leg)
		if len(found.legs) == 1 {
			answer.printedLeg, text = printed, printed.String()
		} else {
			answer.Parts = append(answer.Parts, printed)
			text += fmt.Sprintf("\n  %d %v", leg.Amount, printed)
		}
	}
	answer.Returned = answer.Fate == client.Returned || answer.Fate == client.PartlyReturned
	lost := found.Outcome == client.Saved && slices.ContainsFunc(found.legs, func(leg client.Leg) bool { return !leg.Saved && leg.Fate == client.Unknown })
	switch {
	case errors.Is(found.Err, client.ErrUnreconciled):
		command.Progress(cmd, "It is in doubt: the network may have lost its debit, and kept its note. Run 'noterelay reconcile', and ask again.")
	case slices.ContainsFunc(found.legs, func(leg client.Leg) bool { return leg.BeforeRecovery }):
		answer.Outcome, answer.BeforeRecovery = client.InDoubt, true
		command.Progress(cmd, "Its verdict is from before the operators' last recovery, which may have lost that, or the money on its way. Ask the payee.")
	case lost && found.legs[0].Direct():
		answer.Outcome = client.InDoubt
		command.Progress(cmd, "The network has lost it. Repeating its command with this --id sends it again.")
	case lost:
		answer.Outcome = client.InDoubt
		command.Progress(cmd, "The network has lost its note, and the chain still has its debit. See \"Too many old disks\" in docs/runbook.md.")
	case found.legs[0].Take && answer.Fate == client.Waiting:
		answer.Outcome = client.InDoubt
	case found.legs[0].Take && answer.Fate == client.Returned:
		answer.Outcome = client.Refused
	case answer.Fate == client.Returned && found.legs[0].Direct() && !found.legs[0].Saved: // a desk that has left holds it
	case answer.Fate != client.Unknown, answer.Reason != "":
		answer.Outcome = client.Saved
	case found.Outcome == client.Saved:
		command.Progress(cmd, "It is saved, and may have come back. Only the state folder that paid it can tell.")
	case found.Outcome == client.InDoubt:
		command.Progress(cmd, "It is in doubt. Repeating its command with this --id settles it.")
	case found.Outcome == client.Refused:
		command.Progress(cmd, "It was refused.")
	}
	return command.Emit(cmd, answer, text)
}

// A foundNote is a note that was sent or paid, and what this machine's events tell of it.
type foundNote struct {
	client.Sent
	legs     []client.Leg
	viaDesks bool // a wallet paid it under an earlier release
	// astray says that the events have a transition which the chain has lost, so that they prove nothing.
	astray bool
}

func trace(s *session.Session, records *client.Records, outbox *client.Outbox, id string) (foundNote, error) {
	found, err := find(s, records, outbox, id)
	if errors.Is(err, client.ErrUnknownKey) {
		refund, refundErr := find(s, records, outbox, client.RefundID(id))
		if !errors.Is(refundErr, client.ErrUnknownKey) && !errors.Is(refundErr, client.ErrInvalid) {
			found, err = refund, refundErr
		}
	}
	if err == nil && errors.Is(found.Err, client.ErrUnreconciled) {
		found.legs[0].Fate = client.Unknown
	} else if err == nil {
		err = records.Trace(s.Cmd.Context(), found.legs)
	}
	if err == nil && found.NoteID != (client.NoteID{}) && !found.astray {
		err = findCollectedReturns(s, records, found)
	}
	return found, err
}

// find looks for a saved note on this machine, and then asks the operators.
func find(s *session.Session, records *client.Records, outbox *client.Outbox, id string) (found foundNote, err error) {
	// A desk's API can pay under the id of a message, and then the payment is the one that matters.
	if sent, _ := outbox.Get(id); sent.Outcome == client.Saved {
		if paid, _ := payerKnows(s, id); !paid {
			named, err := outbox.Find(s.Cmd.Context(), id)
			if named.NoteID != sent.NoteID { // it was lost, and another folder has used the id since
				sent = named
			}
			return foundOf(sent), err
		}
	}
	astray, err := s.Lacks(s.Cmd.Context(), s.Key, records.Last())
	if astray {
		return findBeyondFolder(s, records, outbox, id)
	} else if err == nil {
		found, err = findPaid(records, id)
	}
	if len(found.legs) > 0 || err != nil {
		return found, err
	}
	return findAtOperators(s, records, outbox, id)
}

func findAtOperators(s *session.Session, records *client.Records, outbox *client.Outbox, id string) (foundNote, error) {
	sent, err := records.Find(s.Cmd.Context(), outbox, id)
	if errors.Is(err, client.ErrUnknownKey) {
		err = fmt.Errorf("%w\nIf 'pay' left it in doubt, repeat that command to settle it", err)
	}
	return foundOf(sent), err
}

// findBeyondFolder is find for a folder with a transition that the chain lacks. Only reconciling tells what is left of that.
func findBeyondFolder(s *session.Session, records *client.Records, outbox *client.Outbox, id string) (foundNote, error) {
	command.Progress(s.Cmd, "Only the operators are asked, since %v.", statement.ErrFolderAstray)
	found, err := findAtOperators(s, records, outbox, id)
	if known, _ := records.Knows(id); known && (errors.Is(err, client.ErrUnknownKey) || err == nil && found.Outcome == client.InDoubt) {
		found, err = foundOf(client.Sent{ID: id, Result: client.Result{Outcome: client.InDoubt, Err: client.ErrUnreconciled}}), nil
	}
	found.astray = true
	return found, err
}

// findPaid looks for a payment that the folder knows.
func findPaid(records *client.Records, id string) (found foundNote, err error) {
	event, err := records.EventOf(id)
	if event != nil {
		found.addLegs(deskd.EventOf(event), id)
	}
	if len(found.legs) > 0 || err != nil {
		return found, err
	}
	found.legs, err = records.TrimmedLegs(id)
	if len(found.legs) > 0 {
		first := found.legs[0]
		found.Sent = client.Sent{ID: id, To: first.To, Result: client.Result{Outcome: client.Saved, NoteID: first.NoteID}}
	}
	return found, err
}

func foundOf(sent client.Sent) foundNote {
	return foundNote{Sent: sent, legs: []client.Leg{sent.Leg()}}
}

// addLegs adds the notes that an event paid under id.
func (f *foundNote) addLegs(event *deskd.Event, id string) {
	var index uint16
	for _, paid := range event.Paid {
		f.viaDesks = f.viaDesks || paid.ID == id && len(paid.Parts) > 0
		if len(paid.Parts) == 0 {
			paid.Parts = []client.Part{{Via: cmp.Or(paid.Via, paid.To), Amount: paid.Amount, NoteID: paid.NoteID}}
		}
		if paid.ID == id && len(f.legs) == 0 { // a batch has more
			f.Sent = client.Sent{ID: id, To: paid.To, Result: client.Result{Outcome: client.Saved, NoteID: paid.NoteID}}
		}
		for _, part := range paid.Parts {
			if paid.ID == id {
				f.legs = append(f.legs, client.Leg{Part: part, To: paid.To, Asset: paid.Asset, Ref: paid.Ref, Number: event.Number, Index: index, Saved: true})
				f.legs[len(f.legs)-1].Deposit = paid.Kind == deskd.Deposit
			}
			index++
		}
	}
}

// findCollectedReturns takes the reasons for returns from this machine's events, and the returns that an earlier release's chain does not record.
func findCollectedReturns(s *session.Session, records *client.Records, found foundNote) error {
	heed := func(event *client.Event) {
		received := deskd.EventOf(event, s.Network().Trusted...).Received
		for i := range found.legs {
			found.markReturn(&found.legs[i], received)
		}
	}
	for _, leg := range found.legs {
		if event, err := records.Event(leg.BackIn); err != nil {
			return err
		} else if event != nil {
			heed(event)
		}
	}
	first := found.legs[0]
	if first.Ref != (client.Ref{}) && first.Number > 0 {
		return nil
	}
	last := max(first.Number, records.Trimmed())
	gap := records.Trimmed() // the last transition whose notes this machine does not know
	for event, err := range records.Events(first.Number) {
		if err != nil {
			return err
		}
		last = event.Number
		if event.Rebuilt {
			gap = last
		}
		heed(event)
		if event.Account != (client.Hash{}) && !event.Time.IsZero() { // no earlier release dated its events
			last = math.MaxUint64
			break
		}
	}
	if first.Number > 0 || found.legs[0].Fate != client.Consumed {
		return nil
	}
	head, err := s.Head(s.Cmd.Context(), s.Key, s.Key.Address())
	onlyJoined := gap == 1 && head.Account != (client.Hash{})
	if gap > 0 && !onlyJoined || head.Number > last {
		command.Progress(s.Cmd, "This key has also consumed notes with another --state. If an earlier release collected this note's return there, only that folder can tell.")
	}
	return err
}

func (f *foundNote) markReturn(leg *client.Leg, received []deskd.Received) {
	ref := cmp.Or(leg.Ref, client.Ref(leg.NoteID[:])) // by which a slip names an earlier release's payment
	for _, note := range received {
		declines := leg.Direct() && note.Declines == leg.NoteID || f.viaDesks && client.Ref(note.Declines[:]) == ref
		if leg.Deposit && note.Kind == deskd.Declined && note.Ref == leg.Ref {
			leg.MarkReturned(note.Asset, note.Amount, string(note.Raw()))
		}
		if note.Trade != nil { // which Trace has judged
			continue
		}
		if note.Returns != (client.NoteID{}) && note.Ref == ref || note.From == leg.Via && (note.Returns == leg.NoteID || declines) {
			leg.MarkReturned(note.Asset, note.Amount, string(note.Raw()))
		}
	}
}
