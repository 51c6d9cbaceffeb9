package operator

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
)

// afterRecovery is what people must do once confirmed writes may have been lost.
const afterRecovery = "Every operator must repeat its latest 'noterelay token revoke' commands, since the lost writes may include those. " +
	"Have each account's auditor run 'noterelay audit'."

func nodeMarkRecoveryCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mark-recovery --config FILE",
		Short: "Tell every client that the network has gone on from old disks, which the nodes did not notice",
		Long: `Tell every client that the network has gone on from old disks, which the nodes did
not notice. That happens if a majority of the operators restore copies of one moment,
or restore a write counter with its disk. 'noterelay node recover' does this by itself.

One operator suffices, and it cannot be undone. Every payer then stops until it has
reconciled, and wallets flag all that is dated before now. Read "Too many old disks"
in docs/runbook.md first.`,
		Example: "  noterelay node mark-recovery --config node.toml",
	}
	return asAdmin(cmd, path, func(n *managedNode) error {
		spread, err := n.MarkRecovery(cmd.Context())
		if err != nil {
			return fmt.Errorf("the recovery may not be marked: %w", err)
		}
		if !spread.Safe {
			return errors.New("this node has the mark and passes it on, but a majority has not confirmed it in every shard. " +
				"Repeat this once a majority votes")
		}
		return command.Emit(cmd, spread, "A majority of the operators has saved the mark, and the rest will. "+afterRecovery)
	})
}
