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
	m := newModel(t, 1, 2<<10)
	for range 200 {
		m.addTo(0, format.Address{})
		if used, bound := m.boxes.Usage(format.Address{}).Bytes, m.boxes.roughUsage(format.Address{}); bound < used {
			t.Fatalf("the mailbox holds %d bytes, over its bound of %d", used, bound)
		}
	}
}
