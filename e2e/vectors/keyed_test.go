package vectors

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

type idempotencyKey string

func (k *idempotencyKey) Code(c *codec.Coder) { c.Text((*string)(k), 256) }

// A keyedOrder is what a keyed note is made from.
type keyedOrder struct {
	id           idempotencyKey
	milliseconds uint64
	to           format.Address
	seal.Content
}

func (o *keyedOrder) Code(c *codec.Coder) {
	o.id.Code(c)
	codec.Uint(c, &o.milliseconds)
	o.to.Code(c)
	c.Text(&o.Asset, 32)
	codec.Uint(c, &o.Amount)
	c.Bytes(&o.Memo, seal.MaxMemo)
}

func keyedNotes() []vector {
	order := func(name string, id idempotencyKey, change func(*keyedOrder)) vector {
		o := keyedOrder{id, uint64(noteTime.UnixMilli()), bob.Address(), dollars}
		change(&o)
		want, err := readKeyedNote(nil, encode(&o))
		if err != nil {
			return bad(name, encode(&o), "unusable_address")
		}
		return good(name, encode(&o), want)
	}
	same, drawn := func(*keyedOrder) {}, "nrid1.01a3185c5001"+strings.Repeat("0f", 16)
	return []vector{
		order("a person's key", "order-17", same),
		order("another key", "order-18", same),
		order("another time", "order-17", func(o *keyedOrder) { o.milliseconds++ }),
		order("another amount", "order-17", func(o *keyedOrder) { o.Amount++ }),
		order("a key that is not ASCII", "счёт 17", same),
		order("a drawn key", idempotencyKey(drawn), same),
		order("upper case is not drawn", idempotencyKey("nrid1."+strings.ToUpper(drawn[6:])), same),
		order("a newline after it is not drawn", idempotencyKey(drawn+"\n"), same),
		order("a recipient of small order", "order-17", func(o *keyedOrder) { o.to = identity }),
	}
}

func readKeyedNote(_ *testing.T, input string) (fields, error) {
	var o keyedOrder
	must(decode(input, &o))
	created, drawn := keyed.TimeOf(string(o.id))
	if !drawn {
		created = time.UnixMilli(int64(o.milliseconds))
	}
	note := format.NewNote(o.to, created, nil)
	err := seal.Keyed(home, alice, &note, o.Content, string(o.id))
	return fields{"note": encode(&note), "side": keyed.RecordKey(home, alice, string(o.id)).Address().String()}, err
}

func records() []vector {
	id, other := idempotencyKey("order-17"), idempotencyKey("order-18")
	next := func(r keyed.Record) *format.Transition {
		return try.Value(keyed.Next(home, keyed.RecordKey(home, alice, string(id)), &format.Header{}, &r))
	}
	sent := keyed.Record{Terms: format.Hash{1}, To: bob.Address(), Note: format.NoteID{2}}
	paid := keyed.Record{Paid: true, Terms: format.Hash{3}, To: bob.Address()}
	changed := next(sent)
	changed.Change[40] ^= 1
	return []vector{
		good("a direct note", encode(&id, next(sent)), recordFields(sent)),
		good("a payment", encode(&id, next(paid)), recordFields(paid)),
		bad("a flipped bit", encode(&id, changed), "bad_change"),
		bad("of another key", encode(&other, next(sent)), "unreadable"),
	}
}

func readRecord(_ *testing.T, input string) (fields, error) {
	var id idempotencyKey
	var t format.Transition
	var record keyed.Record
	must(decode(input, &id, &t))
	err := keyed.Open(home, keyed.RecordKey(home, alice, string(id)), &t.Header, t.Change, &record)
	return recordFields(record), err
}

func recordFields(r keyed.Record) fields {
	return fields{"paid": fmt.Sprint(r.Paid), "terms": r.Terms.String(), "to": r.To.String(), "note": r.Note.String(), "saved": fmt.Sprint(r.Saved)}
}
