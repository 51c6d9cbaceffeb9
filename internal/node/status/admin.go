package status

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/files/loopback"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/disk"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/access"
)

const majorityPatience = 3 * time.Second // for the voters to say what is revoked

// A Process is what outlasts a node that starts again on a damaged or a full disk.
type Process struct {
	Meter   *meter.Meter
	Disk    disk.Config
	Running atomic.Pointer[Node] // nil until the disk is open

	probing atomic.Pointer[time.Time] // since when, while it is not

	awaitsRoom atomic.Bool
	ranOut     atomic.Uint64
}

// RanOutOfRoom records that a write which found no room has stopped the node, or kept it from starting.
func (p *Process) RanOutOfRoom() {
	p.ranOut.Add(1)
	p.awaitsRoom.Store(true)
}

// Started records that a node runs on the disk.
func (p *Process) Started(n *Node) {
	p.awaitsRoom.Store(false)
	p.Running.Store(n)
}

// AdminRoutes serves the admin port. Requests that change the node must show the secret.
func (p *Process) AdminRoutes(net *format.Network, secret string) http.Handler {
	p.Meter.Registry.MustRegister(stateCollector{p})
	mux := admin.Routes(p.Meter.Registry, admin.Checks{Alive: p.alive, Ready: p.ready, Routable: p.routable})
	mux.Handle("GET /retire", p.route((*Node).serveHolding))
	mux.Handle("POST /retire", admin.Require(secret, p.route((*Node).serveRetire)))
	mux.Handle("GET /waiting", p.route((*Node).serveWait))
	mux.Handle("POST /recover", admin.Require(secret, p.route((*Node).serveRecover)))
	mux.Handle("POST /mark-recovery", admin.Require(secret, p.route((*Node).serveMark)))
	mux.Handle("POST /spread-mark", admin.Require(secret, p.route((*Node).serveSpreadMark)))
	mux.Handle("POST /revoke", admin.Require(secret, p.route((*Node).serveRevoke)))
	mux.Handle("POST /revoked", admin.Require(secret, p.route((*Node).serveRevoked)))
	mux.Handle("GET /", web.Handler(net, p.route((*Node).serveAdminView)))
	return mux
}

func (n *Node) serveAdminView(r *http.Request) (any, error) {
	handovers := n.Network.Generation() // first, so that the view counts no holder whom these have replaced
	view, network := n.view(wish{fresh: true, guards: r.URL.Query().Has("guard"), asked: firstAsked(r)})
	own, all := n.held(n.life), wire.ShardSet{}.Others(n.Network)
	view.Without = &web.Without{Node: network.Without(view.Operator, own).Refusals(), NodeScarce: network.Scarce(view.Operator, own)}
	if trouble := n.archive(n.life).Trouble; trouble != nil {
		view.ArchiveError = trouble.Error()
	}
	view.WebCertificate, view.Handovers = n.webCertificate(), handovers
	view.MarkAgeMS = n.markAge()
	for operator := range view.Operators {
		view.Without.Operators = append(view.Without.Operators, network.Without(operator, all).Refusals())
		view.Without.OperatorsScarce = append(view.Without.OperatorsScarce, network.Scarce(operator, all))
	}
	return viewFor(r, view), nil
}

// firstAsked is when the question began that a request repeats. A comparison can take longer than one request.
func firstAsked(r *http.Request) time.Time {
	age, _ := time.ParseDuration(r.URL.Query().Get("age")) // without one, the question is new
	return time.Now().Add(-max(age, 0))
}

// held returns the shards that the node has a replica of, current or not.
func (n *Node) held(ctx context.Context) (shards wire.ShardSet) {
	loops, _ := loop.GetAll(ctx, n.Loops, func(core *protocol.Core) (own wire.ShardSet) {
		for s := range core.Shards {
			own.Add(s.ID)
		}
		return own
	})
	for _, own := range loops {
		shards = shards.Union(own)
	}
	return shards
}

// viewFor keeps mailboxes' addresses on this machine, since the port may be open to a whole network for its metrics.
func viewFor(r *http.Request, view *web.View) *web.View {
	if !loopback.Is(r.RemoteAddr) {
		view.Redact()
	}
	return view
}

// route serves JSON from the running node.
func (p *Process) route(serve func(*Node, *http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if n := p.Running.Load(); n == nil {
			http.Error(w, errNotRunning.Error(), http.StatusServiceUnavailable)
		} else if answer, err := serve(n, r); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		} else {
			web.WriteJSON(w, answer)
		}
	}
}

var errNotRunning = errors.New("the node is opening its disk, or waiting for room on it")

func (n *Node) serveHolding(r *http.Request) (any, error) {
	asked := firstAsked(r)
	judged, advancing, held := n.judgeCopy(r.Context(), asked)
	shards, safe := n.Cluster.Holding()
	ctx, cancel := context.WithTimeout(r.Context(), majorityPatience) // a loop may be stuck
	defer cancel()
	archive, age := n.archive(ctx), time.Since(asked)
	unlisted, _ := loop.GetAll(ctx, n.Loops, func(core *protocol.Core) bool { unlisted, _ := core.Unlisted(age); return unlisted })
	archive.Unchecked = archive.Unchecked || judged == outlook.Ailing && slices.Contains(unlisted, true)
	return admin.Holding{Operator: int(n.Self.Operator), Shards: shards, SafeToStop: safe, Owes: archive.Owed+archive.Gone > 0, Unchecked: archive.Unchecked,
		Gateways: n.Server.GatewayLinks() > 0, Copy: judged, Advancing: advancing,
		ArchiveBytes: held.archived, UnreadBytes: held.unread}, nil
}

func (n *Node) serveRetire(r *http.Request) (any, error) {
	if err := n.Cluster.Retire(); err != nil {
		return nil, err
	}
	n.Log.Info("retiring")
	return n.serveHolding(r)
}

func readBody(r *http.Request, value codec.Value) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, 1024))
	return errors.Join(err, codec.Decode(body, value))
}

func (n *Node) serveRevoked(r *http.Request) (any, error) {
	var name access.Name
	if err := readBody(r, &name); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), majorityPatience)
	defer cancel()
	return n.Server.IsRevoked(ctx, name)
}

func (n *Node) serveRevoke(r *http.Request) (any, error) {
	var entry access.Revocation
	if err := readBody(r, &entry); err != nil {
		return nil, err
	}
	return n.Server.Revoke(r.Context(), entry)
}
