package datagram

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const step = time.Millisecond

// An end writes toSend, and reads up to appetite bytes in each step.
type end struct {
	Stream
	toSend, got []byte
	appetite    int
	sends       []time.Duration
	coming      []flight
	free        time.Duration // when its link has sent all that it has
}

type flight struct {
	lands time.Duration
	data  []byte
}

// A path joins two ends, on a fake clock.
type path struct {
	now, delay, jitter time.Duration
	perDatagram        time.Duration // on a link that queues at most 16
	loss, copies       float64
	random             *rand.Rand
	ends               [2]*end
}

func newPath(seed uint64) *path {
	p := &path{now: step, delay: 10 * step, random: rand.New(rand.NewPCG(seed, 0))}
	for i := range p.ends {
		p.ends[i] = &end{Stream: NewStream(p.now, 0), appetite: 64 << 10}
	}
	return p
}

func (p *path) noise(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(p.random.Uint32())
	}
	return data
}

var buffer = make([]byte, 64<<10)

func (p *path) step() {
	p.now += step
	for i, e := range p.ends {
		due, stirred := e.Due(time.Hour) <= p.now, false
		e.coming = slices.DeleteFunc(e.coming, func(f flight) bool {
			if f.lands > p.now {
				return false
			}
			packet, _ := Parse(f.data)
			e.Take(&packet, p.now)
			stirred = true
			return true
		})
		read, written := e.Read(buffer[:e.appetite], p.now), e.Write(e.toSend)
		e.got, e.toSend = append(e.got, buffer[:read]...), e.toSend[written:]
		if due || stirred || read+written > 0 { // as a driver does, so a wrong Due stalls the test
			p.send(e, p.ends[1-i])
		}
	}
}

func (p *path) send(from, to *end) {
	for packet, ok := from.Next(p.now); ok; packet, ok = from.Next(p.now) {
		from.sends = append(from.sends, p.now)
		if from.free > p.now+16*p.perDatagram {
			continue
		}
		from.free = max(from.free, p.now) + p.perDatagram
		for again := true; again && p.random.Float64() >= p.loss; again = p.random.Float64() < p.copies {
			lands := from.free + p.delay + time.Duration(p.random.Int64N(int64(p.jitter)+1))
			to.coming = append(to.coming, flight{lands, packet.Append(nil)})
		}
	}
}

func (p *path) run(d time.Duration) {
	for until := p.now + d; p.now < until; {
		p.step()
	}
}

// carry has the ends send each other so many bytes, and returns how long that took.
func (p *path) carry(t rapid.TB, there, back int) time.Duration {
	a, b, began := p.ends[0], p.ends[1], p.now
	sent := [2][]byte{p.noise(there), p.noise(back)}
	a.toSend, b.toSend, a.got, b.got = sent[0], sent[1], nil, nil
	for len(b.got) < there || len(a.got) < back {
		p.step()
		if p.now-began > 20*time.Minute || max(len(a.in), len(a.out), len(b.in), len(b.out)) > Span {
			t.Fatalf("after %v, %d of %d and %d of %d have come", p.now-began, len(b.got), there, len(a.got), back)
		}
	}
	if !bytes.Equal(b.got, sent[0]) || !bytes.Equal(a.got, sent[1]) {
		t.Fatal("other bytes have come")
	}
	return p.now - began
}

func TestBytesComeOnceAndInOrderOverAnyPath(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPath(rapid.Uint64().Draw(t, "seed"))
		p.loss, p.copies = rapid.Float64Range(0, 0.3).Draw(t, "loss"), rapid.Float64Range(0, 0.3).Draw(t, "copies")
		p.delay = time.Duration(rapid.IntRange(0, 400).Draw(t, "delay")) * step
		p.jitter = time.Duration(rapid.IntRange(0, 100).Draw(t, "jitter")) * step
		first := rapid.SampledFrom([]uint16{0, 65530}).Draw(t, "first number")
		for _, e := range p.ends {
			e.appetite, e.oldest, e.unread = rapid.SampledFrom([]int{7, 500, 64 << 10}).Draw(t, "appetite"), first, first
		}
		for range 2 {
			p.carry(t, rapid.IntRange(0, 80_000).Draw(t, "there"), rapid.IntRange(0, 80_000).Draw(t, "back"))
		}
		p.loss = 0
		p.run(4 * longestTimeout)
		for _, e := range p.ends {
			if len(e.out)+len(e.in) > 0 || e.Due(time.Hour) != e.active+time.Hour {
				t.Fatal("an end has not come to rest")
			}
		}
	})
}

func TestAShortVisitSendsNothingButItsPieces(t *testing.T) {
	p := newPath(1)
	p.carry(t, MaxPiece, 0)
	p.run(40 * step)
	p.carry(t, 0, 600)
	p.run(100 * step)
	p.carry(t, 0, 8*MaxPiece)
	if wallet, node := len(p.ends[0].sends), len(p.ends[1].sends); wallet != 1 || node != 9 {
		t.Errorf("the wallet sent %d datagrams, and the node %d", wallet, node)
	}
}

func TestSilenceGetsOneWindowAndThenEverFewerDatagrams(t *testing.T) {
	p := newPath(1)
	p.loss, p.ends[0].toSend = 1, p.noise(1<<20)
	p.run(NodeQuiet)
	sends := p.ends[0].sends
	for i, gap := firstWindow, firstTimeout; i < len(sends); i, gap = i+1, min(2*gap, longestTimeout) {
		if sends[i]-sends[i-1] != gap {
			t.Fatalf("it sent at %v", sends)
		}
	}
	if len(sends) <= firstWindow {
		t.Error("it repeated nothing")
	}
	if quiet := p.ends[0].Quiet(p.now); quiet < NodeQuiet-step {
		t.Errorf("its own repeats count as signs of life: it has been quiet for %v", quiet)
	}
}

func TestALostPieceIsRepeatedOnceALaterOneComes(t *testing.T) {
	p := newPath(1)
	node := p.ends[1]
	p.loss, node.toSend = 1, []byte("receipt ")
	p.step()
	p.loss, node.toSend = 0, []byte("verdict")
	p.run(3*p.delay + 3*step)
	if got := string(p.ends[0].got); got != "receipt verdict" || len(node.sends) != 3 {
		t.Errorf("%d datagrams have brought %q", len(node.sends), got)
	}
}

func TestANarrowLinkIsFilledAndNotFlooded(t *testing.T) {
	const pieces = 300
	for _, each := range []time.Duration{2 * step, 20 * step, 150 * step} {
		p := newPath(1)
		p.perDatagram = each
		took, sends := p.carry(t, pieces*MaxPiece, 0), len(p.ends[0].sends)
		if took > pieces*each*3/2 || sends > pieces*5/4 {
			t.Errorf("at %v a datagram, %d pieces took %v and %d datagrams", each, pieces, took, sends)
		}
	}
}

func TestAReaderThatPausesHoldsItsSenderBack(t *testing.T) {
	p := newPath(1)
	sender, reader := p.ends[0], p.ends[1]
	sender.toSend, reader.appetite = p.noise(100*MaxPiece), 0
	p.run(time.Minute)
	if len(sender.sends) > 2*Span || sender.Quiet(p.now) >= WalletQuiet {
		t.Errorf("it sent %d datagrams, and has heard nothing for %v", len(sender.sends), sender.Quiet(p.now))
	}
	reader.appetite = len(buffer)
	p.run(2 * time.Second)
	if len(reader.got) != 100*MaxPiece {
		t.Errorf("only %d bytes have come since", len(reader.got))
	}
}
