// Package devnet runs a whole network on this machine: each node is a process
// of its own on a loopback port, and everything is kept in one folder.
//
//	network.toml  token  treasury.toml  auditor.key  bank.key  desks/0.key  desks/0.recovery ...
//	tellers/{0.key, ..., host.log, host.pid, state/}  tellers.recovery/
//	nodes.json    the nodes, with their pids and data folders
//	gateways.json the gateways, if it has any
//	devnet.json   the Shape; written last, so it marks a finished folder
//	operators/0/operator.key
//	operators/0/node-0/{node.toml, node.log, node.pid, data/}
//	operators/0/gateway-0/{gateway.toml, gateway.key, node.log, node.pid}
//
// Call Create or Open, then Up. A Net is safe for concurrent use, and several
// processes may open one folder.
package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"noterelay.example/noterelay/internal/format"
)

// MaxNodesPerOperator is the most nodes that one operator runs.
const MaxNodesPerOperator = 200

const (
	shapeName    = "devnet.json"
	listingName  = "nodes.json"
	gatewaysName = "gateways.json"
	boundName    = "desks.bound"
)

// ErrNoNetwork is Open's error for a folder that holds no network.
var ErrNoNetwork = errors.New("holds no local network")

// A Shape is what is fixed when a network is created.
type Shape struct {
	Operators        int    `json:"operators"`
	NodesPerOperator int    `json:"nodes_per_operator"`
	Desks            int    `json:"desks"`
	Tellers          int    `json:"tellers"`
	Shards           int    `json:"shards"`
	AsDeployed       bool   `json:"as_deployed,omitempty"`  // each node takes its memory as if it had the machine to itself
	HotWindowS       uint32 `json:"hot_window_s,omitempty"` // the nodes' setting
	Disposable       bool   `json:"disposable"`             // keep the write counters in the folder too, so that removing it leaves nothing

	GatewaysPerOperator int `json:"gateways_per_operator,omitempty"`
}

// DefaultShape returns the shape that `dev up` creates without flags.
func DefaultShape() Shape {
	return Shape{Operators: 5, NodesPerOperator: 1, Desks: 60, Tellers: format.DefaultTellers, Shards: 1024}
}

// Check checks the shape's limits.
func (s Shape) Check() error {
	within := func(what string, count, least, most int) error {
		if count < least || count > most {
			return fmt.Errorf("ask for %d to %d %s, not %d", least, most, what, count)
		}
		return nil
	}
	if s.GatewaysPerOperator < 0 || s.GatewaysPerOperator > MaxGatewaysPerOperator {
		return fmt.Errorf("ask for 0 to %d gateways per operator, not %d", MaxGatewaysPerOperator, s.GatewaysPerOperator)
	}
	return errors.Join(
		within("operators", s.Operators, 1, format.MaxOperators),
		within("nodes per operator", s.NodesPerOperator, 1, MaxNodesPerOperator),
		within("desks", s.Desks, 1, format.MaxPartitions-s.Tellers),
		within("tellers", s.Tellers, 0, format.MaxTellers),
		within("shards", s.Shards, 1, format.MaxShards))
}

// Options says how this process starts nodes. The zero value is ready to use.
type Options struct {
	// Program is the noterelay executable. The default is the running one.
	Program string
	// Command replaces `Program node run --config FILE`. The process that it
	// starts must itself hold the configuration's pid file (nodeconf.HoldPIDFile),
	// which is how it is found and signalled.
	Command func(Node) *exec.Cmd
	// CPUs lists, by operator, the CPUs that its nodes are pinned to. GOMAXPROCS follows.
	CPUs [][]int
	// Loops are the counts of loops that the nodes get, in turn. See SetLoops.
	Loops []int
	// Detached nodes outlive this process. Others die with it.
	Detached bool
	// OwnTellers says that the caller runs the tellers, so that Up starts no host.
	OwnTellers bool
}

// A Net is a local network's folder.
type Net struct {
	Dir   string // absolute
	Shape Shape
	Older bool // a release without tellers made it

	options Options
}

// Open opens the network in dir, which may be a copy. It starts nothing.
func Open(dir string, options Options) (*Net, error) {
	n, err := newNet(dir, options)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(n.path(shapeName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", dir, ErrNoNetwork)
	} else if err != nil {
		return nil, err
	}
	var stated struct{ Tellers *int }
	if err := errors.Join(json.Unmarshal(text, &n.Shape), json.Unmarshal(text, &stated), n.Shape.Check()); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", n.path(shapeName), err)
	}
	n.Older = stated.Tellers == nil
	return n, nil
}

func newNet(dir string, options Options) (n *Net, err error) {
	if options.Program == "" {
		options.Program, err = os.Executable()
		if err != nil {
			return nil, err
		}
	}
	if options.Command == nil {
		options.Command = func(node Node) *exec.Cmd {
			return exec.Command(options.Program, node.Kind(), "run", "--config", node.ConfigFile())
		}
	}
	dir, err = filepath.Abs(dir)
	return &Net{Dir: dir, options: options}, err
}

// NetworkFile is the path of the network file.
func (n *Net) NetworkFile() string { return n.path("network.toml") }

// TokenFile is the path of an access token whose rate is as good as unlimited.
func (n *Net) TokenFile() string { return n.path("token") }

// AccountFile is the path of the treasury's descriptor, which lists the desks, and then the tellers.
func (n *Net) AccountFile() string { return n.path("treasury.toml") }

// AuditorKeyFile is the path of the key of the treasury's auditor.
func (n *Net) AuditorKeyFile() string { return n.path("auditor.key") }

// BankKeyFile is the path of the key of the treasury's bank.
func (n *Net) BankKeyFile() string { return n.path("bank.key") }

// DeskKeyFile is the path of a desk's key.
func (n *Net) DeskKeyFile(desk int) string { return n.path("desks", strconv.Itoa(desk)+".key") }

// OperatorKeyFile is the path of an operator's key, which can sign more tokens.
func (n *Net) OperatorKeyFile(operator int) string {
	return filepath.Join(n.operatorDir(operator), "operator.key")
}

func (n *Net) operatorDir(operator int) string { return n.path("operators", strconv.Itoa(operator)) }

func (n *Net) path(names ...string) string { return filepath.Join(n.Dir, filepath.Join(names...)) }
