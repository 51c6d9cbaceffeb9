package node_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/transport"
)

func TestLargestMemo(t *testing.T) {
	r, to := newRig(t, oneEach, alone), format.GenerateKey()
	payment := client.Payment{To: to.Address(), Memo: bytes.Repeat([]byte{7}, 256<<10)}
	note, err := client.Seal(r.net, format.GenerateKey(), payment)
	r.ok(err)
	as[*wire.Receipts](r, r.first(0).open().send(note))
	var got []byte
	for incoming, err := range r.client.Inbox(t.Context(), to) {
		r.ok(err)
		got = append(got, incoming.Memo...)
	}
	if !bytes.Equal(got, payment.Memo) {
		t.Errorf("got a memo of %d bytes", len(got))
	}
	payment.Memo = append(payment.Memo, 7)
	if _, err := client.Seal(r.net, to, payment); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a larger memo gave %v", err)
	}
}

// The encoder cannot pass a limit, so each case raises by one the only count in a frame that is at it.
func TestCountsPastALimit(t *testing.T) {
	r, key := newRig(t, oneEach, alone), format.GenerateKey()
	small, large := r.note(key, 8), r.note(key, format.MaxSealed)
	submit := func(t format.Transition) wire.Requests { return wire.Requests{{Body: &wire.Submit{Transition: &t}}} }
	small.ID, small.To, large.ID, large.To, large.Sealed = format.NoteID{}, format.Address{}, format.NoteID{}, format.Address{}, make([]byte, format.MaxSealed)
	for _, c := range []struct {
		limit int
		frame wire.Requests
	}{
		{format.MaxSealed, wire.Requests{{Body: &wire.Send{Notes: []format.Note{large}}}}},
		{wire.MaxSendNotes, wire.Requests{{Body: &wire.Send{Notes: slices.Repeat([]format.Note{small}, wire.MaxSendNotes)}}}},
		{wire.MaxPerFrame, slices.Repeat(wire.Requests{{Body: &wire.Ping{}}}, wire.MaxPerFrame)},
		{format.MaxConsumed, submit(format.Transition{Consumed: make([]format.NoteID, format.MaxConsumed)})},
		{format.MaxOutputs, submit(format.Transition{Outputs: slices.Repeat([]format.Note{small}, format.MaxOutputs)})},
		{format.MaxChange, submit(format.Transition{Change: make([]byte, format.MaxChange)})},
	} {
		count := func(n int) []byte { return binary.AppendUvarint(nil, uint64(n)) }
		frame, l := bytes.Replace(codec.Encode(&c.frame), count(c.limit), count(c.limit+1), 1), r.first(0).open()
		r.ok(l.conn.Write(frame))
		r.refused(l.next(), wire.Invalid, fmt.Sprint(c.limit))
	}
	as[*wire.Receipts](r, r.first(0).open().send(r.note(key, format.MaxSealed)))
}

func TestLargestTransition(t *testing.T) {
	r, payer, payee := newSoleRig(t, oneEach, alone), format.GenerateKey(), format.GenerateKey()
	l, sizes := r.first(0).open(), slices.Repeat([]int{format.MaxOutputBytes / format.MaxOutputs}, format.MaxOutputs)
	l.claim(payer)
	sizes[0]++
	r.refused(l.submit(payer, r.transition(payer, payee, sizes...)), wire.Invalid, "over the limit of 4194304")
	sizes[0]--
	largest := r.transition(payer, payee, sizes...)
	largest.Change = make([]byte, format.MaxChange)
	largest.Sign(r.net, payer)
	as[*format.Stretch](r, l.submit(payer, largest))
	consumed := 0
	r.await("every output is consumed", func() bool {
		consumed += r.consume(payee)
		return consumed == format.MaxOutputs
	})
}

func TestFrameTooLarge(t *testing.T) {
	r := newRig(t, oneEach, alone)
	l := r.first(0).open()
	go func() { _ = l.conn.Write(make([]byte, wire.MaxFrame+1)) }() // the node never reads all of it
	r.refused(l.next(), wire.Invalid, fmt.Sprint(wire.MaxFrame))
	as[*wire.Pong](r, r.first(0).open().call(nil, &wire.Ping{}))
}

