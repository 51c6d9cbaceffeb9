package node_test

import (
	"context"
	"net"
	"os"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/greet"
	"noterelay.example/noterelay/internal/protocol/access"
)

// rotate gives operators new keys in turn, on the disks and addresses that they have. The rig's own network hears nothing of it.
func (r *rig) rotate(seats ...int) {
	r.Helper()
	newest := r.net.AsFounded()
	for _, seat := range seats {
		m, key := r.first(seat), format.GenerateKey()
		h := format.Handover{Generation: uint32(newest.Generation() + 1), Seat: uint8(seat), Holder: format.Operator{Name: newest.Seat(seat).Name, Key: key.Address(), Seeds: []string{m.Listen}}}
		for signer := range r.machines {
			if signer != seat {
				h.Sign(newest, r.first(signer).Key)
			}
		}
		r.ok(newest.Adopt(h))
		m.Stop()
		m.Key = key
		r.ok(m.Network.Adopt(newest.Handovers()...))
		m.Start()
		for operator := range r.machines {
			r.await("all hear of the handover", func() bool { return r.first(operator).Network.Generation() == newest.Generation() })
		}
	}
}

func TestANodeThatLostItsHandoversLearnsThemFromRotatedPeers(t *testing.T) {
	r := newRig(t, oneEach, alone, ownNetwork)
	p, m := r.newPost(), r.first(0)
	r.rotate(1, 2, 3, 4)
	r.Stop(0, 1)
	r.ok(os.RemoveAll(m.Data))
	ownNetwork(&m.Config)
	m.ClearLog()
	m.Start()
	m.awaitLog("msg=voting")
	p.expectAll(0)
}

func TestAClientWithTheFoundingFileReachesAMajorityThatHasRotated(t *testing.T) {
	r := newRig(t, oneEach, alone, ownNetwork)
	r.rotate(1, 2, 3)
	r.Stop(0, 4)
	c, err := client.New(r.net.AsFounded(), *r.token(9), client.Options{Timeout: rigPatience})
	r.ok(err)
	defer c.Close()
	if result := c.SendNotes(t.Context(), r.note(format.GenerateKey(), 8))[0]; result.Outcome != client.Saved {
		t.Errorf("the note ended %v: %v", result.Outcome, result.Err)
	}
	updated := r.net.AsFounded()
	if _, err := greet.All(t.Context(), updated, nil); err != nil || updated.Generation() != 3 {
		t.Errorf("an update learnt %d handovers, and ended with %v", updated.Generation(), err)
	}
}

func TestANodeThatLostItsDiskServesNoRevokedToken(t *testing.T) {
	r := newRig(t, oneEach, alone)
	var tokens []format.Token
	for operator, key := range r.Keys {
		token := format.IssueToken(r.net, key, 9)
		tokens = append(tokens, token)
		r.await("all have saved the revocation", func() bool {
			spread, err := r.first(operator).admin().Revoke(t.Context(), access.Sign(r.net, key, access.NameOf(&token)))
			return err == nil && len(spread.Unconfirmed) == 0
		})
	}
	m := r.first(0)
	r.Stop(4)
	for range 3 { // the lists come in a random order
		m.Stop()
		r.ok(os.RemoveAll(m.Data))
		m.Start()
		for i := range tokens {
			thief := m.greet(nil, r.hello(&tokens[i], nil))
			reply := thief.next()
			if _, welcome := reply.(*wire.Welcome); welcome {
				reply = thief.send(r.note(format.GenerateKey(), 8))
			}
			r.refused(reply, wire.Denied, "revoked")
		}
		as[*wire.Receipts](r, m.open().send(r.note(format.GenerateKey(), 8)))
	}
}

func TestANodeThatOnlyForwardsNeedsNoMoreThanAMajority(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1})
	m, token := r.machines[0][1], r.token(9)
	m.retire() // so that it holds no shard
	r.await("all have saved the revocation", func() bool {
		spread, err := r.first(0).admin().Revoke(t.Context(), access.Sign(r.net, r.Keys[0], access.NameOf(token)))
		return err == nil && len(spread.Unconfirmed) == 0
	})
	r.Stop(3, 4)
	m.Stop()
	m.Start()
	as[*wire.Receipts](r, m.open().send(r.note(format.GenerateKey(), 8)))
	r.refused(m.greet(nil, r.hello(token, nil)).next(), wire.Denied, "revoked")
}

func TestAGreetingGetsPastASilentSeed(t *testing.T) {
	r := newRig(t, []int{2, 2, 2, 2, 2})
	for operator := range r.machines {
		m := r.first(operator)
		m.Stop()
		silent, err := net.Listen("tcp", m.Listen)
		r.ok(err)
		defer func() { _ = silent.Close() }()
	}
	ctx, cancel := context.WithTimeout(t.Context(), rigPatience)
	defer cancel()
	if refusals, err := greet.All(ctx, r.net, nil); err != nil || len(refusals) != len(r.machines) {
		t.Errorf("%d operators answered: %v", len(refusals), err)
	}
}
