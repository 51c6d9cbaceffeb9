package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/pause"
)

// afterRecovery is what people must do once confirmed writes may have been lost.
const afterRecovery = "Every operator must repeat its latest 'token revoke' and 'gateway revoke' commands, since the lost writes may include those. " +
	"Freezes and replaced keys can be lost too, so members must run 'noterelay reconcile' at once, with their " +
	"newest keys and their state folders, and repeat their last 'account apply'. " +
	"Have each account's auditor run 'noterelay audit'."

const nothingToRecover = "This command merged nothing and marked nothing. If three or more operators have gone on from old disks " +
	"with no recovery, a majority of the operators must run 'noterelay node mark-recovery'."

// clockSlack covers the difference between two nodes' ideas of the network's time.
const clockSlack = 10 * time.Second

// An agreement is one command's consent to a merge. It is zero until the command gives that.
type agreement struct{ began time.Time }

// ledToMerge goes by the mark, which the nodes raise when they vote on a merge.
func (a agreement) ledToMerge(view web.View) bool {
	return !a.began.IsZero() && view.MarkAgeMS != nil && *view.MarkAgeMS <= (time.Since(a.began)+clockSlack).Milliseconds()
}

func nodeMarkRecoveryCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mark-recovery --config FILE",
		Short: "Agree to tell every client that the network has gone on from old disks, unnoticed",
		Long: `Agree to tell every client that the network has gone on from old disks, which the nodes
did not notice. That happens if a majority of the operators restore copies of one moment,
or restore a write counter with its disk. 'noterelay node recover' marks only a merge.

Nothing happens until a majority of the operators run this at the same time, each on any
one of its nodes. Then it cannot be undone: every payer stops until it has reconciled, and
wallets flag all that is dated earlier. Read "Too many old disks" in docs/runbook.md first.`,
		Example: "  noterelay node mark-recovery --config node.toml",
	}
	timeout := cmd.Flags().Duration("timeout", time.Hour, "how long the agreement stands")
	return asAdmin(cmd, path, func(n *managedNode) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		if _, err := n.checkView(n.View(cmd.Context())); err != nil {
			return err
		}
		var wanted uint64
		for shown := ""; ; {
			marking, err := n.AgreeToMark(cmd.Context(), wanted)
			wanted = max(wanted, marking.Wanted)
			var state string
			switch {
			case err != nil:
				state = "Waiting for this node: " + command.Printable(err.Error()) + "."
			case marking.Spread == nil:
				state = n.describeAgreed(cmd.Context(), marking.Agreed)
			case !marking.Spread.Safe:
				state = "The recovery is marked, but " + errMarkUnsafe.Error() + "."
			default:
				return command.Emit(cmd, map[string]bool{"marked": true},
					"A majority of the operators has saved the mark, and the rest will. "+afterRecovery)
			}
			if state != shown {
				shown = state
				command.Progress(cmd, "Keep this running until a majority of the operators has run it too. %s", state)
			}
			if !pause.For(ctx, time.Second/2) {
				return fmt.Errorf("this node's agreement has ended. %s", state)
			}
		}
	})
}

// describeAgreed also tells of the last mark, which an operator that comes late would otherwise wait for.
func (n *managedNode) describeAgreed(ctx context.Context, agreed []int) string {
	text := fmt.Sprintf("Nothing is marked yet: it takes %d operators, and those that agree are %v.",
		n.config.Network.Majority(), agreed)
	if view, err := n.View(ctx); err == nil && view.MarkAgeMS != nil {
		minutes := *view.MarkAgeMS / time.Minute.Milliseconds()
		text += fmt.Sprintf(" If the mark of %d minutes ago is the one that you mean, end this.", minutes)
	}
	return text
}

var errMarkUnsafe = errors.New("a majority has not confirmed the recovery's mark in every shard")

// spreadMark fails unless the node's mark is safe.
func (n *managedNode) spreadMark(ctx context.Context) error {
	spread, err := n.SpreadMark(ctx)
	if err != nil {
		return fmt.Errorf("the recovery's mark may not have spread: %w", err)
	}
	if !spread.Safe {
		return errMarkUnsafe
	}
	return nil
}