// A ping stays open for exactly as long as the disk hangs. Any other request would end by itself.
func TestOpenRequests(t *testing.T) {
	r := newRig(t, oneEach, alone)
	l, pings := r.first(0).open(), wire.Requests{}
	resume := r.first(0).hangInSync()
	for range wire.MaxOpen {
		pings = append(pings, l.request(nil, &wire.Ping{}))
	}
	l.write(&pings)
	r.refused(l.call(nil, &wire.Lookup{}), wire.Overloaded, "1024 requests open")
	resume()
	for range wire.MaxOpen {
		as[*wire.Pong](r, l.next())
	}
	as[*wire.Fate](r, l.insist(nil, &wire.Lookup{}))
}

func TestEveryOpenRequestHearsThatThereIsNoMajority(t *testing.T) {
	r := newRig(t, oneEach, alone)
	l, left := r.first(0).open(), wire.MaxOpen
	r.Stop(1, 2, 3, 4)
	r.await("all are admitted", func() bool {
		var lookups wire.Requests
		for range left {
			lookups = append(lookups, l.request(nil, &wire.Lookup{}))
		}
		l.write(&lookups)
		for range lookups {
			if reply := l.next(); !turnedAway(reply) {
				r.refused(reply, wire.NoMajority, "")
				left--
			}
		}
		return left == 0
	})
	as[*wire.Pong](r, l.call(nil, &wire.Ping{}))
}

func TestConnections(t *testing.T) {
	r := newRig(t, oneEach, alone, func(c *node.Config) { c.MaxConnections = 3 })
	m, key := r.first(0), format.GenerateKey()
	lines := []*line{m.open(), m.open(), m.open()}
	if _, err := m.dial(nil); !errors.Is(err, transport.ErrFull) {
		t.Fatalf("a fourth client got %v", err)
	}
	r.Stop(1, 2, 3, 4)
	r.Restart(1, 2) // peers still get in
	as[*wire.Receipts](r, lines[0].send(r.note(key, 8)))
	r.ok(lines[1].conn.Close())
	as[*wire.Pong](r, m.open().call(nil, &wire.Ping{}))
}

func TestRateOfAToken(t *testing.T) {
	r, key := newRig(t, oneEach, alone), format.GenerateKey()
	m, token := r.first(0), r.token(1)
	one, other, burst := m.openWith(token), m.openWith(token), &wire.Send{}
	for range 600 { // ten minutes' worth, which passes once and leaves the token in debt
		burst.Notes = append(burst.Notes, r.note(key, 8))
	}
	if problem, failed := one.call(nil, burst).(*wire.Problem); failed && problem.Reason == wire.RateLimited {
		t.Fatal("a fresh token was limited")
	}
	late := format.GenerateKey()
	r.refused(other.send(r.note(late, 8)), wire.RateLimited, "allows 1 notes")
	r.refused(other.call(nil, &wire.Lookup{}), wire.RateLimited, "")
	r.expectInbox(r.client, late)
	as[*wire.Receipts](r, m.openWith(r.token(100)).send(r.note(late, 8)))

	steady := m.openWith(r.token(5))
	r.await("the token is limited", func() (limited bool) {
		var lookups wire.Requests // at once, since a slow machine may answer fewer than five a second
		for range 20 {
			lookups = append(lookups, steady.request(nil, &wire.Lookup{}))
		}
		steady.write(&lookups)
		for range lookups {
			problem, failed := steady.next().(*wire.Problem)
			limited = limited || failed && problem.Reason == wire.RateLimited
		}
		return limited
	})
	r.await("it may go on", func() bool { _, served := steady.call(nil, &wire.Lookup{}).(*wire.Fate); return served })
}

func TestMailboxQuota(t *testing.T) {
	const quota, size = 64 << 10, 1<<10 - 128
	r, key := newRig(t, oneEach, alone, func(c *node.Config) { c.MailboxQuota = quota }), format.GenerateKey()
	saved := 0
	fill := func(l *line) (taken int) {
		for ; saved <= quota>>10; saved, taken = saved+1, taken+1 {
			if reply, failed := l.send(r.note(key, size)).(*wire.Problem); failed {
				r.refused(reply, wire.MailboxFull, "too full")
				return taken
			}
		}
		t.Fatal("the mailbox passed its quota")
		return 0
	}
	heavy := r.first(0).open()
	fill(heavy)
	if fill(r.first(0).open()) == 0 {
		t.Fatal("the heaviest sender left no room for another")
	}
	for fill(r.first(0).open()) > 0 {
	}
	as[*wire.Receipts](r, heavy.send(r.note(format.GenerateKey(), size)))
	if consumed := r.consume(key); consumed != saved {
		t.Fatalf("consumed %d notes of %d", consumed, saved)
	}
	r.await("there is room again", func() bool { _, saved := heavy.send(r.note(key, size)).(*wire.Receipts); return saved })
}

