package holder

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/cli/statement"
)

func InboxCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "inbox --key FILE",
		Short:   "List the notes that wait, and consume nothing",
		Example: "  noterelay inbox --key net/desks/0.key",
	}
	return session.AsWalletOrDesk(cmd, "the recipient", func(s *session.Session) error {
		empty, flagged := true, recoveryFlagger(s)
		var unclaimed []deskd.Received // which a later advice may take back
		for note, err := range waitingFor(s) {
			if note.Silent() {
				continue
			}
			if err == nil && note.Stamp.IsBounce() {
				err = emitBounce(cmd, &note)
			} else if note.Advice != nil && !note.Advice.Open {
				unclaimed = append(unclaimed, flagged(deskd.ReceivedOf(&note, s.Network().Trusted...)))
			} else if err == nil {
				err = emitNote(cmd, flagged(deskd.ReceivedOf(&note, s.Network().Trusted...)), false)
			}
			if err != nil {
				return err
			}
			empty = false
		}
		if empty && !command.WantsJSON(cmd) {
			command.Progress(cmd, "No notes are waiting.")
		}
		return emitNotes(cmd, unclaimed, false)
	})
}

// waitingFor yields the key's notes, after those that wait for a recovered wallet's earlier keys.
func waitingFor(s *session.Session) iter.Seq2[client.Incoming, error] {
	return func(yield func(client.Incoming, error) bool) {
		for _, earlier := range s.Key.Earlier() {
			for note, err := range s.Inbox(s.Cmd.Context(), earlier) {
				if !yield(note, err) {
					return
				}
			}
		}
		s.Inbox(s.Cmd.Context(), s.Key)(yield)
	}
}

// warnUnlessClaimed is for a command that shows a credit to an account which was not open.
func warnUnlessClaimed(s *session.Session) {
	if s.ClaimPayments(s.Cmd.Context(), s.Key) != nil {
		s.WarnOfMissedClaim()
	}
}

// A printedNote is a note as inbox and receive print it.
type printedNote struct {
	NoteID client.NoteID  `json:"note_id"`
	Amount uint64         `json:"amount,string"`
	Asset  string         `json:"asset"`
	Memo   string         `json:"memo"`
	From   client.Address `json:"from,omitzero"`
	Direct bool           `json:"direct"`
	deskd.Route
	Claimed uint64 `json:"claimed_amount,string,omitempty"` // of a direct note that was not credited
	Bounce  bool   `json:"bounce,omitempty"`                // it waits, and its amount is not known yet

	Ref          client.Ref `json:"ref,omitzero"`
	MemoUnproved bool       `json:"memo_unproved,omitempty"`

	BeforeRecovery bool `json:"before_recovery,omitempty"`

	Trade *deskd.Trade `json:"trade,omitempty"`
}

// emitBounce prints a waiting bounce, so that a script knows to receive it. Only receiving opens it, so its amount is 0.
func emitBounce(cmd *cobra.Command, note *client.Incoming) error {
	printed := printedNote{NoteID: note.ID, Memo: string(note.Memo), From: note.From, Bounce: true}
	if note.Returns != nil {
		printed.Returns = note.Returns.Note
	}
	return command.Emit(cmd, printed, fmt.Sprintf("bounce from %v, which has left: receive it to get the money back  note %v", note.From, note.ID))
}

func emitNotes(cmd *cobra.Command, notes []deskd.Received, wallet bool) error {
	for _, note := range withoutRecalled(notes) {
		if err := emitNote(cmd, note, wallet); err != nil {
			return err
		}
	}
	return nil
}

// emitNote prints a note. One that credits nothing is only mentioned on standard
// error, so that no script counts it. But a wallet's direct note is still a message, of amount 0.
func emitNote(cmd *cobra.Command, note deskd.Received, wallet bool) error {
	mayBeLost, doubt := note.Advised != nil && note.Advised.BeforeRecovery, ""
	if mayBeLost {
		doubt = "\n  " + statement.BeforeRecovery
	}
	if mention := mentionOf(note); mention != "" {
		if note.Again {
			mention = "A repeat changed nothing. Its first answer was: " + mention
		}
		command.Progress(cmd, "%s", mention+doubt)
		return nil
	}
	printed := printedNote{note.NoteID, note.Amount, note.Asset, string(note.Raw()), note.From, note.Direct, note.Route, 0, false, note.Ref, note.MemoUnproved, mayBeLost, note.Trade}
	text := fmt.Sprintf("%d %s  %s", note.Amount, command.Printable(note.Asset), describeOrigin(note))
	if !note.Credited {
		mentionUncredited(cmd, note)
		switch unsigned := note.From == (client.Address{}); {
		case note.Direct && unsigned && printed.Memo != "": // a replaced key signed it, perhaps before any theft
			text = "message from an unknown sender"
		case note.Direct && !unsigned && wallet:
			printed.Amount, printed.Claimed = 0, note.Amount
			text = fmt.Sprintf("message from %v", note.From)
		default:
			return nil
		}
	}
	text += fmt.Sprintf("  note %v", note.NoteID)
	if printed.Memo != "" {
		text += fmt.Sprintf("\n  memo: %q", printed.Memo)
	}
	if note.MemoUnproved {
		text += fmt.Sprintf(", says %v", note.Via)
	}
	return command.Emit(cmd, printed, text+doubt)
}

