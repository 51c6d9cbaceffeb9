package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// natsPeer is NATS JetStream: a subject and a durable pull consumer for each
// mailbox, in file streams with five replicas. Leaders are spread by load, and
// each client starts out connected to the leader it talks to.
type natsPeer struct {
	c      config
	l      *ledger
	stream []int // by mailbox
	leader []int // by stream
	pub    [servers]jetstream.JetStream
	queues []batcher // by stream; none if messages are published singly
	admin  jetstream.JetStream
	conns  []*nats.Conn
	live   context.Context
	cancel context.CancelFunc
}

func newNATS(c config, l *ledger) *natsPeer {
	n := &natsPeer{c: c, l: l}
	n.live, n.cancel = context.WithCancel(context.Background())
	load := make([]float64, mailboxes)
	for m := range load {
		load[m] = share(m)
	}
	n.stream, load = spread(load, c.Streams)
	n.leader, _ = spread(load, servers)
	return n
}

// spread puts each weight in turn into the lightest bin.
func spread(weights []float64, bins int) (bin []int, load []float64) {
	load = make([]float64, bins)
	for _, w := range weights {
		b := slices.Index(load, slices.Min(load))
		bin = append(bin, b)
		load[b] += w
	}
	return bin, load
}

func serverName(i int) string  { return "n" + strconv.Itoa(i) }
func streamName(s int) string  { return "S" + strconv.Itoa(s) }
func mailboxName(m int) string { return "m" + strconv.Itoa(m) }

func (n *natsPeer) subject(m int) string { return streamName(n.stream[m]) + "." + mailboxName(m) }

func (n *natsPeer) Command(i int, dir string) ([]string, error) {
	syncLine, ok := map[string]string{"always": "sync_interval: always", "default": ""}[n.c.Sync]
	if !ok {
		return nil, errors.New("-sync must be always or default")
	}
	if !slices.Contains([]string{"disk", "memory", "single"}, n.c.Consumers) {
		return nil, errors.New("-consumers must be disk, memory or single")
	}
	if _, ok := batchPublishers[n.c.Publish]; !ok && n.c.Publish != "single" {
		return nil, errors.New("-publish must be single, atomic or fast")
	}
	var routes []string
	for j := range servers {
		if j != i {
			routes = append(routes, strconv.Quote("nats://"+n.c.clusterAddr(j)))
		}
	}
	conf := fmt.Sprintf(`server_name: %s
listen: %q
jetstream {
  store_dir: %q
  %s
}
cluster {
  name: peers
  listen: %q
  routes: [%s]
  ping_interval: "1s"
}
`, serverName(i), n.c.clientAddr(i), dir, syncLine, n.c.clusterAddr(i), strings.Join(routes, ", "))
	path := filepath.Join(dir, "nats.conf")
	return []string{"nats-server", "-c", path}, os.WriteFile(path, []byte(conf), 0o600)
}

