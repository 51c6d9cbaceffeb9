package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/memberlist"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A new node takes the smallest free number, because operators whose nodes have the same
// numbers place alike. The lowest member hands them out, so that nodes added at once differ.
const (
	numberKept     = time.Minute // for a newcomer to start
	numberPatience = 15 * time.Second
)

// A numbering is a newcomer's question, or the answer.
type numbering struct {
	newcomer string // its gossip address
	index    uint32
}

func (m *numbering) Code(c *codec.Coder) {
	c.Text(&m.newcomer, wire.MaxAddress)
	codec.Uint(c, &m.index)
}

type promise struct {
	newcomer string
	made     time.Time
}

// FreeIndex asks the nodes at cfg.Join which number a new node with this configuration should have.
func FreeIndex(ctx context.Context, cfg Config) (uint32, error) {
	config, err := cfg.gossipConfig()
	if err != nil {
		return 0, err
	}
	answers := newcomer{given: make(chan uint32, 1)}
	config.Name, config.Delegate = "newcomer", answers
	list, err := memberlist.Create(config)
	if err != nil {
		return 0, fmt.Errorf("gossip on %s: %w", cfg.Gossip, err)
	}
	defer func() { _ = list.Shutdown() }()
	for began := time.Now(); time.Since(began) < numberPatience; {
		for _, seed := range cfg.Join {
			sendPacket(list, seed, tagAskNumber, &numbering{newcomer: list.LocalNode().Address()})
		}
		select {
		case index := <-answers.given:
			return index, nil
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(planEvery):
		}
	}
	return 0, errors.New("no node answered: check that it has the same key and network file, and that UDP passes both ways")
}

func sendPacket(list *memberlist.Memberlist, addr string, tag byte, body codec.Value) {
	_ = list.SendToAddress(memberlist.Address{Addr: addr}, tagged(tag, body)) // the newcomer asks again
}

// A newcomer is the delegate of a node that is not a member yet.
type newcomer struct{ given chan uint32 }

func (newcomer) NodeMeta(int) []byte             { return nil }
func (newcomer) GetBroadcasts(int, int) [][]byte { return nil }
func (newcomer) LocalState(bool) []byte          { return nil }
func (newcomer) MergeRemoteState([]byte, bool)   {}

func (n newcomer) NotifyMsg(data []byte) {
	var m numbering
	if len(data) > 0 && data[0] == tagNumber && codec.Decode(data[1:], &m) == nil {
		select {
		case n.given <- m.index:
		default:
		}
	}
}

func (g *siblings) onAskNumber(data []byte) {
	var m numbering
	if list := g.list.Load(); list != nil && codec.Decode(data, &m) == nil {
		addr, tag := g.answerOrRefer(&m)
		sendPacket(list, addr, tag, &m) // outside the cluster's lock, which memberlist takes under its own
	}
}

// answerOrRefer fills in the number if this is the lowest member, and returns where the message goes next.
func (g *siblings) answerOrRefer(m *numbering) (addr string, tag byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if lowest := slices.Min(slices.Collect(maps.Keys(g.members))); lowest != g.Self.Index {
		return g.known[lowest], tagAskNumber
	}
	m.index = g.numberFor(m.newcomer)
	g.promised[m.index] = promise{m.newcomer, time.Now()}
	return m.newcomer, tagNumber
}

// numberFor passes over the numbers of nodes that are down, which may come back. Only retiring frees one.
func (g *siblings) numberFor(newcomer string) (index uint32) {
	maps.DeleteFunc(g.promised, func(index uint32, p promise) bool { return time.Since(p.made) > numberKept || g.known[index] != "" })
	for index, p := range g.promised {
		if p.newcomer == newcomer {
			return index
		}
	}
	holders := g.planner.Table.Homes()
	for g.known[index] != "" || g.promised[index] != (promise{}) || slices.Contains(holders, index) {
		index++
	}
	return index
}