func describeOrigin(note deskd.Received) string {
	switch {
	case note.Trade != nil:
		return describeTrade(note)
	case note.Direct:
		return fmt.Sprintf("direct from %v", note.From)
	case note.Declines != (client.NoteID{}):
		return fmt.Sprintf("of direct note %v were not credited by %v", note.Declines, note.From)
	case note.ClaimedFrom != (client.Address{}):
		return statement.DescribePassedOn(note.Route)
	case note.Via != (client.Address{}):
		return fmt.Sprintf("paid from %v, %s", note.From, statement.DescribePassedOn(note.Route))
	case note.Returns != (client.NoteID{}):
		return fmt.Sprintf("return of note %v from %v", note.Returns, note.From)
	case note.PassTo != (client.Address{}):
		return fmt.Sprintf("paid from %v to %v", note.From, note.PassTo)
	}
	return fmt.Sprintf("paid from %v", note.From)
}

func mentionUncredited(cmd *cobra.Command, note deskd.Received) {
	if note.Kind == deskd.Declined || note.Kind == deskd.Settlement {
		command.Progress(cmd, "Note %v: %s, of %d %s with the ref %v. %s", note.NoteID, note.Reason,
			note.Amount, command.Printable(note.Asset), note.Ref, command.Printable(string(note.Raw())))
		return
	}
	if note.Declines != (client.NoteID{}) {
		command.Progress(cmd, "%d %s %s: %q", note.Amount, command.Printable(note.Asset), describeOrigin(note), note.Raw())
		return
	}
	claim, fate := "", ""
	if note.From != (client.Address{}) {
		claim = fmt.Sprintf(" (%d %s from %v)", note.Amount, command.Printable(note.Asset), note.From)
	}
	if note.Returned {
		fate = ". It goes back to its payer."
	}
	command.Progress(cmd, "Note %v credits nothing: %s%s%s", note.NoteID, command.Printable(note.Reason), claim, fate)
}

func ReceiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "receive --key FILE [--follow]",
		Short: "Consume the notes that wait, and print each once that is committed",
		Long: `Consume the notes that wait, and print each once its consumption is committed.
Notes that an earlier run with this --state committed but did not get to print
come first. If 'desk run' runs for the key, it does the consuming. Otherwise this
command becomes the partition's writer, and stops any earlier one, but a desk
that runs on another machine only with --take-over.

A wallet can spend its money without this. It puts the tellers' advices into the wallet's
chain, from which 'statement' lists them on any machine.

This only looks: it keeps its own place, and leaves the bookmark of a desk's software
where it is, unless --handled is given. It prints no note that the bookmark has passed.

A bank has a bookmark too. Operators keep its payouts until that has passed them, so
another machine prints them again. Recognise a repeat by its note's id.

` + session.CreditHelp + `
If a desk names nobody and such a direct note waits, this consumes nothing, and exits with 2.`,
		Example: "  noterelay receive --key net/desks/0.key --follow",
	}
	follow := cmd.Flags().Bool("follow", false, "keep consuming notes as they arrive, until interrupted")
	cmd.Flags().Bool(handledFlag, false, "move a desk's or a bank's bookmark past the printed notes, so that operators stop keeping them")
	account := session.AddBindingFlag(cmd)
	session.AddTakeOverFlag(cmd)
	session.AddCreditFlag(cmd)
	session.AddEarlierStateFlag(cmd)
	return session.AsWalletOrDesk(cmd, "the recipient", func(s *session.Session) error {
		if !s.Key.IsRecoveredWallet() {
			return receive(s, *account, *follow)
		}
		return receiveAtEachKey(s, *follow)
	})
}

// receiveAtEachKey consumes what waits for a recovered wallet. Direct notes go to its first key, and each advice to the
// key of its time. A thief can fence or spoil an earlier key's chain, which must not stop the rest.
func receiveAtEachKey(s *session.Session, follow bool) error {
	for _, earlier := range s.Key.Earlier() {
		if err := receive(s.OfEarlierKey(earlier), "", false); err != nil {
			command.Progress(s.Cmd, "Notes may still wait for an earlier key: %s", command.Printable(err.Error()))
		}
	}
	return receive(s, "", follow)
}

