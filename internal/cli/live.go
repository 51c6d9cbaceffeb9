package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node/web"
)

func liveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "live [--account FILE --key FILE]",
		Short: "Print links to the operators' live pages",
		Long: `Print a link to each operator's live page. A link holds the access token, so keep it private.
With the key of a desk or an auditor, it also holds a pass that shows the account's
root for a while. The key itself stays on this machine.`,
		Example: "  noterelay live --account net/treasury.toml --key net/auditor.key",
	}
	accountFile := cmd.Flags().String("account", "", "the `file` of the account to show")
	keyFile := cmd.Flags().String("key", "", "the key `file` of one of its desks or auditors")
	life := cmd.Flags().Duration("for", 12*time.Hour, "how long the pass lasts")
	cmd.MarkFlagsRequiredTogether("account", "key")
	return asClient(cmd, func(s *session) error {
		token, err := loadFrom(tokenInput, s.flags.token, "token", tokenVariable)
		var pass *web.Pass
		if err == nil && *keyFile != "" {
			pass, err = s.viewPass(*accountFile, *keyFile, *life)
		}
		if err != nil {
			return err
		}
		printed := false
		for i, operator := range s.Network().Operators {
			if link := web.Link(operator, token, pass); link != "" && (!cmd.Flags().Changed("via") || i == s.flags.via) {
				printed = true
				if err := emit(cmd, map[string]any{"operator": i, "name": operator.Name, "url": link}, printable(operator.Name)+"\t"+link); err != nil {
					return err
				}
			}
		}
		if !printed {
			return errors.New("the network file gives no web address that is wss:// or on loopback; an operator's own page is on its admin port")
		}
		return nil
	})
}

func (s *session) viewPass(accountFile, keyFile string, life time.Duration) (*web.Pass, error) {
	account, accountErr := accountInput.read(accountFile)
	key, keyErr := keyInput.read(keyFile)
	if err := errors.Join(flagError("account", accountErr), flagError("key", keyErr)); err != nil {
		return nil, err
	}
	if life <= 0 {
		return nil, flagError("for", errors.New("give a positive time, such as 1h"))
	}
	root, err := s.Root(s.cmd.Context(), key, account)
	if err != nil {
		return nil, err
	}
	bound := slices.IndexFunc(root.Leaves, func(l client.Leaf) bool { return l.Number > 0 })
	if bound < 0 {
		return nil, fmt.Errorf("no desk of %s is in its root yet; try again once one has written", accountFile)
	}
	return web.NewPass(s.Network(), key, root.Leaves[bound].Partition, time.Now().Add(life)), nil
}
