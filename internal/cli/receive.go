package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

func inboxCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "inbox --key FILE",
		Short:   "List the notes that wait, and consume nothing",
		Example: "  noterelay inbox --key net/desks/0.key",
	}
	return asKeyHolder(cmd, "the recipient", func(s *session) error {
		empty := true
		for note, err := range s.Inbox(cmd.Context(), s.key) {
			if err == nil {
				err = emitNote(cmd, note)
			}
			if err != nil {
				return err
			}
			empty = false
		}
		if empty && !wantsJSON(cmd) {
			progress(cmd, "No notes are waiting.")
		}
		return nil
	})
}

func emitNote(cmd *cobra.Command, note client.Incoming) error {
	if note.Discarded != "" {
		claim := ""
		if note.From != (client.Address{}) {
			claim = fmt.Sprintf(" (%d %s from %v)", note.Amount, printable(note.Asset), note.From)
		}
		progress(cmd, "Note %v credits nothing: %s%s", note.ID, printable(note.Discarded), claim)
		return nil
	}
	kind := "paid"
	if note.Direct() {
		kind = "direct"
	}
	text := fmt.Sprintf("%d %s  %s from %v  note %v", note.Amount, printable(note.Asset), kind, note.From, note.ID)
	if len(note.Memo) > 0 {
		text += fmt.Sprintf("\n  memo: %q", note.Memo)
	}
	return emit(cmd, struct {
		NoteID client.NoteID  `json:"note_id"`
		Amount uint64         `json:"amount,string"`
		Asset  string         `json:"asset"`
		Memo   string         `json:"memo"`
		From   client.Address `json:"from"`
		Direct bool           `json:"direct"`
	}{note.ID, note.Amount, note.Asset, string(note.Memo), note.From, note.Direct()}, text)
}

func receiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "receive --key FILE [--follow]",
		Short: "Consume the notes that wait, and print each once that is committed",
		Long: `Consume the notes that wait, and print each once its consumption is committed.
Notes that an earlier run with this --state committed but did not get to print
come first. If 'desk run' runs for the key, it does the consuming. Otherwise this
command becomes the partition's writer, and stops any earlier one, but a desk
that runs on another machine only with --take-over.

` + creditHelp + `
If neither is given and such a note waits, this consumes nothing, and exits with 2.
A wallet credits every note unless one is given.`,
		Example: "  noterelay receive --key net/desks/0.key --follow",
	}
	follow := cmd.Flags().Bool("follow", false, "keep consuming notes as they arrive, until interrupted")
	account := addBindingFlag(cmd)
	addTakeOverFlag(cmd)
	addCreditFlag(cmd)
	return asKeyHolder(cmd, "the recipient", func(s *session) error {
		if desk, err := s.findDesk(); err != nil {
			return err
		} else if desk != nil {
			if cmd.Flags().Changed(creditFlag) {
				progress(cmd, "A desk is running, so its own --credit-from applies.")
			}
			return s.receiveAtDesk(desk, *follow)
		}
		if err := s.spareRunningDesk(); err != nil {
			return err
		}
		writer, err := s.openWriter(*account, s.applyCreditPolicy)
		if err != nil {
			return err
		}
		defer func() { _ = writer.Close() }() // commits and the bookmark are synced as they happen
		if !*follow {
			return printConsumed(cmd, writer, writer.Receive)
		}
		if err := printConsumed(cmd, writer, writer.Follow); cmd.Context().Err() == nil {
			return err
		}
		return nil // an interrupt is how following ends
	})
}

// printConsumed runs consume, and prints the notes of the commits past the
// writer's bookmark. The bookmark moves after printing, so a crash can repeat a line but not lose one.
func printConsumed(cmd *cobra.Command, writer *client.Writer, consume func(context.Context) error) error {
	printed, err := writer.Bookmark()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(cmd.Context())
	consumed := make(chan error, 1)
	go func() {
		consumed <- consume(ctx)
		stop()
	}()
	watchErr, printErr := printEvents(cmd, writer, writer.Watch(ctx, printed), &printed)
	stop()
	err = <-consumed
	if printErr != nil {
		return printErr
	} else if errors.Is(err, context.Canceled) {
		err = watchErr // whichever of the two ended first knows why
	}
	readErr, printErr := printEvents(cmd, writer, writer.Events(printed), &printed)
	return errors.Join(err, readErr, printErr)
}

func printEvents(cmd *cobra.Command, writer *client.Writer, events iter.Seq2[*client.Event, error], printed *uint64) (readErr, printErr error) {
	for event, err := range events {
		if err != nil {
			return err, nil
		}
		for _, note := range event.Received {
			if err := emitNote(cmd, note); err != nil {
				return nil, err
			}
		}
		*printed = event.Number
		if len(event.Received) > 0 {
			if err := writer.SetBookmark(event.Number); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}
