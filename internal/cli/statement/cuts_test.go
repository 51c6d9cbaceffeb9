package statement

import (
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

var cutSeeds = flag.Uint64("seeds", 4, "how many random histories to cut into statements")

const day = 24 * time.Hour

// A trader is a key, with the test's own record of what it did, and what its statements have said so far.
type trader struct {
	name   string
	key    client.Key
	writer *client.Writer

	moved []string
	held  map[string]int64

	byDate, byNumber []string
	exported         uint64
}

func (tr *trader) note(kind string, p client.Payment) {
	tr.moved = append(tr.moved, fmt.Sprint(kind, p.Amount, p.Asset))
	tr.held[p.Asset] += signs[kind] * int64(p.Amount)
}

// A market is a desk, a teller and a wallet, which share a clock that the test sets.
type market struct {
	*testing.T
	*rand.Rand
	cluster      *testnet.Cluster
	client       *client.Client
	host         *client.Writer // of the teller
	shift        atomic.Int64
	desk, wallet *trader
	assets       []string
	orders       []client.Outgoing
}

func (m *market) now() time.Time          { return time.Now().Add(time.Duration(m.shift.Load())) }
func (m *market) advance(d time.Duration) { m.shift.Add(int64(d)) }

func newMarket(t *testing.T, seed uint64) *market {
	m := &market{T: t, Rand: rand.New(rand.NewPCG(seed, 0))}
	cluster, teller, bank := testnet.Start(3), client.GenerateKey(), client.GenerateKey()
	t.Cleanup(cluster.Close)
	m.cluster = cluster
	m.desk = &trader{name: "desk", key: client.GenerateKey(), held: map[string]int64{}}
	m.wallet = &trader{name: "wallet", key: client.GenerateKey(), held: map[string]int64{}}
	account := &client.Account{Partitions: []client.Address{m.desk.key.Address(), teller.Address()}}
	account.Tellers.Addresses = account.Partitions[1:]
	id := account.ID(cluster.Network)
	cluster.Network.Trusted, cluster.Network.Tellers = []client.Hash{id}, map[client.Hash][]client.Address{id: account.Tellers.Addresses}
	m.client = cluster.Client(client.Options{Timeout: time.Minute, Now: m.now})
	t.Cleanup(m.client.Close)
	open := func(key client.Key, options client.WriterOptions) *client.Writer {
		options.State = t.TempDir()
		writer := try.Value(m.client.OpenWriter(t.Context(), key, options))
		t.Cleanup(func() { _ = writer.Close() })
		return writer
	}
	member := client.WriterOptions{Recovery: client.GenerateKey().Address(), Account: account}
	host := open(teller, member)
	m.host = host
	member.Credit = &client.Policy{Senders: []client.Address{bank.Address()}}
	m.desk.writer, m.wallet.writer = open(m.desk.key, member), open(m.wallet.key, client.WriterOptions{})
	try.OK(t, errors.Join(host.Claim(t.Context()), m.desk.writer.Claim(t.Context())))
	go func() { _ = host.Follow(t.Context()) }() // a teller that stops fails whatever waits for it

	for i := range []int{2, slip.MaxListed + 1}[seed%2] {
		m.assets = append(m.assets, fmt.Sprint("A", i))
		deposit := client.Payment{To: m.desk.key.Address(), Asset: m.assets[i], Amount: 1_000_000}
		try.OK(t, m.client.SendNotes(t.Context(), try.Value(client.Seal(cluster.Network, bank, deposit)))[0].Err)
		m.deskReceives(deposit)
		m.credit(client.Payment{Asset: deposit.Asset, Amount: 10_000})
	}
	return m
}

func (m *market) await(tr *trader, asset string, look func() client.State) {
	for end := time.Now().Add(time.Minute); !look().Balances.Of(asset).Equals64(uint64(tr.held[asset])); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			m.Fatalf("the %s never has %d %s", tr.name, tr.held[asset], asset)
		}
	}
}

func (m *market) deskReceives(p client.Payment) {
	m.desk.note(kindReceived, p)
	m.await(m.desk, p.Asset, func() client.State {
		try.OK(m.T, m.desk.writer.Receive(m.Context()))
		return m.desk.writer.State()
	})
}

func (m *market) credit(p client.Payment) {
	p.To = m.wallet.key.Address()
	try.Value(m.desk.writer.Pay(m.Context(), client.NewPayID(), p))
	m.desk.note(kindPaid, p)
	m.wallet.note(kindReceived, p)
	m.awaitAdvice(p.Asset)
}

