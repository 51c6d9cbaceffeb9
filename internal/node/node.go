// Package node runs the protocol on a real machine.
//
// A note's way, in order:
//
//	accept.go    telling clients from peers
//	client.go    reading a client's frames
//	request.go   checking and pricing each request
//	share.go     what one token may have of the node
//	inbox.go     the queues in front of the loop
//	loop.go      the one goroutine that owns the protocol, and the one that syncs its rounds
//	link.go      the way to a peer
//	replies.go   the way back to a client
//	scribe.go    one writer for many small replies
//
// The process and its disk:
//
//	process.go   starting again, and the graceful stop
//	node.go      one start
//	disk.go      the data folder: damage, free space and the scrub
//	witness.go   the write counter that reveals a restored disk
//	pulse.go     answering pings while the loop is busy
//	memory.go    steering the collector
//	crowd.go     resting between turns on a crowded machine
//
// An operator of many nodes:
//
//	cluster.go   this node's view of them
//	plan.go      deciding which shards it holds
//	health.go    counting the shards that the operator votes in
//	retire.go    giving all of them up
//	siblings.go  gossip among the operator's nodes
//	seeds.go     finding them, whichever are lost
//	number.go    giving a new one its number
//	steer.go     sending clients to a better node
//	directory.go where the other operators' nodes and shards are
//
// Browsers and administrators:
//
//	web.go       the port for browsers
//	admin.go     the port for administrators
//	meter.go     counting traffic
//	metrics.go   the gauges
//	notice.go    the topics on which nodes talk outside the protocol
//	ask.go       questions between nodes
//	revoke.go    spreading and enforcing revoked tokens
//	report.go    how this node, its operator and the others are doing
//	live.go      the live page's figures, and who sees which
package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	crand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/placement"
	"noterelay.example/noterelay/internal/store"
	"noterelay.example/noterelay/internal/transport"
)

// DefaultMaxConnections is how many clients a node serves at once.
const DefaultMaxConnections = 50_000

// Config describes one node.
type Config struct {
	Network *format.Network
	Key     format.Key // the operator's
	Index   uint32     // the node's number within its operator

	Listen    string        // host:port for clients and peers
	Advertise string        // what others dial; Listen by default
	Gossip    string        // host:port for the operator's own nodes; empty if it has only this one
	Join      []string      // the gossip addresses of some of them
	Grace     time.Duration // that a silent one keeps its shards

	Web             string // host:port for browsers; empty for none
	WebCert, WebKey string // PEM files, which make that HTTPS
	Admin           string // host:port for metrics, health and administration; empty for none

	Data          string
	Runtime       string // the folder of the write counter; the machine's by default
	DiskIsCurrent bool   // the administrator's statement

	MailboxQuota   uint64
	MaxConnections int
	StopWithin     time.Duration // for answering the writes under way, once told to stop
	Log            *slog.Logger
	Machine
}

// Machine replaces parts of the machine, for tests. No setting reaches it.
type Machine struct {
	FS       vfs.FS
	Dial     func(ctx context.Context, operator int, addr string) (net.Conn, error)
	Listener func(net.Listener) net.Listener

	ScrubEvery time.Duration
}

// A node is one start of the protocol on one store.
type node struct {
	Config
	*process
	life    context.Context // ends with this start
	self    wire.NodeID
	tlsKey  ed25519.PrivateKey
	store   *store.Store
	witness *witness
	core    *protocol.Core // only the loop may touch it
	pulse   pulse
	inbox   *inbox
	clients *clients
	links   *links
	cluster *cluster

	questions questions
	reports   reports
	revoked   *revocations
}

