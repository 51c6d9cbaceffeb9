package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/protocol/kv"
	"noterelay.example/noterelay/internal/testnet/try"
)

const testDir = "node/store"

var (
	// busy limits make a checkpoint every few rounds.
	busy = limits{layerBytes: 16 << 10, logBytes: 32 << 10, age: 20 * time.Millisecond,
		cooling: 2 * time.Millisecond, tick: time.Millisecond,
		tableBytes: 8 << 20, segmentBytes: 16 << 10, queuedBytes: 1 << 20, keptBytes: keptFrameSize}
	// still limits leave every round in the log.
	still = limits{layerBytes: 1 << 28, logBytes: 1 << 28, age: time.Hour, cooling: time.Hour, tick: time.Hour,
		tableBytes: 8 << 20, segmentBytes: 16 << 10, queuedBytes: 1 << 20, keptBytes: keptFrameSize}
)

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func mustOpen(t failer, fs vfs.FS, lim limits) *Store {
	t.Helper()
	try.OK(t, makeDir(fs, testDir))
	s, err := open(fs, testDir, lim)
	try.OK(t, err)
	return s
}

func contents(s *Store) map[string]string {
	all := map[string]string{}
	s.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	})
	return all
}

// failureOf returns the error of the kv.Failure that read panics with, if it does.
func failureOf(read func()) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = p.(kv.Failure).Err
		}
	}()
	read()
	return nil
}

func filesIn(t failer, fs vfs.FS, dir, suffix string) (paths []string) {
	names, err := fs.List(dir)
	try.OK(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin(dir, name))
		}
	}
	return paths
}

// A history writes random rounds and remembers the state after each.
type history struct {
	rng    *rand.Rand
	states []map[string]string
}

func newHistory(seed uint64) *history {
	return &history{rng: rand.New(rand.NewPCG(seed, 0)), states: []map[string]string{{}}}
}

func (h *history) round(s *Store) Round {
	state := maps.Clone(h.states[len(h.states)-1])
	for range 1 + h.rng.IntN(12) {
		key := fmt.Sprint("key", h.rng.IntN(40))
		value := bytes.Repeat(fmt.Append(nil, h.rng.Uint32()), 1+h.rng.IntN(200))
		_, present := state[key]
		state[key] = string(value)
		switch {
		case !present && len(value)%3 == 0:
			s.InsertLent([]byte(key), h.rng.IntN(2*len(value)), func(buf []byte) []byte { return append(buf, value...) })
		case !present:
			s.Insert([]byte(key), value)
		case h.rng.IntN(4) == 0:
			s.Put([]byte(key), value)
		default:
			s.Delete([]byte(key))
			delete(state, key)
		}
	}
	s.Add([]byte("tally"), []byte{1, 1, 1, 2}) // a replay must count each round once
	state["tally"] = string(binary.AppendUvarint(binary.AppendUvarint([]byte{1, 1}, uint64(len(h.states))), uint64(2*len(h.states))))
	state["round"] = fmt.Sprint(len(h.states))
	s.Put([]byte("round"), []byte(state["round"]))
	h.states = append(h.states, state)
	return s.Seal()
}

// verify requires the state after a whole round, no older than atLeast, and returns its number.
func (h *history) verify(t failer, s *Store, atLeast int) (round int) {
	t.Helper()
	got := contents(s)
	_, _ = fmt.Sscan(got["round"], &round) // absent before the first round
	if round < atLeast {
		t.Fatalf("the store is at round %d, but round %d was durable", round, atLeast)
	}
	if !maps.Equal(got, h.states[round]) {
		t.Fatalf("the store differs from the state after round %d", round)
	}
	return round
}
