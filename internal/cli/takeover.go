package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/pause"
)

// A running desk says where it runs, at the operators, so that a one-shot command
// on another machine does not fence it by accident.

const (
	takeOverFlag = "take-over"
	yieldFlag    = "yield"
)

const (
	withdrawPatience = time.Second // keeps an outage from holding up a desk's exit
	announceAgain    = time.Second
)

var errDeskRunsElsewhere = errors.New("writing from here would stop this key's desk")

func addTakeOverFlag(cmd *cobra.Command) {
	cmd.Flags().Bool(takeOverFlag, false, "write even if that stops a desk that runs on another machine")
}

// spareRunningDesk returns errDeskRunsElsewhere if a desk may be running, unless --take-over is given.
func (s *session) spareRunningDesk() error {
	desk, err := s.Presence(s.cmd.Context(), s.key)
	if takeOver, _ := s.cmd.Flags().GetBool(takeOverFlag); takeOver {
		s.displaced = desk
		return err
	}
	if err != nil || desk.Host == "" || s.diedHere(desk) {
		return err
	}
	return badInput(fmt.Errorf("%w, which started on %q at %s with --state %q, and has not been stopped.\n"+
		"Run this command there. If that desk is gone, or should stop, add --%s",
		errDeskRunsElsewhere, desk.Host, desk.Since.UTC().Format(timeLayout), desk.State, takeOverFlag))
}

func (s *session) diedHere(desk client.Presence) bool {
	if desk.Host != hostName() {
		return false
	}
	if _, err := os.Stat(desk.State + "/."); errors.Is(err, os.ErrPermission) { // another user's
		return false
	}
	return !deskd.Runs(s.Network(), s.key.Address(), desk.State)
}

func hostName() string {
	if name, _ := os.Hostname(); name != "" {
		return name
	}
	return "a machine with no name"
}

// runDesk is deskd.Run that announces the desk for as long as it serves.
func (s *session) runDesk(cfg deskd.Config) error {
	here := presenceHere(cfg.Writer.State)
	cfg.Writer.Began = here.Since // or a desk that hangs after the check would fence one that was promoted meanwhile
	yields, _ := s.cmd.Flags().GetBool(yieldFlag)
	if yields {
		if err := s.yieldToOther(here); err != nil {
			return err
		}
	}
	announced := false
	ctx, stop := context.WithCancel(s.cmd.Context())
	var retrying sync.WaitGroup
	cfg.Announce = func(confirm func(context.Context) error) {
		announced = true
		announce := func() (done bool, _ error) {
			err := s.announceWriter(ctx, here, confirm)
			if err == nil || errors.Is(err, client.ErrFenced) || ctx.Err() != nil {
				return true, nil
			}
			cfg.Log.Warn("commands on other machines do not know of this desk yet, and would fence it; trying again", "error", err)
			return false, nil
		}
		if done, _ := announce(); !done {
			retrying.Go(func() { _ = pause.Until(ctx, announceAgain, announce) }) // it fails only when the desk stops
		}
		s.warnIfUnprotected(cfg.Log)
	}
	err := deskd.Run(ctx, cfg)
	stop()
	retrying.Wait()
	if announced && !errors.Is(err, client.ErrFenced) { // a desk that fenced it may not have announced itself yet
		s.withdraw(here, withdrawPatience)
	}
	if yields && errors.Is(err, client.ErrFenced) {
		return exitWith(statusYielded, err)
	}
	return err
}

// announceWriter announces a desk unless it is fenced. A desk that claims the chain after that check announces itself later too.
func (s *session) announceWriter(ctx context.Context, here client.Presence, confirm func(context.Context) error) error {
	var unconfirmed error
	err := s.UpdatePresence(ctx, s.key, func(p *client.Presence) bool {
		*p, unconfirmed = here, confirm(ctx)
		return unconfirmed == nil
	})
	return errors.Join(err, unconfirmed)
}

// withdraw takes back an announcement, if it still stands. If that fails, its desk counts as killed.
func (s *session) withdraw(desk client.Presence, patience time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_ = s.UpdatePresence(ctx, s.key, func(p *client.Presence) bool {
		stands := *p == desk
		*p = client.Presence{}
		return stands
	})
}

// withdrawDisplaced ends a command with --take-over. A desk that it has not fenced stays announced.
func (s *session) withdrawDisplaced() {
	if s.displaced.Host != "" && s.writer != nil && s.writer.HasClaimed() {
		s.withdraw(s.displaced, s.flags.timeout)
	}
}

func presenceHere(state string) client.Presence {
	return client.Presence{Host: hostName(), State: state, Since: time.UnixMicro(time.Now().UnixMicro())}
}

// yieldToOther fails if the desk was last started, or promoted, in another place and has not been stopped there.
func (s *session) yieldToOther(here client.Presence) error {
	last, err := s.Presence(s.cmd.Context(), s.key)
	if err != nil || last.Host == "" || last.Host == here.Host && last.State == here.State {
		return err
	}
	return exitWith(statusYielded, fmt.Errorf("since %s the desk belongs on %q with --state %q.\n"+
		"To move it here, run 'noterelay desk promote' with this --state, and start it again",
		last.Since.UTC().Format(timeLayout), last.Host, last.State))
}

func deskPromoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote --key FILE",
		Short: "Say that the desk now belongs on this machine, with this --state",
		Long: `Say that the desk now belongs on this machine, with this --state. 'desk run --yield' then
starts here, and nowhere else. This stops no desk: starting the new one does.`,
		Example: "  noterelay desk promote --key net/desks/0.key --state standby",
	}
	return asKeyHolder(cmd, "the desk", func(s *session) error {
		options, err := s.writerOptions()
		if err != nil {
			return err
		}
		here := presenceHere(options.State)
		if err := s.announce(here); err != nil {
			return err
		}
		return emit(cmd, map[string]string{"host": here.Host, "state": here.State}, "The desk now belongs here. Start it.")
	})
}

func (s *session) announce(here client.Presence) error {
	return s.UpdatePresence(s.cmd.Context(), s.key, func(p *client.Presence) bool {
		*p = here
		return true
	})
}
