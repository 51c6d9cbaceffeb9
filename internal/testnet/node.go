package testnet

import (
	"context"
	"net"
	"strings"
	"sync"

	"noterelay.example/noterelay/internal/node"
)

// A Node is one node of a Cluster. Its Config may be changed while it is stopped.
type Node struct {
	node.Config
	gate gate

	cancel func()
	ended  chan struct{}
	err    error

	mu  sync.Mutex
	log strings.Builder
}

// Start runs the node until Stop, or until it fails.
func (n *Node) Start() {
	config := n.Config
	config.Listener = func(l net.Listener) net.Listener { return gatedListener{l, &n.gate} }
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, _ int, address string) (net.Conn, error) {
			return n.gate.guard(new(net.Dialer).DialContext(ctx, "tcp", address))
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.cancel, n.ended = cancel, make(chan struct{})
	go func() {
		defer close(n.ended)
		n.err = node.Run(ctx, config)
	}()
}

// Stop stops the node if it runs, and keeps its data.
func (n *Node) Stop() {
	if n.cancel != nil {
		n.cancel()
		<-n.ended
		n.gate.thaw()
	}
}

// Freeze holds up all that the node reads and writes but its gossip, and keeps its connections open.
func (n *Node) Freeze() { n.gate.frozen.CompareAndSwap(nil, new(make(chan struct{}))) }

// Running reports whether the node has been started, and has neither been stopped nor failed since.
func (n *Node) Running() bool {
	select {
	case <-n.ended:
		return false
	default:
		return n.cancel != nil
	}
}

// Err returns why a node that is not running failed, or nil if it was stopped.
func (n *Node) Err() error { return n.err }

// Write adds to the node's log.
func (n *Node) Write(p []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.log.Write(p)
}

// Logged returns the node's log.
func (n *Node) Logged() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.log.String()
}

// ClearLog empties it.
func (n *Node) ClearLog() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.log.Reset()
}
