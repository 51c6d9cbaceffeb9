package node_test

import (
	"math"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestACursorPastTheEndIsInvalid(t *testing.T) {
	r := newRig(t, oneEach)
	key, l := format.GenerateKey(), r.first(0).open()
	as[*wire.Receipts](r, l.send(r.note(key, 8)))
	end := as[*wire.Page](r, l.insist(l.login(key), &wire.Fetch{})).Cursor
	as[*wire.Page](r, l.insist(l.login(key), &wire.Fetch{Cursor: end}))
	for _, past := range []wire.Cursor{
		{Session: end.Session, Next: end.Next + 1000, End: end.End + 1000},
		{Session: end.Session, Next: end.Next + 1000},
		{Session: end.Session, End: math.MaxUint64},
	} {
		r.refused(l.insist(l.login(key), &wire.Fetch{Cursor: past, Wait: true}), wire.Invalid, "past the mailbox's end")
	}
	as[*wire.KeptPage](r, l.insist(l.login(key), &wire.ReadKept{From: wire.KeptPlace{Number: 1}}))
	r.refused(l.insist(l.login(key), &wire.ReadKept{From: wire.KeptPlace{Number: 2}}), wire.Invalid, "the chain ends")
}
