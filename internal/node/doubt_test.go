package node_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/revoke"
)

// revokeWithout returns a token whose revocation all operators but these have saved.
func (r *rig) revokeWithout(down ...int) *format.Token {
	token := r.token(9)
	r.await("the revocation is saved", func() bool {
		spread, err := r.first(0).admin().Revoke(r.Context(), revoke.Sign(r.net, r.Keys[0], revoke.NameOf(token)))
		return err == nil && slices.Equal(spread.Unconfirmed, down)
	})
	return token
}

// sendWith returns the refusal of a token, or else the answer to its note.
func (m *machine) sendWith(token *format.Token) codec.Value {
	holder := m.greet(nil, m.rig.hello(token, nil))
	reply := holder.next()
	if _, welcome := reply.(*wire.Welcome); welcome {
		return holder.call(nil, &wire.Send{Notes: []format.Note{m.rig.note(format.GenerateKey(), 8)}})
	}
	return reply
}

func (m *machine) awaitServing() {
	m.rig.await("a note is saved", func() bool {
		_, saved := m.sendWith(m.rig.token(9)).(*wire.Receipts)
		return saved
	})
}

// expectEnded starts the operators, of which only 1 and 2 still know that a token has ended.
func (r *rig) expectEnded(token *format.Token) {
	r.first(3).Start()
	r.first(4).Start()
	m := r.first(0)
	for range 2 {
		m.Stop()
		ownNetwork(&m.Config)
		m.Start()
		r.awaitVoting(3, 4)
		r.revokeWithout(1, 2) // which leaves a whole file, as long as the one that was lost
		for _, operator := range []int{0, 3} {
			_ = as[*wire.Problem](r, r.first(operator).sendWith(token))
		}
		r.await("a peer declines for want of lists that count", func() bool {
			return strings.Contains(as[*wire.Problem](r, r.first(3).sendWith(token)).Detail, "vouch")
		})
		_, err := r.first(3).admin().Revoked(r.Context(), revoke.NameOf(token)) // so it can still sign a handover
		r.ok(err)
	}
	r.first(2).Start()
	for _, operator := range []int{0, 3, 4} {
		r.first(operator).awaitServing()
		r.refused(r.first(operator).sendWith(token), wire.Denied, "")
	}
	r.awaitVoting(0)
	r.Stop(2, 0)
	m.Start()
	m.awaitServing() // its lists count again
}

func flipABit(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[len(data)-5] ^= 1
	return os.WriteFile(path, data, 0o600)
}

func TestLostRevocationsVouchForNothing(t *testing.T) {
	for name, lose := range map[string]func(path string, old []byte) error{
		"damaged":    func(path string, _ []byte) error { return flipABit(path) },
		"missing":    func(path string, _ []byte) error { return os.Remove(path) },
		"old":        func(path string, old []byte) error { return os.WriteFile(path, old, 0o600) },
		"empty disk": func(path string, _ []byte) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneEach, alone, ownNetwork)
			path := filepath.Join(r.first(0).Data, "revoked")
			r.revokeWithout()
			old, err := os.ReadFile(path)
			r.ok(err)
			r.Stop(3, 4)
			token := r.revokeWithout(3, 4)
			r.Stop(0, 1, 2)
			r.ok(lose(path, old))
			r.expectEnded(token)
		})
	}
}

func TestARebootedBackupVouchesForNoRevocations(t *testing.T) {
	r := newRig(t, oneEach, alone, ownNetwork)
	m, backup := r.first(0), t.TempDir()
	m.Stop()
	r.ok(os.CopyFS(backup, os.DirFS(m.Data)))
	r.Stop(3, 4)
	m.Start()
	token := r.revokeWithout(3, 4)
	r.Stop(0, 1, 2)
	r.ok(errors.Join(os.RemoveAll(m.Runtime), os.RemoveAll(m.Data), os.CopyFS(m.Data, os.DirFS(backup))))
	r.expectEnded(token)
}

