package tier

import (
	"time"

	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A listing shows that a pack is there, and only a reading that it is right. So a guard's question also has the packs
// read whole, one at a time. An archive grows without end, so a proof stops at a limit, and says how much it left
// unread. A pack's name is its hash, so those that it reads are a fair sample, and the next proof goes on from there.

// The limits of one proof.
const (
	provedBytes = 1 << 30
	provedFor   = 20 * time.Second
)

// A proof is one such reading. It begins anew if a pack is found to be damaged, or is taken over unread.
type proof struct {
	began   time.Duration // or 0
	first   *pack.ID
	wrapped bool // it has passed the end of the list
	bytes   uint64
	took    time.Duration
}

// proofs is where that stands.
type proofs struct {
	proof
	from    host.Key
	reading time.Duration // since when a pack is being read, or 0

	passed time.Duration // when the last whole proof began, or 0
	unread uint64        // bytes, that it left
}

func (v *proofs) void() { v.proof, v.passed = proof{}, 0 }

// goOnProving reads the next pack, if a guard waits for that. It rests while the keeper mends what it has found.
func (k *Keeper) goOnProving() {
	v := &k.proofs
	if v.reading != 0 || v.passed >= k.inventory.wanted ||
		len(k.gone)+len(k.owed) > 0 || len(k.suspects) >= verifiedInPass || k.failure() != nil {
		return
	}
	now := max(k.h.Now, 1)
	if v.began == 0 {
		v.began = now
	}
	p, left := k.nextToProve()
	if !left || v.bytes >= provedBytes || v.took >= provedFor {
		v.passed, v.unread = v.began, 0
		if left {
			v.unread = k.record.Bytes - min(v.bytes, k.record.Bytes)
		}
		v.proof = proof{}
		k.goOnProving() // for a later question
		return
	}
	if v.first == nil {
		v.first, v.wrapped = &p.ID, false
	}
	v.from, v.reading, v.bytes = packKey(p.ID).End(), now, v.bytes+p.Size
	k.h.Errand(func(r *pack.Reading) error { return r.Verify(p) }, func(_ *pack.Reading, err error) {
		if _, known := k.suspects[p.ID]; err != nil && !known && !k.gone[p.ID] {
			k.suspects[p.ID] = suspect{}
		}
		v.took, v.reading = v.took+k.h.Now-v.reading, 0
		k.goOnProving()
	})
}

// nextToProve goes round the list, until it is back at the proof's first pack.
func (k *Keeper) nextToProve() (_ pack.Pack, left bool) {
	v := &k.proofs
	one := func(before []pack.Pack, _ pack.ID) bool { return len(before) == 0 }
	packs := k.listed(v.from, one)
	if len(packs) == 0 && !v.wrapped {
		packs, v.wrapped = k.listed(host.TablePack.Key(0), one), true
	}
	if len(packs) == 0 || v.wrapped && v.first != nil && byID(packs[0].ID, *v.first) >= 0 {
		return pack.Pack{}, false
	}
	return packs[0], true
}