func (m *market) awaitAdvice(asset string) {
	m.await(m.wallet, asset, func() client.State { return try.Value(m.client.Balance(m.Context(), m.wallet.key)) })
}

func (m *market) buy() {
	p := client.Payment{To: m.desk.key.Address(), Asset: m.assets[m.IntN(2)], Amount: 1 + m.Uint64N(9)}
	m.orders = append(m.orders, client.Outgoing{ID: m.wallet.writer.NewID(p), Payment: p})
	m.order(len(m.orders) - 1)
	m.wallet.note(kindPaid, p)
	m.deskReceives(p)
	m.advance(5 * time.Minute)
}

func (m *market) order(i int) {
	try.Value(m.wallet.writer.Pay(m.Context(), m.orders[i].ID, m.orders[i].Payment))
}

func (m *market) act() {
	m.buy()
	switch m.IntN(5) {
	case 0: // a long memo's advice waits while later verdicts are cleared
		m.credit(client.Payment{Asset: m.assets[m.IntN(2)], Amount: 100 + m.Uint64N(900), Memo: make([]byte, 5000*m.IntN(2))})
		for range client.ClearAt {
			m.buy()
		}
	case 1:
		m.order(m.IntN(len(m.orders)))
		fallthrough
	case 2:
		try.OK(m.T, m.wallet.writer.Receive(m.Context()))
	case 3:
		wrong := []time.Duration{-3 * day, day, 30 * day}[m.IntN(3)]
		m.advance(wrong)
		m.buy()
		m.advance(-wrong)
		m.buy()
		m.buy()
	}
}

// export returns the rows of a statement and its last number, from the folder or from the key alone. It must close at the true balances.
func (m *market) export(tr *trader, q query, withWaiting bool) (rows []string, last uint64) {
	l := &ledger{Client: m.client, ctx: m.Context(), key: tr.key, history: historyOf(tr.writer), warn: m.Logf}
	if m.IntN(2) == 0 {
		l.history = func(_ uint64, ends func(client.Leaf)) iter.Seq2[*deskd.Event, error] {
			return func(func(*deskd.Event, error) bool) { ends(client.Leaf{}) }
		}
	}
	sums, closing := map[string]int64{}, map[string]int64{}
	try.OK(m.T, l.answer(&q, func(r row) (err error) {
		switch r := r.(type) {
		case entry:
			sums[r.Asset] += signs[r.Kind] * int64(r.Amount)
			if withWaiting || !r.Waiting {
				rows = append(rows, fmt.Sprint(r.Kind, r.Amount, r.Asset))
			}
		case balanceRow:
			var amount int64
			_, err = fmt.Sscan(r.Amount, &amount)
			map[string]map[string]int64{kindOpening: sums, kindClosing: closing}[r.Kind][r.Asset], last = amount, r.Number
		}
		return err
	}))
	if !maps.Equal(closing, tr.held) || !maps.Equal(sums, tr.held) {
		m.Errorf("the %s has %v, but its statement %+v adds up to %v, and closes at %v", tr.name, tr.held, q, sums, closing)
	}
	return rows, last
}

func TestStatementsAddUpHoweverAHistoryIsCut(t *testing.T) {
	for seed := range *cutSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, from := newMarket(t, seed), time.Time{}
			traders := []*trader{m.desk, m.wallet}
			cut := func() {
				m.awaitAdvice(m.orders[len(m.orders)-1].Asset) // a payment can hear its verdict before a read does
				m.advance(time.Duration(1+m.IntN(24)) * time.Hour)
				to := m.now().Add(-time.Minute)
				for _, tr := range traders {
					rows, _ := m.export(tr, query{from: from, to: to}, true)
					tr.byDate = append(tr.byDate, rows...)
					rows, tr.exported = m.export(tr, query{after: tr.exported, balances: true}, false)
					tr.byNumber = append(tr.byNumber, rows...)
				}
				from = to
			}
			for range 15 {
				m.act()
				if m.IntN(2) == 0 {
					cut()
				}
			}
			try.OK(t, m.wallet.writer.Receive(t.Context()))
			cut()
			for _, tr := range traders {
				slices.Sort(tr.moved)
				for how, rows := range map[string][]string{"date": tr.byDate, "number": tr.byNumber} {
					slices.Sort(rows)
					if !slices.Equal(rows, tr.moved) {
						t.Errorf("cut by %s, the %s's parts have\n%v\nand not\n%v", how, tr.name, rows, tr.moved)
					}
				}
			}
		})
	}
}
