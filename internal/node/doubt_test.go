package node_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/protocol/access"
)

// revokeWithout returns a token whose revocation all operators but these have saved.
func (r *rig) revokeWithout(down ...int) *format.Token {
	token := r.token(9)
	r.await("the revocation is saved", func() bool {
		spread, err := r.first(0).admin().Revoke(r.Context(), access.Sign(r.net, r.Keys[0], access.NameOf(token)))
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

// expectEnded starts operators 0, 3 and 4, of which none knows that a token has ended, and then operator 2, which does.
func (r *rig) expectEnded(token *format.Token) {
	r.first(3).Start()
	r.first(4).Start()
	m := r.first(0)
	for range 2 {
		m.Stop()
		m.Start()
		r.awaitVoting(3, 4)
		r.revokeWithout(0, 1, 2) // which leaves a list as long as the one that was lost
		for _, operator := range []int{0, 3} {
			_ = as[*wire.Problem](r, r.first(operator).sendWith(token))
		}
	}
	if _, err := r.first(3).admin().Revoked(r.Context(), access.NameOf(token)); err == nil {
		r.Error("a signer of handovers relies on an operator that has lost its revocations")
	}
	r.first(2).Start()
	for _, operator := range []int{0, 3, 4} {
		r.first(operator).awaitServing()
		r.refused(r.first(operator).sendWith(token), wire.Denied, "")
	}
	r.awaitVoting(0)
	r.Stop(2, 0)
	m.Start()
	m.awaitServing() // its revocations count again
}

func flipABit(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[len(data)-5] ^= 1
	return os.WriteFile(path, data, 0o600)
}

func TestAnEmptyDiskVouchesForNoRevocations(t *testing.T) {
	r := newRig(t, oneEach, alone, ownNetwork)
	r.Stop(3, 4)
	token := r.revokeWithout(3, 4)
	r.Stop(0, 1, 2)
	r.ok(os.RemoveAll(r.first(0).Data))
	r.expectEnded(token)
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

func TestLosingTheFileOfHandoversRevivesNoToken(t *testing.T) {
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
			ownNetwork(&r.first(0).Config)
			for _, operator := range []int{0, 3, 4} {
				r.first(operator).Start()
			}
			for _, operator := range []int{0, 3, 4} {
				r.first(operator).awaitServing()
				r.refused(r.first(operator).sendWith(&token), wire.Denied, "")
			}
			copied := r.first(0).Config
			ownNetwork(&copied)
			if err := copied.RecallHandovers(); err != nil || copied.Network.Generation() != 1 {
				t.Errorf("commands find %d handovers: %v", copied.Network.Generation(), err)
			}
		})
	}
}

func TestADamagedFileOfHandoversIsWrittenAgain(t *testing.T) {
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

func TestARevocationIsConfirmedByEveryHolderOfShards(t *testing.T) {
	r := newRig(t, []int{2, 1, 2, 1, 1}, func(cfg *node.Config) { cfg.Grace = time.Hour })
	awaitPartial := func(operators ...int) {
		entry := access.Sign(r.net, r.Keys[0], access.NameOf(r.token(9)))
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
	r.Stop(3, 4)
	m := r.add(0)
	m.disk.free.Store(2 * gib) // just the reserve: the disk is not low, but no shard can come
	m.Dial = func(ctx context.Context, operator int, address string) (net.Conn, error) {
		if operator != 0 {
			return nil, errors.New("cut off")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	m.Start()
	m.awaitLog("no room for more of the operator's shards")
	m.awaitUnready("revoked tokens and handovers")
	_ = as[*wire.Problem](r, m.sendWith(r.token(9)))
}
