package account

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/account/checkup"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/pause"
)

func CheckupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "checkup [--account FILE --key FILE] [--tellers FOLDER --host HOST:PORT...]",
		Short: "Check whether the network and a treasury are fit to go live",
		Long: `Check the operators' write counters, archives, certificates and pages, and this token's term.
With --account, also check the treasury's members, and the senders and recovery key of the desk
that --key belongs to. With --tellers and --host, check those tellers' recovery keys and standbys.

Each finding says what to do, and makes the exit status 1. Nobody can see another's
recovery key, so every desk and every host of tellers runs this once. It writes nothing.`,
		Example: "  noterelay checkup --account treasury.toml --key desk.key",
	}
	account := cmd.Flags().String("account", "", "the account's `file`")
	key := cmd.Flags().String("key", "", "the key `file` of one of its desks, tellers or auditors")
	cmd.MarkFlagsRequiredTogether("account", "key")
	tellers := cmd.Flags().String("tellers", "", "the `folder` of your tellers' keys")
	hosts := cmd.Flags().StringSlice("host", nil, "the --admin `host:port` of one of their hosts; may be repeated")
	return session.AsClient(cmd, func(s *session.Session) error {
		for _, host := range *hosts {
			if err := new(nodeconf.Endpoint).Set(host); err != nil {
				return command.FlagError("host", err)
			}
		}
		status := settledStatus(s)
		if err := session.DeclinedStatus(status); err != nil {
			return err
		}
		r := &checkup.Report{Findings: []checkup.Finding{}, Now: time.Now()}
		r.Operators(s.Network(), status)
		direct := &http.Client{Timeout: s.Flags.Timeout, Transport: new(http.Transport)}
		r.Pages(cmd.Context(), direct, s.Network())
		r.Token("This token", s.Flags.TokenExpires)
		checked := []string{"the operators", "this token"}
		if *account != "" && status.Majority { // its lack is a finding already
			isDesk, err := checkTreasury(s, r, *account, *key)
			if err != nil {
				return err
			}
			checked = append(checked, "the treasury")
			if isDesk {
				checked = append(checked, "this desk")
			}
		}
		if *tellers != "" || len(*hosts) > 0 {
			if err := r.Tellers(cmd.Context(), direct, *tellers, *hosts); err != nil {
				return command.FlagError("tellers", err)
			}
			checked = append(checked, "these tellers")
		}
		return emitFindings(cmd, checked, r.Findings)
	})
}

// settledStatus gives voters that have just started a moment to fetch what they missed, and to check their archives.
func settledStatus(s *session.Session) client.Status {
	const patience = 3 * time.Second
	settling := func(o client.OperatorStatus) bool { return o.Voting && o.Copy != outlook.Unchecked }
	for began := time.Now(); ; {
		status := s.Status(s.Cmd.Context())
		if !slices.ContainsFunc(status.Operators, settling) || time.Since(began) > patience || !pause.For(s.Cmd.Context(), patience/10) {
			return status
		}
	}
}

func checkTreasury(s *session.Session, r *checkup.Report, accountFile, keyFile string) (isDesk bool, _ error) {
	founded, accountErr := command.AccountInput.Read(accountFile)
	key, keyErr := command.KeyInput.Read(keyFile)
	if err := errors.Join(command.FlagError("account", accountErr), command.FlagError("key", keyErr)); err != nil {
		return false, err
	}
	s.Key = key
	account, err := s.LatestAsMember(founded)
	if err == nil {
		err = r.Treasury(s.Cmd.Context(), s.Client, account)
	}
	if err != nil || account.Index(key.Address()) < 0 || account.IsTeller(key.Address()) {
		return false, err
	}
	return true, r.Desk(s.Cmd.Context(), s.Client, key, keyFile)
}

func emitFindings(cmd *cobra.Command, checked []string, findings []checkup.Finding) error {
	var text strings.Builder
	for _, f := range findings {
		fmt.Fprintf(&text, "%s\t%s\n\t%s\n", f.Check, command.Printable(f.What), command.Printable(f.Do))
	}
	fmt.Fprintf(&text, "Checked: %s.", strings.Join(checked, ", "))
	if len(findings) == 0 {
		text.WriteString(" They are fit to go live.")
	}
	text.WriteString("\nNot checked: other desks and tellers, what shares a volume with a counter or an archive, and whether\n" +
		"each operator's copy is whole, which 'noterelay node ready' checks there.")
	if err := command.Emit(cmd, map[string]any{"fit": len(findings) == 0, "checked": checked, "findings": findings}, text.String()); err != nil || len(findings) == 0 {
		return err
	}
	return fmt.Errorf("not fit to go live: %d to mend", len(findings))
}
