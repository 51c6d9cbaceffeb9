package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/watch"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/pause"
)

const adminPoll = 100 * time.Millisecond

// A managedNode is a running node, reached through the admin port in its configuration.
type managedNode struct {
	admin.Client
	config node.Config
}

func asAdmin(cmd *cobra.Command, path *string, run func(*managedNode) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_, config, err := loadNode(cmd, *path)
		if err != nil {
			return err
		}
		if config.Admin == "" {
			return command.BadInput(fmt.Errorf("%s has no admin port: add admin = \"127.0.0.1:7402\", and restart the node", *path))
		}
		err = run(&managedNode{admin.Client{Address: config.Admin, Secret: admin.Secret(config.Network, config.Key, config.Index)}, config})
		if errors.Is(err, admin.ErrUnreachable) {
			err = fmt.Errorf("%w\nRun this on the node's machine, while 'noterelay node run --config %s' runs", err, *path)
		}
		return err
	}
	return cmd
}

// own checks whose node has answered. Two operators on one machine may have left the
// same admin port in their settings, and then the wrong one does.
func (n *managedNode) own(operator int) error {
	if operator != operatorOf(n.config) {
		return command.BadInput(fmt.Errorf("another operator's node answers at %s: give this node an admin port of its own, and start it", n.Address))
	}
	return nil
}

// view asks for the node's figures.
func (n *managedNode) view(ctx context.Context) (web.View, error) { return n.checkView(n.View(ctx)) }

func (n *managedNode) checkView(view web.View, err error) (web.View, error) {
	err = cmp.Or(err, n.own(view.Operator))
	if err == nil && (view.Without == nil || view.Without.OperatorsScarce == nil) {
		err = errors.New("the node's answer lacks figures, so it may run another release: see docs/upgrading.md")
	}
	return view, err
}

func nodeReadyCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ready --config FILE",
		Short: "Wait until the node takes notes, and its operator holds a whole, checked copy",
		Long: `Wait until the node is caught up, reaches a majority and takes notes, and until the
operator's nodes together hold a whole, checked copy of all history. Until then the
operator counts as one that has lost a disk. Start all your nodes before you wait for any.

If all that is left is to compare that copy with the others, the timeout does not end a
comparison that is getting on.`,
		Example: "  noterelay node ready --config node.toml --timeout 10m",
	}
	timeout := cmd.Flags().Duration("timeout", time.Minute, "how long to wait; 0 asks once")
	return asAdmin(cmd, path, func(n *managedNode) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		for q, shown := newQuestion(), time.Now(); ; {
			why := n.Ready(cmd.Context())
			// Another operator's node may never become ready.
			holding, err := n.holding(cmd.Context(), q)
			if stranger := n.own(holding.Operator); err == nil && stranger != nil {
				return stranger
			}
			patience := ctx
			if why == nil && holding.Advancing { // only the check itself is left, and a new command would begin it anew
				patience = cmd.Context()
			}
			why = cmp.Or(why, err, lack(holding))
			if why == nil {
				answer := map[string]any{"ready": true}
				if holding.UnreadBytes > 0 {
					answer["archive_unread_bytes"] = holding.UnreadBytes
				}
				return command.Emit(cmd, answer, "The node is ready."+
					describeUnread("this operator", holding.ArchiveBytes, holding.UnreadBytes))
			} else if !pause.For(patience, adminPoll) {
				if !errors.Is(why, admin.ErrUnreachable) {
					why = fmt.Errorf("%w\n'noterelay node status --config %s' shows what it waits for", why, *path)
				}
				return fmt.Errorf("the node is not ready: %w", why)
			} else if time.Since(shown) > 2*time.Second {
				shown = time.Now()
				command.Progress(cmd, "Waiting: %s", command.Printable(why.Error()))
			}
		}
	})
}

// describeUnread says how much of an archive a check has read, if that was not all.
func describeUnread(whose string, archived, unread uint64) string {
	if unread == 0 {
		return ""
	}
	return fmt.Sprintf(" The check read %d of the %d MiB in the archive of %s, and only listed the rest.",
		(archived-min(unread, archived))>>20, archived>>20, whose)
}

// lack says why the operator's copy is not whole, or is nil.
func lack(h admin.Holding) error {
	var why string
	switch {
	case h.Copy == outlook.Whole:
		return nil
	case h.Advancing:
		why = "this operator is still comparing its copy with the others"
	case h.Owes:
		why = "still owes history"
	case h.Unchecked:
		why = "has not been able to check its archive"
	case h.Copy == outlook.Ailing:
		why = "another node of this operator owes history, or has not been able to check its archive"
	default:
		why = "a node of this operator is down, cut off, full or catching up"
	}
	return fmt.Errorf("it votes, but %s. Until that is over, the operator counts as one that has lost a disk", why)
}

// storageText is a table of what the operators that answer hold.
func storageText(view web.View) string {
	text := "\nOPERATOR\tSTORE MIB\tARCHIVE MIB\tCHAINS OWED\tDAYS OF DISK\n"
	for i, o := range view.Operators {
		days, failing := "not filling", ""
		if o.DaysLeft != nil {
			days = fmt.Sprint(*o.DaysLeft)
		} else if o.TooEarly {
			days = "too early"
		}
		if o.ArchiveFailing {
			failing = " (failing)"
		}
		if o.Answers {
			text += fmt.Sprintf("%d\t%d\t%d%s\t%d\t%s\n", i, o.HotBytes>>20, o.ArchiveBytes>>20, failing, o.Owed, days)
		}
	}
	if view.ArchiveError != "" {
		text += "\nThis node cannot use its archive: " + command.Printable(view.ArchiveError) + "\n"
	}
	return text
}

func nodeStatusCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status --config FILE",
		Short:   "Show the network as this node sees it, for whom it waits, and which mailboxes are deepest",
		Example: "  noterelay node status --config node.toml",
	}
	return asAdmin(cmd, path, func(n *managedNode) error {
		view, err := n.view(cmd.Context())
		if err != nil {
			return err
		}
		text, refusal := watch.DescribeView(n.config.Network, view)
		text += storageText(view)
		wait, err := n.Waiting(cmd.Context())
		if err != nil {
			return err
		}
		if wait != nil {
			text += "\n" + command.Printable(wait.Text) + "\n" + command.Printable(wait.Advice) + "\n"
		}
		if u := view.Unvouched; u != nil {
			text += fmt.Sprintf("\nAt %s, in %d shards: %s\n%s\n", u.At.Format(time.RFC3339), u.Shards, command.Printable(u.Text), command.Printable(u.Advice))
		}
		if c := view.WebCertificate; c != nil {
			text += fmt.Sprintf("\nThe web certificate is valid until %s.\n", c.Expires.Format(time.RFC3339))
			if c.Warning != "" {
				text += "Warning: " + command.Printable(c.Warning) + ".\n"
			}
		}
		if len(view.Mailboxes) > 0 {
			text += "\nWAITING\tMAILBOX\n"
		}
		for _, box := range view.Mailboxes {
			text += fmt.Sprintf("%s\t%v\n", watch.DepthText(box.Notes, box.Estimate), box.Address)
		}
		answer := struct {
			web.View
			Waiting *admin.Wait `json:"waiting,omitempty"`
		}{view, wait}
		return watch.EmitStatus(cmd, answer, text, refusal)
	})
}
