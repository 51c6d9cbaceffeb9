package pack_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/pack"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A history is one desk's chain, of an account of 60, and its archive.
type history struct {
	*testing.T
	rand   *rand.Rand
	net    *format.Network
	files  sim.Files
	forest pack.Forest
	log    []*format.Transition
	packs  []pack.Pack
}

func newHistory(t *testing.T) *history {
	return &history{T: t, rand: rand.New(rand.NewPCG(1, 2)), net: &format.Network{Shards: 1}, files: sim.Files{}}
}

// reading has no cache, so that it meets all damage.
func (h *history) reading() *pack.Reading {
	return &pack.Reading{Archive: pack.Open(h.files, h.net, 0)}
}

// newID is of the chain's present time, but for one in a hundred, whose sender's clock is wrong.
func (h *history) newID() format.NoteID {
	made := time.UnixMilli(1e12 + 60*int64(len(h.log)) + h.rand.Int64N(60))
	if h.rand.IntN(100) == 0 {
		made = made.Add(-time.Duration(h.rand.Int64N(int64(time.Second))))
	}
	id := format.NewNote(format.Address{}, made, nil).ID
	for i := 6; i < len(id); i++ {
		id[i] = byte(h.rand.Uint32())
	}
	return id
}

func (h *history) grow(transitions, notes int) {
	for range transitions {
		t := &format.Transition{Header: format.Header{Partition: format.Address{1}, Number: uint64(len(h.log) + 1), Account: format.Hash{2}, Marks: make([]uint64, 60)}}
		if len(h.log) > 0 {
			last := h.log[len(h.log)-1]
			t.Previous, t.Marks = last.Hash(h.net), slices.Clone(last.Marks)
		}
		t.Marks[h.rand.IntN(60)] += 1 + h.rand.Uint64N(1000)
		for range notes {
			t.Consumed = append(t.Consumed, h.newID())
		}
		t.Change, t.Checkpoint, t.Signature[0] = make([]byte, 64*notes), t.Number/2, byte(t.Number)
		t.PaidHash = format.PaidHash(h.net, []format.Note{{ID: h.newID()}}[:t.Number%2])
		t.ChangeHash, t.SpentHash = format.ChangeHash(h.net, t.Change), format.SpentHash(h.net, t.Consumed)
		h.log = append(h.log, t)
	}
}

// write archives transitions, in blocks of a size.
func (h *history) write(first, last uint64, size int) {
	part := pack.Part{Chain: format.Address{1}, Forest: h.forest}
	for ts := range slices.Chunk(h.log[first-1:last], size) {
		end := ts[len(ts)-1]
		proof := slices.Repeat(format.Proof{{Epochs: make(format.Epochs, 5), Path: format.Path{Siblings: make([]byte, 6*32)}}}, 3)
		part.Blocks = append(part.Blocks, &pack.Block{Transitions: ts, Certificate: format.Certificate{Ballot: format.Ballot{Partition: end.Partition, Number: end.Number, Hash: end.Hash(h.net)}, Proof: proof}})
	}
	p, forests, err := h.reading().Write([]pack.Part{part}, h.rand.Uint64())
	try.OK(h, err)
	h.forest, h.packs = nil, append(h.packs, p)
	try.OK(h, codec.Decode(codec.Encode(&forests[0]), &h.forest))
}

func (h *history) addPacks(count int) {
	for range count {
		h.grow(1+h.rand.IntN(7), h.rand.IntN(4))
		h.write(h.forest.Last()+1, uint64(len(h.log)), 3)
	}
}

// check reads all of it back. It returns the first error, and fails on any wrong answer.
func (h *history) check() error {
	r := h.reading()
	for _, t := range h.log {
		block, err := r.Block(h.forest, t.Number)
		if err != nil {
			return err
		}
		if !slices.Equal(codec.Encode(block.Transitions[0]), codec.Encode(t)) {
			h.Fatalf("transition %d has changed", t.Number)
		}
		for _, id := range t.Consumed {
			twin := id // of the same rank
			twin[31]++
			spent, err := r.Spent(h.forest, []format.NoteID{twin, id})
			if err != nil {
				return err
			}
			if !spent[id] || spent[twin] {
				h.Fatalf("of an id of transition %d and its twin, the archive says %v", t.Number, spent)
			}
		}
	}
	return nil
}

func TestALongChainHasASmallForestAndShortReads(t *testing.T) {
	h := newHistory(t)
	h.addPacks(600)
	try.OK(t, h.check())
	r := h.reading()
	try.Value(r.Block(h.forest, 1))
	if len(h.forest) > 4*7 || r.Reads > 5 {
		t.Errorf("600 packs leave %d refs, and the first block takes %d reads", len(h.forest), r.Reads)
	}
}

func TestAPackAddsLittleToANote(t *testing.T) {
	const transitions, notes = 600, 8
	h := newHistory(t)
	h.grow(transitions, notes)
	h.write(1, transitions, 60)
	perNote := h.packs[0].Size / (transitions * notes)
	t.Logf("%d bytes a note", perNote)
	if perNote > 128 {
		t.Errorf("a note with 64 bytes of records takes %d", perNote)
	}
}

func TestNoFlippedBitGivesAWrongAnswer(t *testing.T) {
	h := newHistory(t)
	h.addPacks(8)
	last := h.packs[7]
	name := h.reading().Name(last.ID)
	whole := h.files[name]
	for at := 0; at < len(whole); at += 7 {
		h.files.Damage(name, (float64(at)+0.5)/float64(len(whole)))
		for _, err := range []error{h.check(), h.reading().Verify(last)} {
			if fault, ok := errors.AsType[*pack.Fault](err); err != nil && (!ok || fault.Pack != last.ID) {
				t.Fatalf("byte %d: %v", at, err)
			}
		}
		if h.reading().Verify(last) == nil {
			t.Fatalf("byte %d passes", at)
		}
		h.files[name] = whole
	}
}

func TestLostPacksAreReplacedPieceByPiece(t *testing.T) {
	h := newHistory(t)
	for range 6 {
		h.addPacks(30)
		gone := map[pack.ID]bool{}
		for range 5 {
			id := h.packs[h.rand.IntN(len(h.packs))].ID
			gone[id] = true
			delete(h.files, h.reading().Name(id))
		}
		if marked := try.Value(h.reading().Without(h.forest, gone)); marked != nil {
			h.forest = marked
		}
		for lost := h.forest.Owed(0); lost != nil; lost = h.forest.Owed(0) { // a peer's block may end before or after
			h.write(lost.First, min(lost.First+h.rand.Uint64N(20), h.forest.Last()), 4)
		}
		try.OK(t, h.check())
	}
	if len(h.forest) > 64 {
		t.Errorf("the repairs have left %d refs", len(h.forest))
	}
}

func TestAPackIsNotMadeOfTransitionsThatItCouldNotGiveBack(t *testing.T) {
	h := newHistory(t)
	h.grow(2, 1)
	cert := format.Certificate{Ballot: format.Ballot{Partition: format.Address{1}, Number: 2, Hash: h.log[1].Hash(h.net)}}
	h.log[0].Change[0]++
	_, _, err := h.reading().Write([]pack.Part{{Chain: cert.Partition, Blocks: []*pack.Block{{Transitions: h.log, Certificate: cert}}}}, 0)
	if err == nil || len(h.files) > 0 {
		t.Errorf("it wrote %d files: %v", len(h.files), err)
	}
}
