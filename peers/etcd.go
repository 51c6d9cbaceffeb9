package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// etcdPeer keeps a message under m/MAILBOX/ID, written by a put-if-absent
// transaction. A consumer watches its prefix and acknowledges by storing the
// revision it has reached. Writes go to the leader, watches to followers.
type etcdPeer struct {
	c        config
	l        *ledger
	clients  [servers]*etcd.Client
	queue    batcher
	term     atomic.Pointer[etcdTerm]
	position [mailboxes]struct{ received, stored atomic.Int64 }
	live     context.Context
	cancel   context.CancelFunc
}

// An etcdTerm lasts as long as one leader does; requests end with it.
type etcdTerm struct {
	number    uint64
	leader    int
	followers []int
	ctx       context.Context
	end       context.CancelFunc
}

func newEtcd(c config, l *ledger) *etcdPeer {
	e := &etcdPeer{c: c, l: l, queue: newBatcher(c, l)}
	e.live, e.cancel = context.WithCancel(context.Background())
	return e
}

func etcdPrefix(m int) string { return fmt.Sprintf("m/%02d/", m) }

func (e *etcdPeer) Command(i int, dir string) ([]string, error) {
	var members []string
	for j := range servers {
		members = append(members, serverName(j)+"=http://"+e.c.clusterAddr(j))
	}
	client, cluster := "http://"+e.c.clientAddr(i), "http://"+e.c.clusterAddr(i)
	return []string{"etcd", "--name", serverName(i), "--data-dir", filepath.Join(dir, "data"),
		"--listen-client-urls", client, "--advertise-client-urls", client,
		"--listen-peer-urls", cluster, "--initial-advertise-peer-urls", cluster,
		"--initial-cluster", strings.Join(members, ","), "--log-level", "error",
		"--quota-backend-bytes", "8589934592", "--max-txn-ops", strconv.Itoa(max(128, 2*e.c.Batch)),
	}, nil
}

func (e *etcdPeer) Connect(ctx context.Context) (version string, err error) {
	for i := range servers {
		e.clients[i], err = etcd.New(etcd.Config{Endpoints: []string{e.c.clientAddr(i)}, Logger: zap.NewNop()})
		if err != nil {
			return "", err
		}
	}
	err = until(ctx, time.Second, func(ctx context.Context) error {
		t, v := e.poll(ctx)
		version = v
		if t == nil || len(t.followers) < servers-1 {
			return errors.New("cluster is incomplete")
		}
		e.begin(t)
		return nil
	})
	if err != nil {
		return "", err
	}
	go e.followLeader()
	go e.queue.run(e.live, e.commit)
	for m := range mailboxes {
		go e.watch(m)
		go e.acknowledge(m)
	}
	return version, nil
}

// poll asks every server who leads. It returns nil if none claims to.
func (e *etcdPeer) poll(ctx context.Context) (t *etcdTerm, version string) {
	var status [servers]*etcd.StatusResponse // nil for a server that does not answer
	_ = each(servers, func(i int) (err error) {
		status[i], err = etcd.NewMaintenanceFromMaintenanceClient(
			etcd.RetryMaintenanceClient(e.clients[i], e.clients[i].ActiveConnection()), e.clients[i]).Status(ctx, "")
		return err
	})
	var followers []int
	for i, s := range status {
		switch {
		case s == nil:
		case s.Leader == s.Header.MemberId && (t == nil || s.RaftTerm > t.number):
			t, version = &etcdTerm{number: s.RaftTerm, leader: i}, s.Version
		default:
			followers = append(followers, i)
		}
	}
	if t == nil || len(followers) == 0 {
		return nil, ""
	}
	t.followers = followers
	return t, version
}

func (e *etcdPeer) begin(t *etcdTerm) {
	t.ctx, t.end = context.WithCancel(e.live)
	if old := e.term.Swap(t); old != nil {
		old.end()
	}
}

func (e *etcdPeer) followLeader() {
	for sleep(e.live, 25*time.Millisecond) {
		ctx, cancel := context.WithTimeout(e.live, 100*time.Millisecond)
		if t, _ := e.poll(ctx); t != nil && t.number > e.term.Load().number {
			e.begin(t)
		}
		cancel()
	}
}

func (e *etcdPeer) Send(m int, id uint64) { e.queue.add(message{m, id}) }

func (e *etcdPeer) Resend(m int, id uint64) { e.Send(m, id) }

func (e *etcdPeer) commit(batch []message) error {
	var ops []etcd.Op
	seen := map[uint64]bool{} // etcd refuses a key twice in one transaction
	for _, p := range batch {
		if !seen[p.id] {
			seen[p.id] = true
			key, body := fmt.Sprintf("%s%010d", etcdPrefix(p.mailbox), p.id), payload(p.id)
			absent := etcd.Compare(etcd.CreateRevision(key), "=", 0)
			ops = append(ops, etcd.OpTxn([]etcd.Cmp{absent}, []etcd.Op{etcd.OpPut(key, string(body[:]))}, nil))
		}
	}
	op := ops[0]
	if len(ops) > 1 {
		op = etcd.OpTxn(nil, ops, nil)
	}
	t := e.term.Load()
	ctx, cancel := context.WithTimeout(t.ctx, e.c.Retry)
	defer cancel()
	_, err := e.clients[t.leader].Do(ctx, op)
	return err
}

func (e *etcdPeer) watch(m int) {
	received := &e.position[m].received
	for live := true; live; live = sleep(e.live, 10*time.Millisecond) {
		t := e.term.Load()
		client := e.clients[t.followers[m%len(t.followers)]]
		for resp := range client.Watch(t.ctx, etcdPrefix(m), etcd.WithPrefix(), etcd.WithRev(received.Load()+1)) {
			for _, ev := range resp.Events {
				e.l.Received(m, ev.Kv.Value)
				received.Store(ev.Kv.ModRevision)
			}
		}
	}
}

func (e *etcdPeer) acknowledge(m int) {
	pos := &e.position[m]
	sleep(e.live, e.c.AckEvery*time.Duration(m)/mailboxes) // not all at once
	for sleep(e.live, e.c.AckEvery) {
		if rev := pos.received.Load(); rev > pos.stored.Load() {
			t := e.term.Load()
			ctx, cancel := context.WithTimeout(t.ctx, e.c.Retry)
			if _, err := e.clients[t.leader].Put(ctx, "ack/"+mailboxName(m), strconv.FormatInt(rev, 10)); err == nil {
				pos.stored.Store(rev)
			}
			cancel()
		}
	}
}

func (e *etcdPeer) Busiest(context.Context) (int, error) { return e.term.Load().leader, nil }

func (e *etcdPeer) Stored(ctx context.Context) (n int, err error) {
	err = until(ctx, 10*time.Second, func(ctx context.Context) error {
		for m := range e.position {
			if pos := &e.position[m]; pos.stored.Load() < pos.received.Load() {
				return fmt.Errorf("mailbox %d is not fully acknowledged", m)
			}
		}
		resp, err := e.clients[e.term.Load().leader].Get(ctx, "m/", etcd.WithPrefix(), etcd.WithCountOnly())
		if err == nil {
			n = int(resp.Count)
		}
		return err
	})
	return n, err
}

func (e *etcdPeer) Close() {
	e.cancel()
	for _, c := range e.clients {
		if c != nil {
			_ = c.Close()
		}
	}
}
