package door

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A street is one operator's door and one wallet, whose clocks run together from different starts.
type street struct {
	testing.TB
	net    *format.Network
	signer format.Key
	door   *Door
	known  Known
	passed time.Duration
	skew   time.Duration // of the wallet's clock
}

var checked = Checked{Token: format.Hash{1}, Holder: format.Address{2}}

func newStreet(t testing.TB) *street {
	s := &street{TB: t, signer: format.KeyFromSeed([32]byte{1}), door: new(Door), passed: time.Minute}
	s.net = try.Value(format.NewNetwork("test", 1, []format.Operator{{Name: "o", Key: s.signer.Address(), Seeds: []string{"o:1"}}}))
	s.wait(0)
	s.ask()
	return s
}

func (s *street) now() Time       { return TimeAfter(s.passed) }
func (s *street) wall() time.Time { return time.Unix(1e9, 0).Add(s.passed + s.skew) }

func (s *street) wait(d time.Duration) {
	s.passed += d
	if public, waits := s.door.Tend(s.now()); waits {
		s.door.Show(SignCard(s.net, s.signer, public, s.wall().Add(-s.skew)))
	}
}

func (s *street) shown() *Shown {
	answer, _ := s.door.AppendCard(nil, s.now())
	return try.Value(ReadShown(answer))
}

// ask sends its message a byte at a time.
func (s *street) ask() {
	host := s.door.Host()
	open := func(data []byte) ([]byte, int, error) { return host.Open(data, s.now()) }
	try.Value(readAll(open, AskFor(s.known.Key(s.net.Tenure(0), s.wall())), 1))
	answer, _ := host.AppendCard(nil, s.now())
	try.OK(s, s.known.See(try.Value(ReadShown(answer)), s.net, 0, s.net.Tenure(0), s.wall()))
}

// knock returns a first packet.
func (s *street) knock() (packet []byte, guest *Guest, passed bool) {
	guest, passed, err := s.known.Knock(checked.Token, s.wall())
	try.OK(s, err)
	return guest.Seal(nil, []byte("order")), guest, passed
}

// readAll returns all the plaintext in data, which comes a few bytes at a time.
func readAll(open func([]byte) ([]byte, int, error), data []byte, step int) (all []byte, err error) {
	var pending []byte
	for part := range slices.Chunk(data, step) {
		pending = append(pending, part...)
		for used := 1; used > 0; pending = pending[used:] {
			var plain []byte
			plain, used, err = open(pending)
			if err != nil && !errors.Is(err, ErrAsked) {
				return all, err
			}
			all = append(all, plain...)
		}
	}
	return all, nil
}

func (s *street) send(packet []byte) (host *Host, taken []byte) {
	host = s.door.Host()
	taken, _ = readAll(func(data []byte) ([]byte, int, error) { return host.Open(data, s.now()) }, packet, 7)
	return host, taken
}

func (s *street) expect(what string, packet []byte, want bool) {
	s.Helper()
	if host, taken := s.send(packet); (taken != nil) != want || host.Admitted() != want {
		s.Errorf("%s: took %q, want it taken: %v", what, taken, want)
	}
}

// visit reports whether it showed a pass.
func (s *street) visit() bool {
	s.Helper()
	packet, guest, passed := s.knock()
	host, taken := s.send(packet)
	if string(taken) != "order" || host.Challenge() != guest.Challenge() || passed != (host.Passed() != nil) || passed && *host.Passed() != checked {
		s.Fatalf("the door took %q, with the pass %v", taken, host.Passed())
	}
	s.known.Greeted(host.Greet(&checked, s.now()), guest, checked.Token, s.net, s.net.Tenure(0), s.wall())
	return passed
}

func TestBytesGoBothWays(t *testing.T) {
	s := newStreet(t)
	for _, size := range []int{1, 47, 48, MaxChunk - seal.TagBytes, MaxChunk, 3*MaxChunk + 1} {
		guest := try.Value(Knock(s.known.card.Key, s.now(), seal.PSK{}))
		plain := bytes.Repeat([]byte{byte(size)}, size)
		ask := [][]byte{[]byte(Ask), AskFor(ID{})}[size%2]
		host, taken := s.send(guest.Seal(ask, plain))
		answer, err := readAll(guest.Open, host.Seal(host.Seal(nil, plain), plain), 5)
		if !bytes.Equal(taken, plain) || err != nil || !bytes.Equal(answer, slices.Concat(plain, plain)) {
			t.Errorf("of %d bytes, %d arrived and %d of twice as many came back: %v", size, len(taken), len(answer), err)
		}
	}
}

func TestAVisitIsTakenAtMostOnce(t *testing.T) {
	for _, withPass := range []bool{false, true} {
		s := newStreet(t)
		if withPass {
			s.visit()
		}
		packet, _, _ := s.knock()
		for i := range 8 * len(packet) {
			altered := bytes.Clone(packet)
			altered[i/8] ^= 1 << (i % 8)
			s.expect("an altered packet", altered, false)
		}
		newStreet(t).expect("at another process of the operator", packet, false)

		var copies sync.WaitGroup
		var taken atomic.Int32
		for range 8 {
			copies.Go(func() {
				if _, plain := s.send(packet); plain != nil {
					taken.Add(1)
				}
			})
		}
		copies.Wait()
		if taken.Load() != 1 {
			t.Errorf("of eight copies at once, %d were taken", taken.Load())
		}
	}
}

