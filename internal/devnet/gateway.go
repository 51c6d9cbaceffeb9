package devnet

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strconv"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/transport"
)

// MaxGatewaysPerOperator is the most gateways that one operator runs.
const MaxGatewaysPerOperator = 16

// Gateways returns every gateway, by operator and then by index.
func (n *Net) Gateways() (gateways []Node) {
	for operator := range n.Shape.Operators {
		for index := range n.Shape.GatewaysPerOperator {
			dir := filepath.Join(n.operatorDir(operator), "gateway-"+strconv.Itoa(index))
			gateways = append(gateways, Node{Operator: operator, Index: index, Dir: dir, Gateway: true})
		}
	}
	return gateways
}

// Servers returns the nodes, and then the gateways.
func (n *Net) Servers() []Node { return slices.Concat(n.Nodes(), n.Gateways()) }

// GatewaysOf returns an operator's gateways.
func (n *Net) GatewaysOf(operator int) []Node {
	return slices.DeleteFunc(n.Gateways(), func(g Node) bool { return g.Operator != operator })
}

func (n *Net) createGateways(network *format.Network) error {
	for _, g := range n.Gateways() {
		config := nodeconf.Gateway{
			Network: "../../../network.toml", Key: "gateway.key", PIDFile: filepath.Base(g.pidFile()), SharesMachine: !n.Shape.AsDeployed,
			Listen: nodeconf.Endpoint{Address: "127.0.0.1:1"}, // until assignPorts
		}
		key, err := newKey(filepath.Join(g.Dir, config.Key))
		if err != nil {
			return err
		}
		if err := n.appoint(network, g, key.Address(), &config); err != nil {
			return err
		}
	}
	return nil
}

func (n *Net) appoint(network *format.Network, g Node, key format.Address, config *nodeconf.Gateway) error {
	operator, err := files.ReadKey(n.OperatorKeyFile(g.Operator))
	if err != nil {
		return err
	}
	config.Appointment = format.Appoint(network, operator, key)
	return config.Save(g.ConfigFile())
}

// reappoint lets a gateway start although its operator's key has been replaced.
func (n *Net) reappoint(g Node) error {
	network, networkErr := files.ReadNetwork(n.NetworkFile())
	config, configErr := nodeconf.LoadGateway(g.ConfigFile())
	if err := errors.Join(networkErr, configErr); err != nil || config.Appointment.Verify(network) == nil {
		return err
	}
	return n.appoint(network, g, config.Appointment.Gateway, config)
}

// assignGatewayPorts lists the gateways, and puts them on the card for browsers.
func assignGatewayPorts(ctx context.Context, network *format.Network, card *format.Operator, gateways []Node) error {
	holder := network.Tenure(network.OperatorOf(card.Key)).Key
	delete(network.Gateways, holder)
	for i, g := range gateways {
		config, configErr := nodeconf.LoadGateway(g.ConfigFile())
		ports, portsErr := FreeAddresses(ctx, 3)
		if err := errors.Join(configErr, portsErr); err != nil {
			return err
		}
		config.Listen.Address, config.Web.Address, config.Admin.Address = ports[0], ports[1], ports[2]
		network.Gateways[holder] = append(network.Gateways[holder], config.Listen.Address)
		card.Web = slices.Insert(card.Web, i, "ws://"+config.Web.Address+transport.RelayPath)
		if err := config.Save(g.ConfigFile()); err != nil {
			return err
		}
	}
	return nil
}

// awaitGateways returns once every gateway takes connections.
func (n *Net) awaitGateways(ctx context.Context) error {
	for _, g := range n.Gateways() {
		port, err := g.Admin()
		if err != nil {
			return err
		}
		if err := pause.Until(ctx, pollEvery, func() (bool, error) {
			if pid, err := g.PID(); pid == 0 {
				return false, errors.Join(err, g.failure())
			}
			return port.Ready(ctx) == nil, nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// ports returns the addresses that a process listens on, with its admin port first. Some may be empty.
func (n Node) ports() ([]string, error) {
	if n.Gateway {
		config, err := nodeconf.LoadGateway(n.ConfigFile())
		if err != nil {
			return nil, err
		}
		return []string{config.Admin.Address, config.Listen.Address, config.Web.Address}, nil
	}
	config, err := nodeconf.Load(n.ConfigFile())
	if err != nil {
		return nil, err
	}
	return []string{config.Admin.Address, config.Listen.Address, config.Gossip.Address, config.Web.Address}, nil
}

// Admin returns a client of the process's admin port, which can only read.
func (n Node) Admin() (admin.Client, error) {
	ports, err := n.ports()
	if err != nil {
		return admin.Client{}, err
	}
	return admin.Client{Address: ports[0]}, nil
}
