package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/node/web"
)

// afterRecovery is what people must do once confirmed writes may have been lost.
const afterRecovery = "Every operator must repeat its latest 'token revoke' and 'gateway revoke' commands, since the lost writes may include those. " +
	"Have each account's auditor run 'noterelay audit'."

const nothingToRecover = "This command merged nothing and marked nothing. If three or more operators have gone on from old disks " +
	"with no recovery, one must run 'noterelay node mark-recovery'."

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
		Short: "Tell every client that the network has gone on from old disks, which the nodes did not notice",
		Long: `Tell every client that the network has gone on from old disks, which the nodes did
not notice. That happens if a majority of the operators restore copies of one moment,
or restore a write counter with its disk. 'noterelay node recover' marks only a merge.

One operator suffices, and it cannot be undone. Every payer then stops until it has
reconciled, and wallets flag all that is dated before now. Read "Too many old disks"
in docs/runbook.md first.`,
		Example: "  noterelay node mark-recovery --config node.toml",
	}
	return asAdmin(cmd, path, func(n *managedNode) error {
		if err := n.markRecovery(cmd.Context()); err != nil {
			return fmt.Errorf("%w. Repeat this once a majority votes", err)
		}
		return command.Emit(cmd, map[string]bool{"marked": true}, "A majority of the operators has saved the mark, and the rest will. "+afterRecovery)
	})
}

// markRecovery fails unless the mark is safe.
func (n *managedNode) markRecovery(ctx context.Context) error {
	spread, err := n.MarkRecovery(ctx)
	if err != nil {
		return fmt.Errorf("the recovery may not be marked: %w", err)
	}
	if !spread.Safe {
		return errors.New("a majority has not confirmed the recovery's mark in every shard")
	}
	return nil
}
