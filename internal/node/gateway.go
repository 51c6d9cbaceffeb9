package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/memory"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/gateway"
	"noterelay.example/noterelay/internal/node/heap"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/transport"
)

const (
	// DefaultGatewayConnections is how many clients a gateway serves at once, on each port.
	DefaultGatewayConnections = 100_000
	gatewayHeap               = 256 << 20 // it grows past this only with what is live
	coresPerWorker            = 2         // the handshakes of TLS run outside the workers
)

// A GatewayConfig describes one gateway. Its settings mean what those of a Config do.
type GatewayConfig struct {
	Network     *format.Network
	Key         format.Key // its own
	Appointment format.Appointment
	Nodes       []string // where its operator's nodes listen; its seeds by default

	Listen, Admin        string
	Web, WebCert, WebKey string
	Reload               <-chan os.Signal

	MaxConnections int
	SharesMachine  bool
	Limits
	StopWithin time.Duration
	Log        *slog.Logger

	SilentAfter time.Duration // for tests: how late a node may be, and still get new connections
}

// ports returns the settings that a node has too.
func (cfg GatewayConfig) ports() Config {
	return Config{Listen: cfg.Listen, Admin: cfg.Admin, Web: cfg.Web, WebCert: cfg.WebCert, WebKey: cfg.WebKey, Reload: cfg.Reload, Log: cfg.Log}
}

// Check returns a setting that would fail every start, and why.
func (cfg GatewayConfig) Check() (setting string, err error) {
	if cfg.Key.Address() != cfg.Appointment.Gateway {
		return "key", errors.New("this is not the key that the appointment names: use the one that 'noterelay gateway new' made with it")
	}
	if err := cfg.Appointment.Verify(cfg.Network); err != nil {
		return "appointment", err
	}
	if setting, err := cfg.ports().checkPorts(); err != nil {
		return setting, err
	}
	return cfg.ports().checkCertificate()
}

// TakeMemory sizes the heap of a process that runs this one gateway, until ctx ends.
func (cfg GatewayConfig) TakeMemory(ctx context.Context) {
	ceiling := memory.ForHeap(cmp.Or(cfg.Memory, math.MaxInt64))
	debug.SetMemoryLimit(ceiling)
	size := min(gatewayHeap, ceiling/2)
	plan := heap.Plan{Size: size, Budget: size * 3 / 2, Ceiling: ceiling}
	if cfg.SharesMachine {
		heap.Bound(ctx, plan, sharedGrowth)
		return
	}
	heap.Keep(ctx, plan, heap.Turn{Operator: int(cfg.Appointment.Operator), Operators: len(cfg.Network.Operators)})
}

// RunGateway serves until ctx ends.
func RunGateway(ctx context.Context, cfg GatewayConfig) error {
	if len(cfg.Nodes) == 0 {
		cfg.Nodes = cfg.Network.Seat(int(cfg.Appointment.Operator)).Seeds
	}
	port, err := transport.OpenPort(cfg.Listen)
	if err != nil {
		return err
	}
	workers, err := transport.NewWorkers(max(1, runtime.GOMAXPROCS(0)/coresPerWorker))
	if err != nil {
		return errors.Join(err, port.Close())
	}
	openUDP(port, workers, cfg.Log)
	g := gateway.New(gateway.Config{
		Network: cfg.Network, Appointment: cfg.Appointment, Deputy: &transport.Deputy{Key: tlsKeyOf(cfg.Key)},
		Nodes: cfg.Nodes, QueueBytes: cfg.queueBytes(), Log: cfg.Log, SilentAfter: cfg.SilentAfter,
	}, workers...)
	files := cmp.Or(cfg.Files, math.MaxInt32)
	sockets := files - otherFiles(files) - 4*len(workers) - g.Links()
	room := portRoom(sockets, cfg.Web != "", cmp.Or(cfg.MaxConnections, DefaultGatewayConnections), 0, cmp.Or(cfg.Memory, math.MaxInt64)/3)
	registry := meter.NewRegistry()
	g.Register(registry, room.Clients)
	room.OnFull = meter.NoPlaceCounter(registry).Inc
	expiry := promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name: "noterelay_web_certificate_expiry_timestamp_seconds", Help: "When the certificate for browsers expires, or 0 if there is none."})

	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	group, running := errgroup.WithContext(life)
	defer context.AfterFunc(ctx, func() {
		defer end()
		draining, cancel := context.WithTimeout(running, cfg.StopWithin)
		defer cancel()
		g.Drain(draining)
	})()
	group.Go(func() error { return g.Run(running) })
	entrance := transport.GatewayEntrance()
	entrance.TakeVisits(port, g.Door, g.Receptions()...)
	group.Go(func() error {
		cfg.Log.Info("serving", "operator", cfg.Appointment.Operator, "gateway", cfg.Appointment.Gateway, "listen", cfg.Listen, "max_connections", room.Clients)
		return entrance.ServeAs(running, g.Guard(port), g.Deputy, room, g.Accept)
	})
	group.Go(func() error {
		return cfg.ports().serveWeb(running, entrance, room, g.Pages(), g.Accept, func(expires time.Time) { expiry.Set(float64(expires.Unix())) })
	})
	group.Go(func() error { return serveGatewayAdmin(running, cfg.Admin, registry, g) })
	return group.Wait()
}

func serveGatewayAdmin(ctx context.Context, address string, registry *prometheus.Registry, g *gateway.Gateway) error {
	if address == "" {
		return nil
	}
	routes := admin.Routes(registry, admin.Checks{Alive: g.Alive, Ready: g.Explain, Routable: g.Explain})
	server, err := admin.Listen(address, routes)
	if err != nil {
		return fmt.Errorf("open the admin port: %w", err)
	}
	return server.Serve(ctx)
}