// dial connects to one server, and moves on quickly if it dies or hangs.
func (n *natsPeer) dial(ctx context.Context, server int) (jetstream.JetStream, error) {
	var nc *nats.Conn
	var urls []string
	for i := range servers {
		urls = append(urls, "nats://"+n.c.clientAddr((server+i)%servers))
	}
	err := until(ctx, time.Second, func(context.Context) (err error) {
		nc, err = nats.Connect(strings.Join(urls, ","), nats.DontRandomize(),
			nats.PingInterval(time.Second), nats.MaxPingsOutstanding(2), nats.FlusherTimeout(time.Second),
			nats.Timeout(500*time.Millisecond), nats.MaxReconnects(-1), nats.ReconnectWait(50*time.Millisecond),
			nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {}))
		if err == nil && nc.ConnectedServerName() != serverName(server) {
			nc.Close()
			return fmt.Errorf("server %d is not up", server)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	n.conns = append(n.conns, nc)
	return jetstream.New(nc)
}

func (n *natsPeer) Connect(ctx context.Context) (string, error) {
	var sub [servers]jetstream.JetStream
	for i := range servers {
		err := n.connectPublisher(ctx, i)
		if err != nil {
			return "", err
		}
		sub[i], err = n.dial(ctx, i)
		if err != nil {
			return "", err
		}
	}
	n.admin = sub[servers-1]
	err := each(n.c.Streams, func(s int) error {
		return until(ctx, time.Second, func(ctx context.Context) error { return n.placeStream(ctx, s) })
	})
	if err != nil {
		return "", err
	}
	n.startBatchers()
	return n.pub[0].Conn().ConnectedServerVersion(), each(mailboxes, func(m int) error {
		server := n.leader[n.stream[m]]
		if idle := servers - n.c.Streams; idle > 0 { // serve consumers from servers that lead no stream
			server = n.c.Streams + m%idle
		}
		return until(ctx, 2*time.Second, func(ctx context.Context) error { return n.placeConsumer(ctx, sub[server], m, server) })
	})
}

func (n *natsPeer) placeStream(ctx context.Context, s int) error {
	name := streamName(s)
	st, err := n.admin.Stream(ctx, name)
	if errors.Is(err, jetstream.ErrStreamNotFound) {
		st, err = n.admin.CreateStream(ctx, jetstream.StreamConfig{
			Name: name, Subjects: []string{name + ".*"}, MaxConsumers: mailboxes,
			Storage: jetstream.FileStorage, Replicas: servers, Duplicates: 2 * time.Minute,
			AllowAtomicPublish: n.c.Publish == "atomic", AllowBatchPublish: n.c.Publish == "fast",
		})
	}
	if err != nil {
		return err
	}
	return n.lead(ctx, st.CachedInfo().Cluster, "STREAM.LEADER.STEPDOWN."+name, n.leader[s])
}

// lead returns nil if server leads the group, and otherwise asks for that.
func (n *natsPeer) lead(ctx context.Context, group *jetstream.ClusterInfo, stepDown string, server int) error {
	if group == nil || len(group.Replicas) != servers-1 {
		return errors.New("group is incomplete")
	}
	if group.Leader == serverName(server) {
		return nil
	}
	req := fmt.Appendf(nil, `{"placement":{"preferred":%q}}`, serverName(server))
	if _, err := n.admin.Conn().RequestWithContext(ctx, "$JS.API."+stepDown, req); err != nil {
		return err
	}
	sleep(ctx, 200*time.Millisecond)
	return errors.New("leader is still moving")
}

// Busiest returns the current leader of the hottest mailbox's stream.
func (n *natsPeer) Busiest(ctx context.Context) (int, error) {
	st, err := n.admin.Stream(ctx, streamName(n.stream[0]))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimPrefix(st.CachedInfo().Cluster.Leader, "n"))
}

func (n *natsPeer) Stored(ctx context.Context) (int, error) {
	total := 0
	for s := range n.c.Streams {
		err := until(ctx, 2*time.Second, func(ctx context.Context) error {
			st, err := n.admin.Stream(ctx, streamName(s))
			if err == nil {
				total += int(st.CachedInfo().State.Msgs)
			}
			return err
		})
		if err != nil {
			return total, err
		}
	}
	return total, each(mailboxes, func(m int) error {
		return until(ctx, 2*time.Second, func(ctx context.Context) error {
			cons, err := n.admin.Consumer(ctx, streamName(n.stream[m]), mailboxName(m))
			if err != nil {
				return err
			}
			if info := cons.CachedInfo(); info.NumPending > 0 || info.NumAckPending > 0 {
				return fmt.Errorf("mailbox %d: %d undelivered, %d unacknowledged", m, info.NumPending, info.NumAckPending)
			}
			return nil
		})
	})
}

func (n *natsPeer) Close() {
	n.cancel()
	for _, nc := range n.conns {
		nc.Close()
	}
}
