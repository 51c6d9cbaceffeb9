package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAStoreRemembersWhichFamiliesHaveHadBodies(t *testing.T) {
	fs, large := vfs.NewMem(), bytes.Repeat([]byte{1}, bodyOver+1)
	checkpoint := func(s *Store) {
		try.OK(t, s.Seal().Sync())
		try.Until(t, "the tables hold the round", func() bool { return try.Value(s.tables.readMark()).Through == s.durable.Load() })
	}
	s := mustOpen(t, fs, busy)
	s.Insert([]byte("note"), large)
	s.Put([]byte("record"), large)
	checkpoint(s)
	try.OK(t, s.Close())

	s = mustOpen(t, fs, busy)
	defer func() { try.OK(t, s.Close()) }()
	s.Put([]byte("note"), []byte("small"))
	checkpoint(s)
	if m := try.Value(s.tables.readMark()); m.Bodiless.has('n') || !m.Bodiless.has('r') {
		t.Errorf("the families without bodies are %x", m.Bodiless)
	}
	if pointers, bodies := countBodies(t, s); pointers+bodies > 0 {
		t.Errorf("%d pointers and %d bodies are left", pointers, bodies)
	}
}
