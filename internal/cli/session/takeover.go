package session

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
)

// A running desk says where it runs, at the operators, so that a one-shot command
// on another machine does not fence it by accident.

const (
	takeOverFlag = "take-over"
	YieldFlag    = "yield"
)

var ErrDeskRunsElsewhere = errors.New("writing from here would stop this key's desk")

func AddTakeOverFlag(cmd *cobra.Command) {
	cmd.Flags().Bool(takeOverFlag, false, "write even if that stops a desk that runs on another machine")
}

// SpareRunningDesk returns ErrDeskRunsElsewhere if a desk may be running, unless --take-over is given.
func (s *Session) SpareRunningDesk() error {
	desk, err := s.Presence(s.Cmd.Context(), s.Key)
	if takeOver, _ := s.Cmd.Flags().GetBool(takeOverFlag); takeOver {
		s.displaced = desk
		return err
	}
	if err != nil || desk.Host == "" || s.diedHere(desk) {
		return err
	}
	return command.BadInput(fmt.Errorf("%w, which started on %q at %s with --state %q, and has not been stopped.\n"+
		"Run this command there. If that desk is gone, or should stop, add --%s",
		ErrDeskRunsElsewhere, desk.Host, desk.Since.UTC().Format(command.TimeLayout), desk.State, takeOverFlag))
}

func (s *Session) diedHere(desk client.Presence) bool {
	if desk.Host != HostName() {
		return false
	}
	if _, err := os.Stat(desk.State + "/."); errors.Is(err, os.ErrPermission) { // another user's
		return false
	}
	return !deskd.Runs(s.Network(), s.Key.Address(), desk.State)
}

func HostName() string {
	if name, _ := os.Hostname(); name != "" {
		return name
	}
	return "a machine with no name"
}

// Withdraw takes back an announcement, if it still stands. If that fails, its desk counts as killed.
func (s *Session) Withdraw(desk client.Presence, patience time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_ = s.UpdatePresence(ctx, s.Key, func(p *client.Presence) bool {
		stands := *p == desk
		*p = client.Presence{}
		return stands
	})
}

// withdrawDisplaced ends a command with --take-over. A desk that it has not fenced stays announced.
func (s *Session) withdrawDisplaced() {
	if s.displaced.Host != "" && s.writer != nil && s.writer.HasClaimed() {
		s.Withdraw(s.displaced, s.Flags.Timeout)
	}
}
