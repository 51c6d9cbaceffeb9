package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/greet"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/transport"
)

const seedPatience = 5 * time.Second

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
		holding, err := n.Retire(cmd.Context())
		for shown, shownAt := -1, (time.Time{}); err == nil && !holding.SafeToStop; {
			if holding.Shards != shown && time.Since(shownAt) > time.Second {
				shown, shownAt = holding.Shards, time.Now()
				progress(cmd, "Shards still on this node: %d. Keep it running.", shown)
			}
			if !pause.For(cmd.Context(), adminPoll) {
				return errors.New("stopped watching; the node is still retiring, and not yet safe to switch off")
			}
			holding, err = n.Holding(cmd.Context())
		}
		if err == nil { // another seed may have retired or died meanwhile
			err = n.checkSeeds(cmd.Context())
		}
		if err != nil {
			return err
		}
		return emit(cmd, holding, "The node holds no shards. It is safe to switch off, and to delete its data.")
	})
}

// checkSeeds fails unless clients could reach an operator of several nodes without this one, and without the others that retire.
func (n *managedNode) checkSeeds(ctx context.Context) error {
	c, operator := &n.config, operatorOf(n.config)
	if c.Gossip == "" { // the node itself says that it has nobody to hand its shards to
		return nil
	}
	const advice = "First add another node to your seeds in the network file, and hand that out"
	others := slices.DeleteFunc(slices.Clone(c.Network.Seat(operator).Seeds), func(seed string) bool { return isOneOf(ctx, seed, c.Listen, c.Advertise) })
	if len(others) == 0 {
		return badInput(errors.New("this node is its operator's only seed, and clients could not reach the operator without it.\n" + advice))
	}
	holding, err := n.Holding(ctx)
	if err != nil {
		return err
	}
	var failures []error
	for _, seed := range others {
		err := errors.New("it retires too")
		if !isOneOf(ctx, seed, holding.Retiring...) {
			err = n.dialSeed(ctx, seed)
		}
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", printable(seed), err))
	}
	return fmt.Errorf("no other seed of this operator would be left for clients to reach it by, so keep this node running.\n%w\n%s, or start a seed that stays",
		errors.Join(failures...), advice)
}

func (n *managedNode) dialSeed(ctx context.Context, seed string) error {
	ctx, cancel := context.WithTimeout(ctx, seedPatience)
	defer cancel()
	connect := func(ctx context.Context) (net.Conn, error) { return transport.DialTCP(ctx, seed) }
	conn, _, err := greet.Dial(ctx, connect, seed, n.config.Network, operatorOf(n.config))
	if err == nil {
		_ = conn.Close() // it has proved the operator's key, which is all that was asked
	}
	return err
}

// isOneOf reports whether a seed is one of some addresses, by any name.
func isOneOf(ctx context.Context, seed string, addresses ...string) bool {
	known := resolved(ctx, addresses...)
	return slices.ContainsFunc(resolved(ctx, seed), func(address string) bool { return slices.Contains(known, address) })
}

// resolved returns some addresses, and also each with its host's numbers.
func resolved(ctx context.Context, addresses ...string) []string {
	all := slices.Clone(addresses)
	for _, address := range addresses {
		host, port, _ := net.SplitHostPort(address)
		numbers, _ := net.DefaultResolver.LookupHost(ctx, host) // a name that has none matches only itself
		for _, number := range numbers {
			all = append(all, net.JoinHostPort(number, port))
		}
	}
	return all
}