func TestLostHandoversVouchForNothing(t *testing.T) {
	for name, lose := range map[string]func(path string) error{"damaged": flipABit, "missing": os.Remove} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneEach, alone, ownNetwork)
			token := format.IssueToken(r.net, r.Keys[1], 9)
			r.Stop(3, 4)
			m, key := r.first(1), format.GenerateKey()
			h := format.Handover{Generation: 1, Seat: 1, Holder: format.Operator{Name: "next", Key: key.Address(), Seeds: []string{m.Listen}}}
			for _, signer := range []int{0, 2, 3} {
				h.Sign(r.net, r.Keys[signer])
			}
			m.Stop()
			m.Key = key
			r.ok(m.Network.Adopt(h))
			m.Start()
			m.awaitServing()
			r.Stop(0, 1, 2)
			r.ok(lose(filepath.Join(r.first(0).Data, "handovers")))
			r.expectEnded(&token)
		})
	}
}

func TestNodesInDoubtServeOnceTheyHaveHeardAll(t *testing.T) {
	r := newRig(t, oneEach, alone)
	token := r.revokeWithout()
	r.Stop(0, 1, 2, 3)
	for operator := range 4 {
		r.ok(flipABit(filepath.Join(r.first(operator).Data, "revoked")))
		r.first(operator).Start()
	}
	for operator := range 4 {
		r.first(operator).awaitServing()
		r.refused(r.first(operator).sendWith(token), wire.Denied, "revoked")
	}
}

func TestDamagedHandoversAreDoubtedOnlyOnce(t *testing.T) {
	r := newRig(t, oneEach, alone)
	m := r.first(0)
	m.Stop()
	r.ok(os.WriteFile(filepath.Join(m.Data, "handovers"), []byte("damaged"), 0o600))
	m.Start()
	m.awaitServing() // with no handover that is new to it
	r.ok(m.RecallHandovers())
	r.Stop(4, 3, 0)
	m.Start()
	m.awaitServing()
}

func TestStatusTellsOfListsInDoubt(t *testing.T) {
	r := newRig(t, oneEach, alone)
	r.revokeWithout()
	r.Stop(4, 3, 2, 1, 0)
	r.ok(flipABit(filepath.Join(r.first(0).Data, "revoked")))
	for operator := range 3 {
		r.first(operator).Start()
	}
	r.awaitVoting(0, 1, 2)
	for operator := range 3 {
		r.await("the node says what it waits for", func() bool {
			wait, err := r.first(operator).admin().Waiting(r.Context())
			return err == nil && wait != nil && slices.Equal(wait.For, []int{3, 4}) && strings.Contains(wait.Text, "handovers of operator 0")
		})
	}
	if r.client.Status(r.Context()).Majority {
		t.Error("status finds a majority, though every write is refused")
	}
	r.first(3).Start()
	for operator := range 4 {
		r.first(operator).awaitServing()
		r.await("the operator says that it takes writes", func() bool {
			status := r.status(operator)
			return status.Voting && status.Health.Stalled.Len() == 0
		})
	}
}

func TestARevocationIsConfirmedByEveryHolderOfShards(t *testing.T) {
	r := newRig(t, []int{2, 1, 2, 1, 1}, func(cfg *node.Config) { cfg.Grace = time.Hour })
	awaitPartial := func(operators ...int) {
		entry := revoke.Sign(r.net, r.Keys[0], revoke.NameOf(r.token(9)))
		r.await(fmt.Sprint("all have saved it, but for nodes of ", operators), func() bool {
			spread, err := r.first(0).admin().Revoke(r.Context(), entry)
			return err == nil && len(spread.Unconfirmed) == 0 && slices.Equal(spread.Partial, operators)
		})
	}
	awaitPartial()
	r.machines[0][1].Stop()
	r.machines[2][1].Stop()
	awaitPartial(0, 2)
	r.machines[0][1].Start()
	r.machines[2][1].Start()
	awaitPartial()
}

func TestANodeWithNoShardsIsNotReadyWithoutTheLists(t *testing.T) {
	r := newRig(t, oneEach)
	r.Stop(3, 4) // so that no shard can move
	m := r.add(0)
	m.Dial = func(ctx context.Context, operator int, address string) (net.Conn, error) {
		if operator != 0 {
			return nil, errors.New("cut off")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	m.Start()
	m.awaitUnready("revoked tokens and handovers")
	_ = as[*wire.Problem](r, m.sendWith(r.token(9)))
}
