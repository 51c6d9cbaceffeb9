package account

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/pause"
)

const (
	withdrawPatience = time.Second // keeps an outage from holding up a desk's exit
	announceAgain    = time.Second
)

// runDesk is deskd.Run that announces the desk for as long as it serves.
func runDesk(s *session.Session, cfg deskd.Config) error {
	here := presenceHere(cfg.Writer.State)
	cfg.Writer.Began = here.Since // or a desk that hangs after the check would fence one that was promoted meanwhile
	yields, _ := s.Cmd.Flags().GetBool(session.YieldFlag)
	if yields {
		if err := yieldToOther(s, here); err != nil {
			return err
		}
	}
	announced := false
	ctx, stop := context.WithCancel(s.Cmd.Context())
	var retrying sync.WaitGroup
	cfg.Announce = func(confirm func(context.Context) error) {
		announced = true
		announce := func() (done bool, _ error) {
			err := announceWriter(ctx, s, here, confirm)
			if err == nil || errors.Is(err, client.ErrFenced) || ctx.Err() != nil {
				return true, nil
			}
			cfg.Log.Warn("commands on other machines do not know of this desk yet, and would fence it; trying again", "error", err)
			return false, nil
		}
		if done, _ := announce(); !done {
			retrying.Go(func() { _ = pause.Until(ctx, announceAgain, announce) }) // it fails only when the desk stops
		}
		if !cfg.Writer.Bank { // which can have no recovery key
			warnIfUnprotected(s, cfg.Log)
		}
	}
	err := deskd.Run(ctx, cfg)
	for again := err != nil; again; {
		again, err = outwaitRecovery(s, &cfg, here, err)
		if again {
			cfg.Writer.Began = time.Now() // after the claim that reconciled
			err = deskd.Run(ctx, cfg)
		}
	}
	stop()
	retrying.Wait()
	if announced && !errors.Is(err, client.ErrFenced) { // a desk that fenced it may not have announced itself yet
		s.Withdraw(here, withdrawPatience)
	}
	if yields && errors.Is(err, client.ErrFenced) {
		return command.ExitWith(command.StatusYielded, err)
	}
	return err
}

// announceWriter announces a desk unless it is fenced. A desk that claims the chain after that check announces itself later too.
func announceWriter(ctx context.Context, s *session.Session, here client.Presence, confirm func(context.Context) error) error {
	var unconfirmed error
	err := s.UpdatePresence(ctx, s.Key, func(p *client.Presence) bool {
		unconfirmed = announcementsOf(s, here).Add(here, *p)
		if unconfirmed == nil {
			*p, unconfirmed = here, confirm(ctx)
		}
		return unconfirmed == nil
	})
	return errors.Join(err, unconfirmed)
}

func announcementsOf(s *session.Session, here client.Presence) deskd.Announcements {
	return deskd.AnnouncementsIn(s.Network(), s.Key.Address(), here.State)
}

func presenceHere(state string) client.Presence {
	return client.Presence{Host: session.HostName(), State: state, Since: time.UnixMicro(time.Now().UnixMicro())}
}

// yieldToOther fails if the desk was last started, or promoted, in another place and has not been stopped there.
func yieldToOther(s *session.Session, here client.Presence) error {
	last, err := s.Presence(s.Cmd.Context(), s.Key)
	namesake := last.Host == here.Host && last.State == here.State
	if err != nil || last.Host == "" || namesake && announcementsOf(s, here).Has(last) {
		return err
	}
	place := fmt.Sprintf("on %q with --state %q", last.Host, last.State)
	if namesake {
		place += ", but in another folder than this one: on a machine of the same name, or on a disk that was replaced"
	}
	return command.ExitWith(command.StatusYielded, fmt.Errorf("since %[2]s the %[1]s belongs %[3]s.\n"+
		"To move it here, run 'noterelay %[1]s promote' with this --state, and start it again",
		s.Cmd.Parent().Name(), last.Since.UTC().Format(command.TimeLayout), place))
}

func (v service) promoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote --key FILE",
		Short: "Say that the desk now belongs on this machine, with this --state",
		Long: `Say that the desk now belongs on this machine, with this --state. 'desk run --yield' then
starts here, and nowhere else. This stops no desk: starting the new one does.`,
		Example: "  noterelay desk promote --key net/desks/0.key --state standby",
	}
	return v.command(cmd, func(s *session.Session) error {
		options, err := s.WriterOptions()
		if err != nil {
			return err
		}
		here := presenceHere(options.State)
		if err := announceWriter(cmd.Context(), s, here, func(context.Context) error { return nil }); err != nil {
			return err
		}
		return command.Emit(cmd, map[string]string{"host": here.Host, "state": here.State},
			v.says("The desk now belongs here. Start it."))
	})
}
