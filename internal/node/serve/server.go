// Package serve is a node's side of its clients' connections: it admits them, checks and prices their
// requests, passes those to the loop, and writes the replies.
package serve

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
	"noterelay.example/noterelay/internal/node/cluster"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/node/turn"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/transport"
)

// Config is what a Server is made from.
type Config struct {
	Network        *format.Network
	Self           wire.NodeID
	MaxConnections int
	MaxStrangers   int   // dialers at once whose keys hold no seat, as far as this node knows
	QueueBytes     int64 // lowers the limit of each queue, on a small machine
	Log            *slog.Logger
	Meter          *meter.Meter
	Loop           *loop.Loop
	Peers          *peer.Peers
	Cluster        *cluster.Cluster
	Revoked        *access.List
}

// A Server is the open client connections.
type Server struct {
	Config
	// Health answers a client's Status. Set it before the first Accept.
	Health func(context.Context) wire.Health

	strangers transport.Lobby
	frames    *frames
	began     time.Time
	stations  []*station
	laggards  atomic.Int64 // tokens that have unread replies
	peersMet  atomic.Uint64
	tokens    *lru.Cache[format.Token, *format.Tenure] // whose signatures have been checked
	stopping  atomic.Bool
	unsure    atomic.Pointer[wire.Problem] // until it knows the revocations

	mu     sync.RWMutex
	byID   map[uint64]*client
	local  map[uint64]chan codec.Value // the node's own calls
	last   uint64
	shares *lru.Cache[access.Name, *share]
}

// New returns a server with a station for each worker, and no connections.
func New(cfg Config, workers ...*transport.Worker) *Server {
	s := &Server{Config: cfg, began: time.Now(), byID: map[uint64]*client{}, local: map[uint64]chan codec.Value{}}
	s.unsure.Store(errLearning)
	s.strangers.Size = cfg.MaxStrangers
	s.frames = newFrames(max(min(frameRoom, cfg.QueueBytes), wire.MaxFrame))
	for _, w := range workers {
		st := &station{Worker: w, server: s, clients: map[uint64]*client{}}
		st.intake = turn.Intake[request]{Turns: cfg.Loop.Turns, Admit: st.admit, Decline: request.decline}
		st.intake.Queue.Room = int(min(admit.MaxBytes, cfg.QueueBytes/int64(len(workers))))
		s.stations = append(s.stations, st)
	}
	s.tokens, _ = lru.New[format.Token, *format.Tenure](maxTokens)
	s.shares, _ = lru.New[access.Name, *share](maxTokens) // fails only for a size below 1
	s.last = rand.Uint64N(1 << 48)                        // so that an answer from before a restart finds nobody
	return s
}

// mayAdd returns why add would not admit a client just now, or nil.
func (s *Server) mayAdd(c *client) *wire.Problem {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.findRoom(c)
}

// findRoom gives a client its token's share, or returns why it is not admitted. It needs the lock, so that expel misses nobody.
func (s *Server) findRoom(c *client) *wire.Problem {
	if len(s.byID) >= s.MaxConnections {
		return wire.Problemf(wire.Overloaded, "this node serves %d connections at once; try another", s.MaxConnections)
	}
	if problem := s.Lapsed(c.token); problem != nil {
		return problem
	}
	c.share = s.share(c.token)
	if most := connectionsFor(c.token, s.MaxConnections); c.share.connections >= most {
		return wire.Problemf(wire.Overloaded, "the access token may have %d connections to one node", most)
	}
	return nil
}

// add admits a client, or returns why not. The limit spans the node's ports.
func (s *Server) add(c *client) *wire.Problem {
	s.mu.Lock()
	defer s.mu.Unlock()
	if problem := s.findRoom(c); problem != nil {
		return problem
	}
	s.last++
	c.share.connections++
	c.id, c.station, s.byID[s.last] = s.last, s.stationOf(s.last), c
	return nil
}

// addLocal returns a connection id for one call, and where its reply will come.
func (s *Server) addLocal() (uint64, <-chan codec.Value) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.last++
	s.local[s.last] = make(chan codec.Value, 1)
	return s.last, s.local[s.last]
}

func (s *Server) answerLocal(a wire.Answer) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	select {
	case s.local[a.Conn] <- a.Body:
	default: // its connection has gone
	}
}

func (s *Server) remove(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.byID[id]; c != nil {
		c.share.connections--
	}
	delete(s.byID, id)
	delete(s.local, id)
}

// Connections counts the clients.
func (s *Server) Connections() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.byID)
}

// Call makes a client's call on the node's own behalf. The caller has checked that it may use the key.
func Call[Reply codec.Value](ctx context.Context, s *Server, key *format.Address, custody *format.Custody, body codec.Value) (reply Reply, err error) {
	if problem := s.Unsure(); problem != nil {
		return reply, problem
	}
	id, replies := s.addLocal()
	defer s.remove(id)
	s.Loop.Deliver(&turn.Batch{Calls: []wire.Call{{Conn: id, ID: 1, Key: key, Custody: custody, Body: body}}})
	select {
	case <-ctx.Done():
		return reply, ctx.Err()
	case body := <-replies:
		if problem, declined := body.(*wire.Problem); declined {
			return reply, problem
		}
		return body.(Reply), nil
	}
}
