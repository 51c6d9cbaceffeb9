package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/pause"
)

// notVoting names the operators that do not vote, except one.
func notVoting(view web.View, except int) (names []string) {
	for i, o := range view.Operators {
		if !o.Voting && i != except {
			names = append(names, fmt.Sprintf("%d (%s)", i, printable(o.Name)))
		}
	}
	return names
}

func nodeMayRestartCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "may-restart --config FILE",
		Short: "Say whether writes would go on if this node stopped now",
		Long: `Say whether writes would go on if this node stopped now: that is, whether a majority
of operators votes without it. The exit status is 0 if so, and 1 if not.

It reserves nothing. Two operators that ask at the same moment may both hear yes.`,
		Example: "  noterelay node may-restart --config node.toml && systemctl reboot",
	}
	return asAdmin(cmd, path, func(n *managedNode) error {
		view, err := n.view(cmd.Context())
		if err != nil {
			return err
		}
		absent := notVoting(view, view.Operator)
		others := len(view.Operators) - 1 - len(absent)
		answer := map[string]any{"safe": others >= view.Needed, "other_voters": others, "needed": view.Needed}
		count := fmt.Sprintf("%d other operators vote, and writes need %d.", others, view.Needed)
		if len(absent) > 0 {
			count += " Not voting: " + strings.Join(absent, ", ") + "."
		}
		if others >= view.Needed {
			return emit(cmd, answer, "It is safe to restart this node. "+count)
		}
		if err := emit(cmd, answer, "It is NOT safe to restart this node. "+count); err != nil {
			return err
		}
		return errors.New("there would be no majority until it is back. If it cannot wait, stop it with SIGTERM and never with SIGKILL")
	})
}

func nodeRecoverCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover --config FILE",
		Short: "Agree to merge all disks, after too many operators have lost or restored theirs",
		Long: `Agree to merge all the disks there are, after more than a minority of operators have
lost or restored theirs. Nothing happens until every operator runs this, on each of
its nodes, at the same time. It ends once all of them vote again.

Whatever is on any node's disk survives. If a node is down, or has a store that it
cannot read, the merge waits, and this names it. A write that only the lost disks
held is gone, although it was confirmed. Read "Too many old disks" in
docs/runbook.md first.`,
		Example: "  noterelay node recover --config node.toml",
	}
	timeout := cmd.Flags().Duration("timeout", time.Hour, "how long the agreement stands")
	return asAdmin(cmd, path, func(n *managedNode) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		for shown := ""; ; {
			view, err := n.View(cmd.Context())
			state := ""
			if err != nil { // the node may be starting, and the others would wait for it in vain if this ended
				state = "Waiting for this node: " + printable(err.Error()) + "."
			} else if err := n.own(view.Operator); err != nil {
				return err
			} else if absent := notVoting(view, -1); len(absent) == 0 {
				return emit(cmd, map[string]bool{"recovered": true}, "All operators vote. Have each account's auditor run 'noterelay audit'.")
			} else {
				state = "Not voting: " + strings.Join(absent, ", ") + "." + n.agree(cmd.Context())
			}
			if state != shown {
				shown = state
				progress(cmd, "Keep this running until every operator has run it too. %s", state)
			}
			if !pause.For(ctx, time.Second) {
				return fmt.Errorf("this node's agreement has ended before the recovery did. %s", state)
			}
		}
	})
}

// agree renews the node's consent, and returns any lines that say what the recovery waits for.
func (n *managedNode) agree(ctx context.Context) string {
	switch wait, err := n.AgreeToRecover(ctx); {
	case err != nil:
		return "\nThis node has not taken the agreement: " + printable(err.Error()) + "."
	case wait != nil:
		return "\n" + printable(wait.Text) + "\n" + printable(wait.Advice)
	}
	return ""
}
