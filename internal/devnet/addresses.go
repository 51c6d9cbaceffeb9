package devnet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/transport"
)

const (
	seedsPerOperator = 4 // of an operator's nodes, that the others are told of

	// A node that stops by itself gives up its pid file a moment before its process, and so its last socket, ends.
	portsLinger = 2 * time.Second
)

// claimPorts makes sure that the nodes that are about to start can listen. A stopped network moves
// to new ports if any of its own stays taken, as all do when the folder is a copy of a running network's.
func (n *Net) claimPorts(ctx context.Context, starting []Node) error {
	running, err := Running(n.Servers())
	if err != nil {
		return err
	} else if len(running) == 0 {
		starting = n.Servers()
	}
	taken, err := awaitPorts(ctx, slices.DeleteFunc(slices.Clone(starting), func(node Node) bool { return slices.Contains(running, node) }))
	if err != nil || len(taken) == 0 {
		return err
	}
	if len(running) > 0 {
		return fmt.Errorf("%s is taken: end the program that has it, or stop the whole network, which then starts on new ports", taken[0])
	}
	network, err := files.ReadNetwork(n.NetworkFile())
	if err != nil {
		return err
	}
	return n.assignPorts(ctx, network)
}

// awaitPorts waits for the ports of stopped nodes to be closed, and returns those that stay taken.
func awaitPorts(ctx context.Context, nodes []Node) (taken []string, _ error) {
	for _, node := range nodes {
		ports, err := node.ports()
		if err != nil {
			return nil, err
		}
		taken = append(taken, ports...)
	}
	limit := time.Now().Add(portsLinger)
	err := pause.Until(ctx, pollEvery, func() (bool, error) {
		taken = slices.DeleteFunc(taken, func(address string) bool { return address == "" || isFree(address) })
		return len(taken) == 0 || time.Now().After(limit), nil
	})
	return taken, err
}

// assignPorts gives every node new ports, keeps its other settings, and writes the network file.
func (n *Net) assignPorts(ctx context.Context, network *format.Network) error {
	for operator := range network.Operators {
		if err := n.assignOperatorPorts(ctx, &network.Operators[operator], n.Operators(operator)); err != nil {
			return err
		}
		if err := assignGatewayPorts(ctx, network, &network.Operators[operator], n.GatewaysOf(operator)); err != nil {
			return err
		}
	}
	return files.WriteNetwork(n.NetworkFile(), network)
}

// assignOperatorPorts also puts the addresses on the card. Only the first node serves browsers.
func (n *Net) assignOperatorPorts(ctx context.Context, card *format.Operator, nodes []Node) error {
	addresses, err := FreeAddresses(ctx, 3*len(nodes)+1)
	if err != nil {
		return err
	}
	ports := slices.Collect(slices.Chunk(addresses, len(nodes)))
	listen, gossip, admin, web := ports[0], ports[1], ports[2], ports[3][0]
	known := min(len(nodes), seedsPerOperator)
	card.Seeds, card.Web = listen[:known], []string{"ws://" + web + transport.RelayPath}
	for i, node := range nodes {
		config, err := nodeconf.Load(node.ConfigFile())
		if err != nil {
			return err
		}
		config.Listen.Address, config.Admin.Address, config.Join = listen[i], admin[i], nil
		if i == 0 {
			config.Web.Address = web
		}
		if len(nodes) > 1 {
			config.Gossip.Address = gossip[i]
			for _, sibling := range gossip[:known] {
				config.Join = append(config.Join, nodeconf.Endpoint{Address: sibling})
			}
			config.Join = slices.DeleteFunc(config.Join, func(e nodeconf.Endpoint) bool { return e == config.Gossip })
		}
		if err := n.saveConfig(node, config); err != nil {
			return err
		}
	}
	return nil
}
