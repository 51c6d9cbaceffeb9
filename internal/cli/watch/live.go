package watch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/web"
)

func LiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "live [--account FILE --key FILE]",
		Short: "Print links to the operators' live pages",
		Long: `Print a link to each operator's live page. A link holds a ticket, which shows the page and
can do nothing else. With the key of a desk or an auditor, it also holds a pass that shows
the account's root, its desks' mailboxes and its last close. The token and the key are not in
the link. Revoking the token ends the link early, but with any other token its holder can
still read the totals of later closes.`,
		Example: "  noterelay live --account net/treasury.toml --key net/auditor.key",
	}
	accountFile := cmd.Flags().String("account", "", "the `file` of the account to show")
	keyFile := cmd.Flags().String("key", "", "the key `file` of one of its desks or auditors")
	life := cmd.Flags().Duration("for", 12*time.Hour, "how long the link lasts")
	cmd.MarkFlagsRequiredTogether("account", "key")
	return session.AsClient(cmd, func(s *session.Session) error {
		token, err := session.LoadFrom(command.TokenInput, s.Flags.Token, "token", session.TokenVariable)
		if err != nil {
			return err
		}
		if *life < time.Second || *life > web.MaxTicketLife {
			return command.FlagError("for", fmt.Errorf("give a time from 1s to %v, such as 1h", web.MaxTicketLife))
		}
		var pass *web.Pass
		if *keyFile != "" {
			pass, err = viewPass(s, *accountFile, *keyFile, &token, *life)
		}
		if err != nil {
			return err
		}
		_ = s.Refresh(cmd.Context()) // so that no link leads to a seat's old holder; if no operator answers, the next call says so
		ticket, err := web.FetchTicket(cmd.Context(), s.Network(), token, *life)
		if err != nil {
			return err
		}
		printed := false
		for i, operator := range s.Network().Seats() {
			if link := web.Link(operator, ticket, pass); link != "" && (!cmd.Flags().Changed("via") || i == s.Flags.Via) {
				printed = true
				if err := command.Emit(cmd, map[string]any{"operator": i, "name": operator.Name, "url": link}, command.Printable(operator.Name)+"\t"+link); err != nil {
					return err
				}
			}
		}
		if !printed {
			return web.ErrNoPage
		}
		return nil
	})
}

func viewPass(s *session.Session, accountFile, keyFile string, token *format.Token, life time.Duration) (*web.Pass, error) {
	account, accountErr := command.AccountInput.Read(accountFile)
	key, keyErr := command.KeyInput.Read(keyFile)
	if err := errors.Join(command.FlagError("account", accountErr), command.FlagError("key", keyErr)); err != nil {
		return nil, err
	}
	latest, err := s.Latest(s.Cmd.Context(), key, account) // for its present auditors, and since the key may have joined later
	if err == nil {
		account = latest
	} else if !account.Admits(key.Address()) {
		return nil, err
	}
	if !account.Admits(key.Address()) {
		return nil, command.FlagError("key", fmt.Errorf("%s is not the key of a desk or an auditor of %s", keyFile, accountFile))
	}
	expires := time.Now().Add(life)
	var root *client.Root
	if err == nil {
		root, err = s.Root(s.Cmd.Context(), key, account)
	}
	if problem, declined := errors.AsType[*client.Problem](err); declined && problem.Reason == wire.Denied {
		return nil, fmt.Errorf("the page could not show the root of %s: %w", accountFile, err)
	}
	if err != nil { // the page is needed most in an outage
		desk, found := anyJoinedDesk(s, account)
		if !found {
			return nil, fmt.Errorf("the root cannot be read, and no operator knows of a desk that has joined; leave out --account and --key for a link without it: %w", err)
		}
		command.Progress(s.Cmd, "The root cannot be read now, and the page will show it once it can: %s", command.Printable(err.Error()))
		return web.NewPass(s.Network(), key, desk, token, expires).ShowCloses(s.Network(), key, account), nil
	}
	bound := slices.IndexFunc(root.Leaves, func(l client.Leaf) bool { return l.Number > 0 })
	if bound < 0 {
		return nil, fmt.Errorf("no desk of %s is in its root yet; try again once one has written", accountFile)
	}
	return web.NewPass(s.Network(), key, root.Leaves[bound].Partition, token, expires).ShowCloses(s.Network(), key, account), nil
}

// anyJoinedDesk returns a desk from whose chain a page can learn the account.
func anyJoinedDesk(s *session.Session, account *client.Account) (client.Address, bool) {
	for _, desk := range account.Partitions {
		if joined, err := s.HasJoined(s.Cmd.Context(), account, desk); joined || err != nil {
			return desk, joined
		}
	}
	return client.Address{}, false
}
