package account

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

func DeskCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "desk",
		Short:   "Run a desk, with a local HTTP API for trading software",
		Example: "  noterelay desk run --key net/desks/0.key --listen 127.0.0.1:7500 --secret desk.secret",
	}
	cmd.AddCommand(deskRunCommand(), deskProtectCommand(), deskRecoverCommand())
	cmd.AddCommand(deskService.commands()...)
	cmd.AddCommand(deskTallyCommand(), deskCarryOverCommand(), deskSuspenseCommand())
	return cmd
}

func deskRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --key FILE",
		Short: "Be the desk's writer: consume notes as they arrive, and serve the API",
		Long: `Be the desk's writer until interrupted: consume notes as they arrive, and serve an
HTTP API on loopback, which GET /openapi.json describes. While it runs, this user's
pay, balance, receive and statement commands go through it.

Starting it takes over from any earlier writer, here or on another machine. An
idempotency key that the earlier one paid is not paid again.

` + session.CreditHelp,
		Example: `  noterelay desk run --key net/desks/0.key --listen 127.0.0.1:7500 --secret desk.secret \
      --credit-from "$(noterelay address --key wallet.key)"`,
	}
	configure := deskService.addRunFlags(cmd)
	session.AddCreditFlag(cmd)
	session.AddEarlierStateFlag(cmd)
	return session.AsKeyHolder(cmd, "the desk", func(s *session.Session) (err error) {
		stated, err := s.ReadStatedPolicy()
		if err != nil {
			return err
		}
		stated.Desk = true
		cfg, err := configure(s)
		if err != nil {
			return err
		}
		announce := cfg.Ready
		cfg.Ready = func(endpoint deskd.Endpoint, info deskd.Info) {
			announce(endpoint, info)
			command.Progress(cmd, "%s", describePolicy(stated.Chosen))
		}
		cfg.Writer.ChoosePolicy = stated.Choose
		err = runDesk(s, cfg)
		switch {
		case errors.Is(err, deskd.ErrNoAccount):
			return command.BadInput(fmt.Errorf("%w.\n%s. A wallet uses 'noterelay receive --follow' instead, "+
				"and a bank 'noterelay bank run'", err, session.HowToJoin))
		case errors.Is(err, client.ErrNoPolicy):
			return session.ErrPolicyForgotten
		}
		return err
	})
}

func describePolicy(policy *client.Policy) string {
	switch {
	case policy.Anyone:
		return "Every note is credited, whoever signed it. To narrow that, start with --credit-from ADDRESS or none."
	case len(policy.Senders) == 0:
		return "Only this account's banks and desks are credited, and wallets for what those paid them. To add a bank, use 'noterelay account propose'."
	}
	text := "Besides this account's banks and desks, these senders are credited:"
	for _, sender := range policy.Senders {
		text += " " + sender.String()
	}
	return text
}