func TestNoDateGetsAVisitInTwice(t *testing.T) {
	for skew := -15 * time.Second; skew <= 45*time.Second; skew += 2500 * time.Millisecond {
		for phase := time.Duration(0); phase <= 20*time.Second; phase += 5 * time.Second {
			s := newStreet(t)
			s.visit() // which begins the register's turn
			s.wait(phase)
			s.skew = skew
			packet, _, _ := s.knock()
			count := 0
			for range 70 {
				s.door.admit([32]byte{byte(s.passed / time.Second)}, s.now(), s.now()) // others come too
				if _, taken := s.send(packet); taken != nil {
					count++
				}
				s.wait(time.Second)
			}
			// One that is too early passes later, which is why a rebuff is no refusal.
			if want := min(1, max(0, int(skew/time.Millisecond)+int(FreshFor)+1)); count != want {
				t.Errorf("a packet dated %v ahead was taken %d times, want %d", skew, count, want)
			}
		}
	}
}

func TestAWorkerThatWasFrozenWithAnOldTimeLetsNoCopyIn(t *testing.T) {
	s := newStreet(t)
	packet, _, _ := s.knock()
	s.expect("the first", packet, true)
	for turn := range Time(3) {
		later := s.now() + (turn+1)*(2*FreshFor+1)
		s.door.admit([32]byte{byte(turn)}, later, later)
	}
	s.expect("a copy, by the time that the worker read long ago", packet, false)
}

func TestAKnockWhoseFirstChunkComesLateIsJudgedThen(t *testing.T) {
	s := newStreet(t)
	packet, _, _ := s.knock()
	slow, _ := s.send(packet[:knockBytes+1])
	s.expect("the first", packet, true)
	s.wait(time.Minute)
	if plain, _, err := slow.Open(packet[knockBytes+1:], s.now()); plain != nil || !errors.Is(err, ErrRebuffed) {
		t.Errorf("took %q, %v", plain, err)
	}
}

func TestAPassNeedsItsSecretItsDoorAndItsToken(t *testing.T) {
	s := newStreet(t)
	if s.visit() || !s.visit() {
		t.Fatal("only the second visit should have a pass")
	}
	first := s.known.pass
	s.visit()
	if bytes.Equal(first.Sealed, s.known.pass.Sealed) {
		t.Error("an onlooker could link two visits by their pass")
	}
	stolen := try.Value(Knock(s.known.card.Key, s.now(), seal.PSK{ID: s.known.pass.Sealed, Secret: make([]byte, 32)}))
	s.expect("a pass without its secret", stolen.Seal(nil, []byte("order")), false)

	other := newStreet(t)
	other.known.pass, other.known.secret, other.known.checked = s.known.pass, s.known.secret, s.known.checked
	packet, _, _ := other.knock()
	other.expect("a pass of another door", packet, false)

	if _, passed, _ := s.known.Knock(format.Hash{9}, s.wall()); passed {
		t.Error("the wallet showed its pass with another token")
	}
}

func TestAWalletThatReturnsDailyKeepsItsPassAndSignsOnceADay(t *testing.T) {
	s := newStreet(t)
	signed := 0
	for range 12 {
		s.ask()
		if !s.visit() {
			signed++
		}
		for range 7 {
			s.wait(RotateEvery)
		}
	}
	if signed != 3 {
		t.Errorf("in 77 hours it signed %d times, want 3", signed)
	}
}

func TestKeysAndPassesEndAfterADay(t *testing.T) {
	s := newStreet(t)
	s.visit()
	old, first := s.known, s.door.keys[0]
	s.wait(KeyLife - time.Hour)
	s.visit()
	s.wait(time.Hour + time.Second)
	if old.Key(s.net.Tenure(0), s.wall()) != (ID{}) || first.private != (seal.StreamKey{}) {
		t.Error("the first key has outlasted its day")
	}
	renewed := try.Value(Knock(s.known.card.Key, s.now(), seal.PSK{ID: s.known.pass.Sealed, Secret: s.known.secret[:]}))
	s.expect("a pass that was renewed, after its day", renewed.Seal(nil, []byte("order")), false)
	s.known = old
	packet, _, _ := s.knock()
	s.expect("a visit to an erased key", packet, false)
}

func TestACardHoldsOnlyAsItWasSigned(t *testing.T) {
	s := newStreet(t)
	for name, change := range map[string]func(*Card){
		"key":       func(c *Card) { c.Key[0] ^= 1 },
		"expiry":    func(c *Card) { c.Expires++ },
		"tenure":    func(c *Card) { c.Since++ },
		"operator":  func(c *Card) { c.Operator++ },
		"signature": func(c *Card) { c.Signature[0] ^= 1 },
		"age":       func(c *Card) { *c = SignCard(s.net, s.signer, c.Key, s.wall().Add(-KeyLife)) },
	} {
		shown := s.shown()
		change(&shown.Card)
		if err := s.known.See(shown, s.net, 0, s.net.Tenure(0), s.wall()); !errors.Is(err, ErrBadCard) {
			t.Errorf("a card with another %s: %v", name, err)
		}
	}
	if s.known.Key(&format.Tenure{Since: 1}, s.wall()) != (ID{}) {
		t.Error("a card outlasts the handover of its seat")
	}
}

func TestADoorShowsTheCardThatAWalletNamesUntilItsLastHour(t *testing.T) {
	s := newStreet(t)
	first := s.known.Key(s.net.Tenure(0), s.wall())
	shownFor := func(known ID) ID {
		answer, _ := s.door.AppendCardOf(nil, known, s.now())
		return idOf(try.Value(ReadShown(answer)).Card.Key)
	}
	s.wait(KeyLife - 2*time.Hour)
	if newest := idOf(s.shown().Card.Key); newest == first || shownFor(first) != first || shownFor(ID{}) != newest {
		t.Error("after many hours it shows the wrong card")
	}
	s.wait(time.Hour)
	if shownFor(first) == first {
		t.Error("it shows a card that is about to expire")
	}
}
