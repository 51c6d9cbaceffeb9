package mailbox

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

func TestAStartKnowsAFullMailboxAmongMany(t *testing.T) {
	m := newModel(t, 1, 1<<20)
	for i := range 3 * walkStep {
		m.boxes.h.Disk.Save(m.boxes.key(host.TableMailbox, format.Address{byte(i >> 8), byte(i)}), &Usage{Notes: 1, Bytes: 1})
	}
	full, other := format.Address{0xff}, format.Address{0xfe}
	m.boxes.h.Disk.Save(m.boxes.key(host.TableMailbox, full), &Usage{Notes: 1, Bytes: DefaultQuota})

	m.open()
	for range 10 {
		if m.boxes.Room(full, format.TokenID{}, new(uint64), 1) || !m.boxes.Room(other, format.TokenID{}, new(uint64), 1) {
			t.Fatalf("%v after the start, the full mailbox has room or the empty one has none", m.boxes.h.Now)
		}
		m.boxes.h.Advance(m.boxes.h.Now + time.Second)
	}
	if !m.boxes.quota.walk.Passed(0) {
		t.Error("the start has not read all the mailboxes")
	}
}

func TestTheBoundCoversEveryMailbox(t *testing.T) {
	m := newModel(t, 1, 20)
	for range 200 {
		m.addTo(0, format.Address{})
		m.add()
		m.tick()
		m.endRound()
		if used, bound := m.boxes.Usage(format.Address{}).Bytes, m.boxes.roughUsage(format.Address{}); bound < used {
			t.Fatalf("the mailbox holds %d bytes, over its bound of %d", used, bound)
		}
	}
}

func TestAShareFallsAsTheMailboxIsConsumed(t *testing.T) {
	const limit = 64 << 10
	m := newModel(t, 1, 1<<20)
	m.limits.Quota = limit
	m.open()
	var mailbox format.Address
	send := func(sender format.TokenID) bool {
		r := m.newRun(0, mailbox)
		if !m.boxes.Room(mailbox, sender, new(uint64), r.Size()) {
			return false
		}
		m.boxes.Add(&r)
		m.runs = append(m.runs, Stored{r, m.boxes.Arrived() - 1})
		return true
	}
	steady, heavy := format.TokenID{1}, format.TokenID{2}
	for sent := range 5000 {
		for m.boxes.Usage(mailbox).Bytes > limit*6/10 {
			m.removeAt(0)
		}
		if !send(steady) {
			t.Fatalf("after %d runs, a mailbox that is six tenths full refuses its sender", sent)
		}
	}
	for send(heavy) {
	}
	if !send(format.TokenID{3}) || m.boxes.Usage(mailbox).Bytes > limit*9/10 {
		t.Error("a heavy sender left no room for the others")
	}
}