func receive(s *session.Session, account string, follow bool) error {
	cmd := s.Cmd
	stated, err := s.ReadStatedPolicy()
	if err != nil {
		return err
	}
	if desk, err := s.FindDesk(); err != nil {
		return err
	} else if desk != nil {
		return receiveAtDesk(s, desk, stated, follow)
	}
	writer, err := s.OpenToConsume(account, stated)
	if err != nil {
		return err
	}
	defer func() { _ = writer.Close() }() // commits and the cursor are synced as they happen
	defer func() { warnOfLookalikes(cmd, writer.State().Balances) }()
	if !follow {
		return receiveAll(s, writer)
	}
	for cmd.Context().Err() == nil {
		if err := PrintConsumed(s, writer, writer.Follow); cmd.Context().Err() == nil && !command.IsOutage(err) {
			return err
		}
	}
	return nil // an interrupt is how following ends
}

// receiveAll consumes and prints what waits. With --handled, printing makes room for more.
func receiveAll(s *session.Session, writer *client.Writer) error {
	for {
		err := PrintConsumed(s, writer, writer.Receive)
		if err == nil {
			s.PublishRefusals(writer)
			s.AnswerCloses(writer)
			return mentionHeldReturns(s, writer)
		}
		if !errors.Is(err, client.ErrUnhandled) || writer.Unhandled().Full {
			return err
		}
	}
}

func mentionHeldReturns(s *session.Session, writer *client.Writer) error {
	held, err := writer.HoldsReturns()
	if held {
		command.Progress(s.Cmd, "Some payments have yet to go back, for the token's rate or a lack of room. Run this again to send them.")
	}
	return err
}

const handledFlag = "handled"

// handles reports whether printing a note counts as handling it.
func handles(s *session.Session) bool {
	handled, _ := s.Cmd.Flags().GetBool(handledFlag) // false for a command without the flag
	return handled
}

// firstPlace returns the number after which receive prints. A note that was only looked at is still to be handled.
func firstPlace(s *session.Session, bookmark, cursor uint64) uint64 {
	if handles(s) {
		return bookmark
	}
	return max(bookmark, cursor)
}

// unhandledFrom is firstPlace for a state folder. Another may have handled its notes since, which only a claim shows.
func unhandledFrom(s *session.Session, writer *client.Writer) (uint64, error) {
	cursor, err := writer.Cursor()
	if err != nil {
		return 0, err
	}
	bookmark, err := writer.Bookmark()
	if err != nil {
		return 0, err
	}
	for event, err := range writer.Events(firstPlace(s, bookmark, cursor)) {
		if err == nil && len(event.Received) > 0 {
			if err := writer.Claim(s.Cmd.Context()); err != nil {
				return 0, err
			}
			break
		}
	}
	bookmark, err = writer.Bookmark()
	return firstPlace(s, bookmark, cursor), err
}

// PrintConsumed runs consume, and prints the notes of the commits that are
// new to this command. Its place moves after printing, so a crash can repeat a line but not lose one.
func PrintConsumed(s *session.Session, writer *client.Writer, consume func(context.Context) error) error {
	printed, err := unhandledFrom(s, writer)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(s.Cmd.Context())
	consumed := make(chan error, 1)
	go func() {
		consumed <- consume(ctx)
		stop()
	}()
	watchErr, printErr := printEvents(s, writer, writer.Watch(ctx, printed), &printed)
	stop()
	err = <-consumed
	if printErr != nil {
		return printErr
	} else if errors.Is(err, context.Canceled) && !errors.Is(err, client.ErrInDoubt) {
		err = watchErr // whichever of the two ended first knows why
	}
	readErr, printErr := printEvents(s, writer, writer.Events(printed), &printed)
	return errors.Join(err, readErr, printErr)
}

func printEvents(s *session.Session, writer *client.Writer, events iter.Seq2[*client.Event, error], printed *uint64) (readErr, printErr error) {
	setPlace := writer.SetCursor
	if handles(s) {
		setPlace = writer.SetBookmark
	}
	for event, err := range events {
		if err != nil {
			return err, nil
		}
		if slices.ContainsFunc(event.Received, func(n client.Incoming) bool { return n.Advice != nil && !n.Advice.Open }) {
			warnUnlessClaimed(s)
		}
		notes, flagged := deskd.EventOf(event, s.Network().Trusted...).Received, recoveryFlagger(s)
		for i := range notes {
			notes[i] = flagged(notes[i])
		}
		if err := emitNotes(s.Cmd, notes, event.Account == (client.Hash{})); err != nil {
			return nil, err
		}
		*printed = event.Number
		if len(event.Received) > 0 {
			if err := setPlace(event.Number); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}
