package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/hashicorp/memberlist"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// A new node's number must be one that no node has had, or that machine could come back and answer for this one.
// Disks forget which those are, so it is drawn at random, above any that was counted from 0.
const (
	firstDrawn, lastDrawn = 1_000_000, wire.MaxSplitNode

	numberPatience = 15 * time.Second
)

func drawNumber() uint32 { return firstDrawn + rand.Uint32N(lastDrawn-firstDrawn+1) }

// A knock is a newcomer's gossip address. A sibling that can read it sends it back.
type knock string

func (m *knock) Code(c *codec.Coder) { c.Text((*string)(m), wire.MaxAddress) }

// FreeIndex returns the number for a new node with this configuration, once a node at cfg.Join has answered it.
func FreeIndex(ctx context.Context, cfg Config) (uint32, error) {
	config, err := cfg.gossipConfig()
	if err != nil {
		return 0, err
	}
	answers := newcomer{answered: pause.NewSignal()}
	config.Name, config.Delegate = "newcomer", answers
	list, err := memberlist.Create(config)
	if err != nil {
		return 0, fmt.Errorf("gossip on %s: %w", cfg.Gossip, err)
	}
	defer func() { _ = list.Shutdown() }()
	for began := time.Now(); time.Since(began) < numberPatience; {
		for _, seed := range cfg.Join {
			sendPacket(list, seed, tagKnock, new(knock(list.LocalNode().Address())))
		}
		select {
		case <-answers.answered:
			return drawNumber(), nil
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(planEvery):
		}
	}
	return 0, errors.New("no node answered: check that it has the same release, key and network file, and that UDP passes both ways")
}

func sendPacket(list *memberlist.Memberlist, addr string, tag byte, body codec.Value) {
	_ = list.SendToAddress(memberlist.Address{Addr: addr}, tagged(tag, body)) // the newcomer asks again
}

// A newcomer is the delegate of a node that is not a member yet.
type newcomer struct{ answered pause.Signal }

func (newcomer) NodeMeta(int) []byte             { return nil }
func (newcomer) GetBroadcasts(int, int) [][]byte { return nil }
func (newcomer) LocalState(bool) []byte          { return nil }
func (newcomer) MergeRemoteState([]byte, bool)   {}

func (n newcomer) NotifyMsg(data []byte) {
	if len(data) > 0 && data[0] == tagHeard {
		n.answered.Raise()
	}
}

func (g *siblings) onKnock(data []byte) {
	var from knock
	if list := g.list.Load(); list != nil && codec.Decode(data, &from) == nil {
		sendPacket(list, string(from), tagHeard, &from)
	}
}