// A node whose disk has stalled is offered twice what it may hold. It must decline the rest, keep none of
// those, and save all that it did not decline.
func TestOverloadPushesBack(t *testing.T) {
	const size, bound = 256 << 10, 64 << 20
	const offered = 2 * bound / size
	r, key := newSoleRig(t, oneEach, alone), format.GenerateKey()
	m := r.first(0)
	l := m.open()
	as[*wire.Receipts](r, l.send(r.note(format.GenerateKey(), 8)))
	resume := m.disk.stall()
	defer resume()
	for range offered {
		l.write(&wire.Requests{l.request(nil, &wire.Send{Notes: []format.Note{r.note(key, size)}})})
	}
	// A repeated id is declined as soon as it is read, which marks the end of the flood among the replies.
	marker := l.request(nil, &wire.Lookup{})
	l.write(&wire.Requests{marker, marker})

	var kept []format.NoteID
	for answered, lookups := 0, 0; answered < offered || lookups < 2; {
		switch reply := l.next().(type) {
		case *wire.Fate:
			lookups++
		case *wire.Receipts:
			for _, note := range reply.Notes {
				kept = append(kept, note.ID)
			}
			answered += len(reply.Notes)
		case *wire.Problem:
			answered += len(reply.Notes)
			if len(reply.Notes) == 0 {
				lookups++
			}
			if reply.Reason == wire.InDoubt { // admitted, and no node has failed
				kept = append(kept, reply.Notes...)
			}
			if strings.Contains(reply.Detail, "its own id") {
				if held := (offered - answered + len(kept)) * size; held > bound {
					t.Fatalf("a node with a stalled disk held %d MiB", held>>20)
				}
				resume()
			}
		}
	}
	r.expectInbox(r.connect(client.Options{Timeout: rigPatience, Via: []int{0}}), key, kept...)
	as[*wire.Receipts](r, l.send(r.note(key, 8)))
}

func TestReaderThatStopsIsDropped(t *testing.T) {
	r, key := newRig(t, oneEach, alone), format.GenerateKey()
	stalled, other := r.first(0).open(), r.first(0).open()
	var saved []format.NoteID
	for range 8 {
		saved = append(saved, as[*wire.Receipts](r, other.send(r.note(key, 250<<10))).Notes[0].ID)
	}
	login := stalled.login(key)
	r.await("the reader is dropped", func() bool {
		as[*wire.Receipts](r, other.send(r.note(format.GenerateKey(), 8)))
		return stalled.tryWrite(&wire.Requests{stalled.request(login, &wire.Fetch{})}) != nil
	})
	r.expectInbox(r.client, key, saved...)
}

func TestPaymentsWaitForAFullMailbox(t *testing.T) {
	const size = 1<<10 - 128
	r := newRig(t, oneEach, alone, func(c *node.Config) { c.MailboxQuota = 128 << 10 })
	l, payer, payee := r.first(0).open(), format.GenerateKey(), format.GenerateKey()
	l.claim(payer)
	paid, next := 0, r.transition(payer, payee, slices.Repeat([]int{size}, 400)...)
	r.await("a payment is refused", func() bool {
		reply := l.submit(payer, next)
		if _, committed := reply.(*format.Stretch); !committed {
			r.refused(reply, wire.RecipientFull, "too many payments already wait")
			return true
		}
		paid += len(next.Outputs)
		next = r.transitionAt(format.Header{Number: next.Number + 1, Previous: next.Hash(r.net)}, payer, payee, size)
		return false
	})
	consumed := 0
	r.await("every committed payment arrives", func() bool {
		consumed += r.consume(payee)
		return consumed == paid
	})
	r.await("payments are taken again", func() bool { _, committed := l.submit(payer, next).(*format.Stretch); return committed })
}
