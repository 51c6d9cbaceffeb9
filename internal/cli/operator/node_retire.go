package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/greet"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/pause"
)

const (
	seedPatience = 5 * time.Second
	addASeed     = "First add another node to your seeds in the network file, and hand that out"
	thatStays    = "that stays, in its 'nodes' or among the seeds of its own network file."
	disableFirst = "Disable its service before you delete its data: on an empty disk it would run again, under an index that a new node may get."
)

func nodeRetireCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire --config FILE",
		Short: "Hand the node's shards to the operator's other nodes, and wait until it is safe to switch off",
		Long: `Hand the node's shards to the operator's other nodes, and wait until it is safe to
switch off. The node goes on retiring after Ctrl-C or a restart. Run the command
again to keep watching. It declines unless another of the operator's seeds runs and stays.`,
		Example: "  noterelay node retire --config node.toml",
	}
	return asAdmin(cmd, path, func(n *managedNode) error {
		if err := n.checkSeeds(cmd.Context()); err != nil {
			return err
		}
		q := newQuestion()
		holding, err := n.Retire(cmd.Context())
		for shown, shownAt := -1, (time.Time{}); err == nil && !holding.SafeToStop; {
			if holding.Shards != shown && time.Since(shownAt) > time.Second {
				shown, shownAt = holding.Shards, time.Now()
				command.Progress(cmd, "Shards still on this node: %d. Keep it running until the other nodes vote in every shard.", shown)
			}
			if !pause.For(cmd.Context(), adminPoll) {
				return errors.New("stopped watching; the node is still retiring, and not yet safe to switch off")
			}
			holding, err = n.holding(cmd.Context(), q)
		}
		if err == nil { // another seed may have retired or died meanwhile
			err = n.checkSeeds(cmd.Context())
		}
		if err != nil {
			return err
		}
		return n.emitRetired(cmd, holding)
	})
}

// emitRetired leaves a node that serves browsers to its operator. Their address may be a proxy's, so no check can tell which nodes are behind it.
// Nor can a node tell which others a gateway dials, or whether a stopped one dials this one.
func (n *managedNode) emitRetired(cmd *cobra.Command, holding admin.Holding) error {
	answer := struct {
		admin.Holding
		Web             string `json:"serves_browsers_at,omitempty"`
		StoppedGateways bool   `json:"may_serve_stopped_gateways,omitempty"`
	}{holding, n.config.Web, len(n.config.Network.Gateways[n.config.Key.Address()]) > 0}
	var duties []string
	if answer.Web != "" {
		duties = append(duties, "serves browsers at "+answer.Web+". Keep it running until a web address of yours in the\n"+
			"network file leads to another node, and you have handed that file out.")
	}
	if holding.Gateways {
		duties = append(duties, "serves a gateway. Keep it running until each gateway has been started with a node\n"+thatStays)
	} else if answer.StoppedGateways {
		duties = append(duties, "may be the only one that a stopped gateway dials. See that each gateway has a node\n"+thatStays)
	}
	if len(duties) == 0 {
		return command.Emit(cmd, answer, "The node holds no shards. It is safe to switch off.\n"+disableFirst)
	}
	return command.Emit(cmd, answer, "The node holds no shards, but "+strings.Join(duties, "\nIt also ")+" Then switch it off.\n"+disableFirst)
}

// checkSeeds fails unless clients could reach an operator of several nodes without this one, and without the others that retire.
func (n *managedNode) checkSeeds(ctx context.Context) error {
	c, operator := &n.config, operatorOf(n.config)
	if c.Gossip == "" { // the node itself says that it has nobody to hand its shards to
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(c.Network.Seat(operator).Seeds), func(seed string) bool { return seed == c.Listen || seed == c.Advertise })
	if len(others) == 0 {
		return command.BadInput(errors.New("this node is its operator's only seed, and clients could not reach the operator without it.\n" + addASeed))
	}
	var failures []error
	for _, seed := range others {
		err := n.checkSeed(ctx, seed)
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", command.Printable(seed), err))
	}
	return fmt.Errorf("no other seed of this operator would be left for clients to reach it by, so keep this node running.\n%w\n%s, or start a seed that stays",
		errors.Join(failures...), addASeed)
}

// checkSeed fails unless another node of the operator answers at a seed, and stays. Only the answer tells, since a machine has many addresses.
func (n *managedNode) checkSeed(ctx context.Context, seed string) error {
	ctx, cancel := context.WithTimeout(ctx, seedPatience)
	defer cancel()
	c := &n.config
	speaker, err := greet.Speaker(ctx, c.Network, seed, operatorOf(n.config), new(format.IssueToken(c.Network, c.Key, 100)))
	if err != nil {
		return err
	}
	return checkSpeaker(speaker, c.Index)
}

func checkSpeaker(speaker *wire.Speaker, self uint32) error {
	switch {
	case speaker.Index == self:
		return errors.New("it leads to this node")
	case speaker.Retires:
		return errors.New("it retires too")
	}
	return nil
}