func newNode(cfg Config) (*node, error) {
	operator := cfg.Network.OperatorOf(cfg.Key.Address())
	if operator < 0 {
		return nil, errors.New("the key is not that of any operator in the network file")
	}
	if cfg.Gossip != "" {
		cfg.Advertise = cmp.Or(cfg.Advertise, cfg.Listen)
	}
	cfg.Grace, cfg.MaxConnections = cmp.Or(cfg.Grace, placement.DefaultGrace), cmp.Or(cfg.MaxConnections, DefaultMaxConnections)
	cfg.FS, cfg.Log = cmp.Or(cfg.FS, vfs.Default), cmp.Or(cfg.Log, slog.Default())
	if cfg.Dial == nil {
		cfg.Dial = dialPeer
	}
	seed := cfg.Key.Seed()
	return &node{Config: cfg, self: wire.NodeID{Operator: uint8(operator), Index: cfg.Index}, tlsKey: ed25519.NewKeyFromSeed(seed[:])}, nil
}

func (n *node) protocolConfig() protocol.Config {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // documented never to fail
	return protocol.Config{
		Network: n.Network, Key: n.Key, Self: n.self, Disk: n.store, Rand: rand.New(rand.NewChaCha8(seed)),
		DiskIsCurrent: n.DiskIsCurrent, MailboxQuota: n.MailboxQuota,
	}
}

// Init creates the first disk of one of an operator's first nodes. Nothing else
// makes a disk current without catching up, so an empty folder never looks like a new network.
func Init(cfg Config, nodes int) (err error) {
	n, err := newNode(cfg)
	if err != nil {
		return err
	}
	if int(cfg.Index) >= nodes {
		return fmt.Errorf("node %d is not one of the first %d: start it without this step, and it will take its share", cfg.Index, nodes)
	}
	if names, _ := n.FS.List(n.Data); len(names) > 0 {
		return fmt.Errorf("%s is not empty: a node's first disk is made only once", n.Data)
	}
	n.process = &process{meter: newMeter()}
	if err := n.openDisk(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.closeDisk()) }()
	shards, err := n.foundPlacement(nodes)
	if err != nil {
		return err
	}
	round, err := protocol.Found(n.protocolConfig(), shards)
	if err != nil {
		return err
	}
	return n.save(n.store.Seal(), round.Stamp)
}

func (n *node) run(ctx context.Context) (err error) {
	if err := n.openDisk(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.closeDisk()) }()
	if err := guard(n.startCore); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", n.Listen)
	if err != nil {
		return err
	}
	if n.Listener != nil {
		listener = n.Listener(listener)
	}
	group, ctx := errgroup.WithContext(ctx)
	n.inbox, n.clients, n.links, n.cluster = newInbox(), newClients(), newLinks(ctx, n), newCluster(n)
	n.life, n.revoked, n.questions.room = ctx, n.loadRevocations(), semaphore.NewWeighted(maxAnswering)
	group.Go(func() error {
		return transport.Serve(ctx, listener, n.tlsKey, n.MaxConnections, func(c *transport.Conn) { n.accept(ctx, c) })
	})
	group.Go(func() error { return n.serveWeb(ctx) })
	group.Go(func() error { return n.loop(ctx) })
	group.Go(func() error { return n.cluster.run(ctx) })
	group.Go(func() error { return n.watchDisk(ctx) })
	group.Go(func() error { return n.store.Watch(ctx) })
	group.Go(func() error { return n.scrub(ctx) })
	group.Go(func() error { return n.spreadRevocations(ctx) })
	n.running.Store(n)
	defer n.running.Store(nil)
	n.Log.Info("serving", "operator", n.self.Operator, "node", n.Index, "listen", n.Listen)
	return group.Wait()
}

func (n *node) startCore() (err error) {
	cfg := n.protocolConfig()
	cfg.Witness, err = n.witness.read()
	if err != nil {
		return err
	}
	n.core, err = protocol.Start(cfg)
	if err != nil {
		return err
	}
	switch {
	case n.core.Verdict == wire.Bad:
		n.Log.Warn("the data folder is empty, or older than what this machine saved; catching up before voting")
	case n.core.Verdict == wire.Unproven && !n.DiskIsCurrent:
		n.Log.Warn("the write counter is gone, so the data folder may be old; catching up before voting")
	}
	return nil
}
