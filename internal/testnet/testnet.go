// Package testnet runs a network of real nodes inside a test's process, with
// loopback sockets and folders on disk.
package testnet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
)

const shards = 16

// A Cluster has one node for each operator. Its methods panic if the machine
// fails them. One goroutine at a time may control an operator.
type Cluster struct {
	Network *format.Network
	Token   format.Token
	Keys    []format.Key // the operators'

	dir       string
	operators []*operator
}

type operator struct {
	gate
	config node.Config
	stop   func() // nil while stopped
}

func must(err error) {
	if err != nil {
		panic(fmt.Errorf("testnet: %w", err))
	}
}

// Start creates a network, and returns once all its operators vote. Each change adjusts every node's settings.
func Start(operators int, changes ...func(*node.Config)) *Cluster {
	keys := make([]format.Key, operators)
	for i := range keys {
		keys[i] = format.GenerateKey()
	}
	return start("testnet", keys, true, changes)
}

// Reopen is Start for the network of an earlier Cluster with this name and these keys, on new ports. A change must name each node's data folder.
func Reopen(name string, keys []format.Key, changes ...func(*node.Config)) *Cluster {
	return start(name, keys, false, changes)
}

func start(name string, keys []format.Key, found bool, changes []func(*node.Config)) *Cluster {
	dir, err := os.MkdirTemp("", "testnet")
	must(err)
	c := &Cluster{dir: dir, Keys: keys}
	var cards []format.Operator
	var listeners []net.Listener
	for i := range keys {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		must(err)
		listeners = append(listeners, l)
		cards = append(cards, format.Operator{Name: fmt.Sprint("operator ", i), Key: c.Keys[i].Address(), Seeds: []string{l.Addr().String()}})
	}
	c.Network, err = format.NewNetwork(name, shards, cards)
	must(err)
	c.Token = format.IssueToken(c.Network, c.Keys[0], math.MaxUint32)
	for i, card := range cards {
		o := &operator{config: node.Config{
			Network: c.Network, Key: c.Keys[i], Listen: "127.0.0.1:0", Advertise: card.Seeds[0], Log: slog.New(slog.DiscardHandler),
			Data: filepath.Join(dir, fmt.Sprint("data", i)), Runtime: filepath.Join(dir, fmt.Sprint("runtime", i)),
		}}
		for _, change := range changes {
			change(&o.config)
		}
		if found {
			must(node.Init(o.config, 1))
		}
		c.operators = append(c.operators, o)
	}
	for i, o := range c.operators {
		o.run(listeners[i])
	}
	c.AwaitVoting()
	return c
}

// run serves on a port that is already bound, so that no other test can take it first.
func (o *operator) run(l net.Listener) {
	config := o.config
	config.Listener = func(unused net.Listener) net.Listener {
		must(unused.Close())
		return gatedListener{l, &o.gate}
	}
	config.Dial = func(ctx context.Context, _ int, address string) (net.Conn, error) {
		return o.guard(new(net.Dialer).DialContext(ctx, "tcp", address))
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := node.Run(ctx, config); !errors.Is(err, context.Canceled) {
			must(err)
		}
		_ = l.Close()
	}()
	o.stop = func() {
		cancel()
		<-ended
	}
}

// AwaitVoting returns once every operator that is neither stopped nor frozen votes.
func (c *Cluster) AwaitVoting() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for i, o := range c.operators {
		asker := c.Client(client.Options{Via: []int{i}})
		for o.stop != nil && o.frozen.Load() == nil && !asker.Status(ctx).Operators[i].Voting {
			must(ctx.Err())
			time.Sleep(5 * time.Millisecond)
		}
		asker.Close()
	}
}

// Client returns a new client, which the caller closes.
func (c *Cluster) Client(options client.Options) *client.Client {
	result, err := client.New(c.Network, c.Token, options)
	must(err)
	return result
}

// Stop stops operators, and keeps their data.
func (c *Cluster) Stop(operators ...int) {
	for _, i := range operators {
		if o := c.operators[i]; o.stop != nil {
			o.stop()
			o.stop = nil
			o.thaw()
		}
	}
}

// Restart starts stopped operators again.
func (c *Cluster) Restart(operators ...int) {
	for _, i := range operators {
		l, err := net.Listen("tcp", c.operators[i].config.Advertise)
		must(err)
		c.operators[i].run(l)
	}
}

// Freeze holds up all that operators read and write, and keeps their connections open.
func (c *Cluster) Freeze(operators ...int) {
	for _, i := range operators {
		c.operators[i].frozen.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Thaw undoes Freeze.
func (c *Cluster) Thaw(operators ...int) {
	for _, i := range operators {
		c.operators[i].thaw()
	}
}

// Close stops the network and deletes its data.
func (c *Cluster) Close() {
	for i := range c.operators {
		c.Stop(i)
	}
	must(os.RemoveAll(c.dir))
}
