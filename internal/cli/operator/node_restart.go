package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/pause"
)

const (
	steadyPatience = 15 * time.Second
	movePatience   = 5 * time.Second // for an operator that lacks only some shards, as it does while they move between its loops or nodes
	sparePatience  = time.Second     // for a comparison that the answer does not need, so that it names no operator for being a moment late
)

// notVoting names the operators that do not vote, except one.
func notVoting(view web.View, except int) []string {
	return operatorsThat(view, except, func(o web.Operator) bool { return !o.Voting })
}

// lacking names those that vote without a whole copy, except one.
func lacking(view web.View, except int) []string {
	return operatorsThat(view, except, func(o web.Operator) bool { return o.Voting && o.Copy != outlook.Whole })
}

func operatorsThat(view web.View, except int, match func(web.Operator) bool) (names []string) {
	for i, o := range view.Operators {
		if match(o) && i != except {
			names = append(names, fmt.Sprintf("%d (%s)", i, command.Printable(o.Name)))
		}
	}
	return names
}

// describeOthers says what all the operators but one lack for writes.
func describeOthers(view web.View, except int) string {
	text := ""
	list := func(title string, names []string) {
		if len(names) > 0 {
			text += " " + title + ": " + strings.Join(names, ", ") + "."
		}
	}
	list("Not voting", notVoting(view, except))
	list("Cut off from a majority", operatorsThat(view, except, func(o web.Operator) bool { return o.Voting && o.Writable < view.Shards }))
	list("Catching up or stopping", operatorsThat(view, except, func(o web.Operator) bool { return o.Voting && o.Unsteady }))
	list("Without a whole, checked copy of the history", lacking(view, except))
	list("Disk full", operatorsThat(view, except, func(o web.Operator) bool { return o.DiskFull }))
	for i, o := range view.Operators {
		if o.Copy == outlook.Whole && i != except {
			text += describeUnread(fmt.Sprint("operator ", i), o.ArchiveBytes, o.UnreadBytes)
		}
	}
	return text
}

// An absence is what the stop of a node, or of a seat, would cost.
type absence struct {
	refused outlook.Refusals
	scarce  int // shards, of which no majority would have a whole copy
}

func withoutNode(w *web.Without) absence { return absence{w.Node, w.NodeScarce} }

func withoutSeat(seat int) func(*web.Without) absence {
	return func(w *web.Without) absence { return absence{w.Operators[seat], w.OperatorsScarce[seat]} }
}

// withoutAll is never safe, so it has steadyView wait for every operator's check.
func withoutAll(*web.Without) absence { return absence{scarce: 1} }

// steadyView is view, but while a stop would be refused it gives operators that have just started some time to fetch what they missed, and to check their archives.
// A comparison that is getting on uses up none of that time.
func (n *managedNode) steadyView(ctx context.Context, stop func(*web.Without) absence) (web.View, error) {
	for q := newQuestion(); ; {
		view, err := n.checkView(n.GuardedView(ctx, q.since()))
		q.note(slices.ContainsFunc(view.Operators, func(o web.Operator) bool { return o.Advancing }))
		comparing := slices.ContainsFunc(view.Operators, func(o web.Operator) bool { return o.Comparing })
		if err != nil || stop(view.Without) == (absence{}) && (!comparing || time.Since(q.asked) > sparePatience) {
			return view, err
		}
		settling := comparing || slices.ContainsFunc(view.Operators, func(o web.Operator) bool {
			return o.Unsteady && o.Writable == view.Shards || o.Copy == outlook.Ailing && o.Owed == 0 && !o.ArchiveFailing
		})
		moving := time.Since(q.asked) < movePatience && slices.ContainsFunc(view.Operators, func(o web.Operator) bool {
			return o.Writable > 0 && o.Writable < view.Shards
		})
		if !settling && !moving || q.idle() > steadyPatience || !pause.For(ctx, adminPoll) {
			return view, nil
		}
	}
}

func nodeMayRestartCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "may-restart --config FILE",
		Short: "Say whether writes would go on if this node stopped now",
		Long: `Say whether writes would go on if this node stopped now: that is, whether in every
shard a majority of operators would still vote, reach each other, have room for notes, and
hold a whole, checked copy of the history.
The exit status is 0 if so, and 1 if not. It waits up to 15 s for one that is catching up,
and up to 5 minutes while the operators get on with comparing their copies.

It reserves nothing. Two operators that ask at the same moment may both hear yes.`,
		Example: "  noterelay node may-restart --config node.toml && systemctl reboot",
	}
	return asAdmin(cmd, path, func(n *managedNode) error {
		view, err := n.steadyView(cmd.Context(), withoutNode)
		if err != nil {
			return err
		}
		others, refused := len(view.Operators)-1-len(notVoting(view, view.Operator)), view.Without.Node
		safe := withoutNode(view.Without) == absence{}
		answer := map[string]any{"safe": safe, "other_voters": others, "needed": view.Needed,
			"shards_without_majority": refused.NoMajority, "shards_without_room": refused.NoRoom, "shards_with_too_few_copies": view.Without.NodeScarce}
		count := fmt.Sprintf("%d other operators vote, and writes need %d.", others, view.Needed) + describeOthers(view, view.Operator)
		if safe {
			return command.Emit(cmd, answer, "It is safe to restart this node. "+count)
		}
		if err := command.Emit(cmd, answer, "It is NOT safe to restart this node. "+count); err != nil {
			return err
		}
		return fmt.Errorf("%s. If it cannot wait, stop it with SIGTERM and never with SIGKILL", whyUnsafe(view))
	})
}

