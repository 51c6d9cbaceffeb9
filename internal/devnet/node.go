package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/node/cluster"
	"noterelay.example/noterelay/internal/node/nodeconf"
)

const dataName = "data"

// A Node is one process of a local network, running or not: a node, or else a gateway.
type Node struct {
	Operator, Index int
	Dir             string // holds its configuration, log and data folder
	Gateway         bool
}

// Kind is the command that runs it.
func (n Node) Kind() string {
	if n.Gateway {
		return "gateway"
	}
	return "node"
}

func (n Node) String() string {
	if n.Operator == noOperator {
		return "the tellers' host"
	}
	return fmt.Sprintf("%s %d of operator %d", n.Kind(), n.Index, n.Operator)
}

func (n Node) file(extension string) string {
	if n.Operator == noOperator {
		return filepath.Join(n.Dir, "host"+extension)
	}
	return filepath.Join(n.Dir, "node"+extension)
}

func (n Node) pidFile() string { return n.file(".pid") }

// ConfigFile is the path of the node's configuration.
func (n Node) ConfigFile() string { return filepath.Join(n.Dir, n.Kind()+".toml") }

// DataDir is the node's data folder. It may be removed or replaced while the node is stopped.
func (n Node) DataDir() string { return filepath.Join(n.Dir, dataName) }

func (n Node) retired() bool { return errors.Is(cluster.CheckRetired(n.DataDir()), cluster.ErrRetired) }

// LogFile is the path of the node's output, over all its starts.
func (n Node) LogFile() string { return n.file(".log") }

// PID returns the id of the node's process, or 0 if it is not running.
// A copy of a running network's folder has no running nodes.
func (n Node) PID() (int, error) { return nodeconf.Holder(n.pidFile()) }

// Node returns one node. Both numbers count from 0, and must be within the network's Shape.
func (n *Net) Node(operator, index int) Node {
	return Node{Operator: operator, Index: index, Dir: filepath.Join(n.operatorDir(operator), "node-"+strconv.Itoa(index))}
}

// Operators returns all the nodes of these operators.
func (n *Net) Operators(operators ...int) []Node {
	return slices.DeleteFunc(n.Nodes(), func(node Node) bool { return !slices.Contains(operators, node.Operator) })
}

// Nodes returns every node, by operator and then by index.
func (n *Net) Nodes() (nodes []Node) {
	for operator := range n.Shape.Operators {
		for index := range n.Shape.NodesPerOperator {
			nodes = append(nodes, n.Node(operator, index))
		}
	}
	return nodes
}

// A Listing is one entry of nodes.json, or of gateways.json, where it has no data folder.
type Listing struct {
	Operator int    `json:"operator"`
	Node     int    `json:"node"`
	PID      *int   `json:"pid"` // null when stopped: to kill, 0 means the caller's whole group
	DataDir  string `json:"data_dir,omitempty"`
}

func (n *Net) writeListing() error {
	return errors.Join(n.list(listingName, n.Nodes()), n.list(gatewaysName, n.Gateways()))
}

func (n *Net) list(name string, nodes []Node) error {
	if len(nodes) == 0 {
		return nil
	}
	var list []Listing
	for _, node := range nodes {
		entry := Listing{Operator: node.Operator, Node: node.Index}
		if !node.Gateway {
			entry.DataDir = node.DataDir()
		}
		if pid, err := node.PID(); err != nil {
			return err
		} else if pid != 0 {
			entry.PID = &pid
		}
		list = append(list, entry)
	}
	// Every start and stop queues for this file, and no pid outlives a power cut.
	return writeJSON(files.ReplaceUnsynced, n.path(name), list)
}

func writeJSON(replace func(string, []byte, fs.FileMode) error, path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replace(path, append(text, '\n'), 0o644)
}
