package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/revoke"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/pause"
)

const (
	loopPatience   = 5 * time.Second // before a silent loop counts as stuck
	spreadPatience = 3 * time.Second // for the other operators to save a revocation
)

func (p *process) adminRoutes(cfg Config) http.Handler {
	p.meter.registry.MustRegister(stateCollector{p})
	mux, secret := http.NewServeMux(), admin.Secret(cfg.Network, cfg.Key, cfg.Index)
	mux.Handle("GET /metrics", promhttp.HandlerFor(p.meter.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /healthz", check(p.alive))
	mux.HandleFunc("GET /readyz", check(p.ready))
	mux.Handle("GET /retire", p.route((*node).serveHolding))
	mux.Handle("POST /retire", admin.Require(secret, p.route((*node).serveRetire)))
	mux.Handle("POST /revoke", admin.Require(secret, p.route((*node).serveRevoke)))
	mux.Handle("GET /", web.Handler(cfg.Network, p.route(func(n *node, r *http.Request) (any, error) { return n.view(r), nil })))
	return mux
}

func check(test func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := test(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	}
}

// route serves JSON from the running node.
func (p *process) route(serve func(*node, *http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if n := p.running.Load(); n == nil {
			http.Error(w, errNotRunning.Error(), http.StatusServiceUnavailable)
		} else if answer, err := serve(n, r); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		} else {
			web.WriteJSON(w, answer)
		}
	}
}

var errNotRunning = errors.New("the node is opening its disk, or waiting for room on it")

// alive fails only if a restart could help.
func (p *process) alive(ctx context.Context) error {
	if _, err := p.state(ctx); !errors.Is(err, errNotRunning) {
		return err
	}
	return nil
}

func (p *process) ready(ctx context.Context) error {
	s, err := p.state(ctx)
	if err != nil {
		return err
	}
	return s.ready()
}

// A state is the figures of this node alone.
type state struct {
	*node
	report
	current, wanted int
}

func (p *process) state(ctx context.Context) (*state, error) {
	s := &state{node: p.running.Load()}
	if s.node == nil {
		return nil, errNotRunning
	}
	ctx, cancel := context.WithTimeout(ctx, loopPatience)
	defer cancel()
	if !s.inbox.run(ctx, func() {
		s.Health = s.core.Health()
		s.current, s.wanted = s.core.Progress()
		s.Shards = s.cluster.health(s.Health).Shards
	}) {
		return nil, errors.New("the protocol's loop does not answer")
	}
	return s, nil
}

func (s *state) ready() error {
	switch _, retired := s.cluster.holding(); {
	case s.stopping.Load():
		return errors.New("stopping")
	case retired:
		return errors.New("retired")
	case s.current < s.wanted:
		return fmt.Errorf("catching up: %d of %d shards are current", s.current, s.wanted)
	case s.wanted == 0 && !s.votes(&s.report): // with no shards of its own, a node can still forward
		return errors.New("waiting for shards, or for the operator's other nodes")
	case s.DiskFull:
		return errors.New("the disk is nearly full, so new notes are declined")
	}
	return nil
}

func (n *node) serveHolding(*http.Request) (any, error) {
	shards, safe := n.cluster.holding()
	return admin.Holding{Operator: int(n.self.Operator), Shards: shards, SafeToStop: safe}, nil
}

func (n *node) serveRetire(r *http.Request) (any, error) {
	if err := n.cluster.retire(); err != nil {
		return nil, err
	}
	n.Log.Info("retiring")
	return n.serveHolding(r)
}

func (n *node) serveRevoke(r *http.Request) (any, error) {
	var entry revoke.Entry
	body, err := io.ReadAll(io.LimitReader(r.Body, 1024))
	err = errors.Join(err, codec.Decode(body, &entry))
	if err != nil {
		return nil, err
	}
	if err := n.revoke(entry); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), spreadPatience)
	defer cancel()
	for len(n.lacking()) > 0 && pause.For(ctx, 20*time.Millisecond) {
	}
	return admin.Spread{Unconfirmed: n.lacking()}, nil
}