func whyUnsafe(view web.View) string {
	switch refused := view.Without.Node; {
	case refused == outlook.Refusals{}:
		return "until it is back, too few operators would have all the history"
	case refused.NoMajority > 0:
		return fmt.Sprintf("until it is back, there would be no majority of operators that are caught up and reach each other, in %d of %d shards", refused.NoMajority, view.Shards)
	case refused.NoRoom > view.NoRoom:
		return fmt.Sprintf("until it is back, too few operators would have room for new notes, in %d of %d shards", refused.NoRoom, view.Shards)
	}
	return "new notes are refused with it or without it, since too many disks are full. Recipients could go on consuming"
}

// checkWithoutSeat fails if writes would stop while a seat's new holder catches up, or if history would be left on too few disks.
// Disks that refuse notes already are no reason to leave a seat with a stolen key.
func checkWithoutSeat(view web.View, seat int, riskHistory bool) error {
	switch refused := view.Without.Operators[seat]; {
	case refused.NoMajority > 0:
		return fmt.Errorf("too few operators would be left to vote, so nothing was signed.%s", describeOthers(view, seat))
	case refused.NoRoom > view.NoRoom:
		return fmt.Errorf("too few operators would be left with room for notes, so nothing was signed.%s", describeOthers(view, seat))
	case view.Without.OperatorsScarce[seat] > 0 && !riskHistory:
		return fmt.Errorf("too few operators would be left with all the history, so nothing was signed.%s\n"+
			"Wait until 'noterelay node ready' passes at those. If the seat's key is stolen, or its new holder keeps its disks, add --risk-history", describeOthers(view, seat))
	}
	return nil
}

func nodeRecoverCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover --config FILE",
		Short: "Agree to merge all disks, after too many operators have lost or restored theirs",
		Long: `Agree to merge all the disks there are, after more than a minority of operators have
lost or restored theirs. Nothing happens until every operator runs this, on each of
its nodes, at the same time. It ends once all of them vote again, and names those
whose copies are not yet whole.

Whatever is on any node's disk survives. If a node is down, or has a store that it
cannot read, the merge waits, and this names it. A write that only the lost disks
held is gone, although it was confirmed. So a merge is marked, and every payer then
stops until it has reconciled. If no merge is needed, this says so and marks nothing.
Read "Too many old disks" in docs/runbook.md first.`,
		Example: "  noterelay node recover --config node.toml",
	}
	timeout := cmd.Flags().Duration("timeout", time.Hour, "how long the agreement stands")
	return asAdmin(cmd, path, func(n *managedNode) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		var agreed agreement
		for shown := ""; ; {
			view, err := n.View(cmd.Context())
			state := ""
			if err != nil { // the node may be starting, and the others would wait for it in vain if this ended
				state = "Waiting for this node: " + command.Printable(err.Error()) + "."
			} else if err := n.own(view.Operator); err != nil {
				return err
			} else if absent := notVoting(view, -1); len(absent) > 0 {
				agreed.began = cmp.Or(agreed.began, time.Now())
				state = "Not voting: " + strings.Join(absent, ", ") + "." + n.agree(cmd.Context())
			} else if !agreed.ledToMerge(view) {
				return n.emitRecovered(cmd, view, agreed)
			} else if err := n.spreadMark(cmd.Context()); err != nil { // to the shards that needed no merge
				state = "All operators vote, but " + command.Printable(err.Error()) + "."
			} else {
				return n.emitRecovered(cmd, view, agreed)
			}
			if state != shown {
				shown = state
				command.Progress(cmd, "Keep this running until every operator has run it too. %s", state)
			}
			if !pause.For(ctx, time.Second) {
				return fmt.Errorf("this node's agreement has ended before the recovery did. %s", state)
			}
		}
	})
}

// emitRecovered has the copies checked first. If that fails, the view in which all vote calls none whole.
func (n *managedNode) emitRecovered(cmd *cobra.Command, view web.View, agreed agreement) error {
	if checked, err := n.steadyView(cmd.Context(), withoutAll); err == nil {
		view = checked
	}
	text, names := "All operators vote.", operatorsThat(view, -1, func(o web.Operator) bool { return o.Copy != outlook.Whole })
	if len(names) > 0 {
		text += " These still count as lost disks, until 'noterelay node ready' passes there: " + strings.Join(names, ", ") + "."
	}
	recovered, advice := agreed.ledToMerge(view), nothingToRecover
	if recovered {
		advice = afterRecovery
	}
	return command.Emit(cmd, map[string]bool{"recovered": recovered, "copies_whole": len(names) == 0}, text+" "+advice)
}

// agree renews the node's consent, and returns any lines that say what the recovery waits for.
func (n *managedNode) agree(ctx context.Context) string {
	switch wait, err := n.AgreeToRecover(ctx); {
	case err != nil:
		return "\nThis node has not taken the agreement: " + command.Printable(err.Error()) + "."
	case wait != nil:
		return "\n" + command.Printable(wait.Text) + "\n" + command.Printable(wait.Advice)
	}
	return ""
}
