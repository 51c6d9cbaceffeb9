package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/cluster"
	"noterelay.example/noterelay/internal/node/disk"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/node/serve"
	"noterelay.example/noterelay/internal/node/status"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/store"
	"noterelay.example/noterelay/internal/transport"
)

// Run serves until ctx ends or the disk fails. A node outlives a damaged or a
// full disk: it starts again by itself, and catches up before it votes.
func Run(ctx context.Context, cfg Config) error {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	process := &status.Process{Meter: meter.New(), Disk: cfg.forDisk()}
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	group, running := errgroup.WithContext(life)
	defer context.AfterFunc(ctx, func() {
		defer end()
		if n := process.Running.Load(); n != nil && cfg.StopWithin > 0 {
			stopCleanly(running, cfg, n)
		}
	})()
	if cfg.Admin != "" {
		server, err := admin.Listen(cfg.Admin, process.AdminRoutes(cfg.Network, admin.Secret(cfg.Network, cfg.Key, cfg.Index)))
		if err != nil {
			return fmt.Errorf("open the admin port: %w", err)
		}
		group.Go(func() error { return server.Serve(running) })
	}
	group.Go(func() error { return process.ProbeWhileClosed(running) })
	group.Go(func() error { return keepRunning(running, cfg, process) })
	return group.Wait()
}

func keepRunning(ctx context.Context, cfg Config, process *status.Process) error {
	for {
		err := runOnce(ctx, cfg, process)
		if store.OutOfRoom(err) {
			process.RanOutOfRoom()
		}
		err = cfg.forDisk().Recover(ctx, err)
		if err != nil || ctx.Err() != nil {
			return err
		}
		cfg.DiskIsCurrent = false
	}
}

// runOnce is one start of the protocol on one store.
func runOnce(ctx context.Context, cfg Config, process *status.Process) (err error) {
	d, err := disk.Open(cfg.forDisk())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close(err)) }()
	rules := cfg.forProtocol(d)
	rules.Revoked = new(access.List)
	rules.Tiers, err = cfg.tiers(d.Config)
	if err != nil {
		return err
	}
	cfg.recordPlace()
	l, err := loop.New(rules, d, process.Meter)
	if err != nil {
		return err
	}
	directory, err := cfg.directory()
	if err != nil {
		return fmt.Errorf("serve browsers: %w", err)
	}
	listener, err := transport.Listen(cfg.Listen)
	if err != nil {
		return err
	}
	if cfg.Listener != nil {
		listener = cfg.Listener(listener)
	}
	workers, err := transport.NewWorkers(serve.Stations())
	if err != nil {
		return errors.Join(err, listener.Close())
	}

	group, ctx := errgroup.WithContext(ctx)
	self, tlsKey := cfg.self(), tlsKeyOf(cfg.Key)
	peers := peer.New(ctx, peer.Config{Network: cfg.Network, Self: self, Key: tlsKey, Advertise: cfg.Advertise, Data: cfg.Data, Dial: cfg.Dial, Log: cfg.Log, Loop: l, Workers: workers, QueueBytes: cfg.queueBytes()})
	peers.RewriteHandovers()
	place := cfg.forCluster()
	place.Usage, place.Tables = d.Usage, d.TablesByShard
	view := cluster.New(place, l, peers)
	server := serve.New(serve.Config{
		Network: cfg.Network, Self: self, TLSKey: tlsKey, MaxConnections: cfg.MaxConnections, MaxStrangers: cfg.room().Peers / 4, QueueBytes: cfg.queueBytes(), Log: cfg.Log,
		Meter: process.Meter, Loop: l, Peers: peers, Cluster: view, Revoked: rules.Revoked,
	}, workers...)
	reports := status.New(ctx, status.Parts{Config: server.Config, Server: server, Disk: d.Config, Key: cfg.Key, ArchiveInData: cfg.archiveInData()})
	server.Health = reports.PublicHealth
	server.Pages = web.WithDirectory(web.Handler(cfg.Network, reports.WebRoutes()), func() []byte { return directory.get(ctx, server) })
	peers.Answer(peer.TopicLoad, server.AnswerLoad)

	post := func(mail host.Mail) {
		for _, letter := range mail.Peers {
			peers.Send(letter.To, letter.Envelope)
		}
		server.Answer(mail.Answers)
	}
	group.Go(func() error { return l.Run(ctx, post) })
	group.Go(func() error { return l.WatchDisk(ctx, view.Progress) })
	entrance := transport.NodeEntrance()
	group.Go(func() error { return entrance.Serve(ctx, listener, tlsKey, cfg.room(), server.Accept) })
	group.Go(func() error {
		return cfg.serveWeb(ctx, entrance, cfg.room(), server.Pages, server.Accept, reports.NoteWebCertificate)
	})
	for _, task := range []func(context.Context) error{server.Run, view.Run, d.Store.Watch, d.Scrub, server.Guard, reports.LogWaits, cfg.holdSeat} {
		group.Go(func() error { return task(ctx) })
	}
	if cfg.Gossip != "" {
		go server.Shed(ctx)
	}
	process.Started(reports)
	defer process.Running.Store(nil)
	cfg.Log.Info("serving", "operator", self.Operator, "node", cfg.Index, "listen", cfg.Listen,
		"max_connections", cfg.MaxConnections, "memory_limit_mib", cfg.Memory>>20, "open_files_limit", cfg.Files)
	return group.Wait()
}

// queueBytes is the most memory that any one queue may take.
func (l Limits) queueBytes() int64 { return cmp.Or(l.Memory, math.MaxInt64) / 10 }

func tlsKeyOf(key format.Key) ed25519.PrivateKey {
	seed := key.Seed()
	return ed25519.NewKeyFromSeed(seed[:])
}
