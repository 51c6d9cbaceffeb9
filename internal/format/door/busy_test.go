package door

import (
	"bytes"
	"errors"
	"testing"
	"time"
)

// turnAway returns what a wallet makes of the answer to a packet.
func (s *street) turnAway(packet []byte, guest *Guest) error {
	_, err := readAll(guest.Open, s.door.AppendBusy(nil, packet, s.now()), 5)
	if !errors.Is(err, ErrBusy) {
		s.Errorf("the wallet read %v", err)
	}
	return err
}

func TestAVisitIsDeclinedOnlyIfNoCopyIsEverLetIn(t *testing.T) {
	s := newStreet(t)
	expectDoubt := func(what string, packet []byte, guest *Guest) {
		t.Helper()
		if errors.Is(s.turnAway(packet, guest), ErrDeclined) {
			t.Errorf("%s was declined", what)
		}
	}
	packet, guest, _ := s.knock()
	expectDoubt("a knock with no pass", packet, guest)

	s.visit()
	packet, guest, _ = s.knock()
	if !errors.Is(s.turnAway(packet, guest), ErrDeclined) {
		t.Error("a knock with a pass was left in doubt")
	}
	s.expect("a copy of a knock that was declined", packet, false)

	packet, guest, _ = s.knock()
	s.expect("a knock", packet, true)
	for i := range packet {
		altered := bytes.Clone(packet)
		altered[i] ^= 1
		expectDoubt("an altered copy", altered, guest)
		expectDoubt("a part of a copy", packet[:i], guest)
	}
	for range 100 {
		expectDoubt("a copy of a knock that was let in", packet, guest)
		s.wait(time.Second)
	}
}

func TestAnAskCanBeTurnedAway(t *testing.T) {
	s := newStreet(t)
	if _, err := ReadShown(s.door.AppendBusy(nil, []byte(Ask), s.now())); !errors.Is(err, ErrBusy) {
		t.Errorf("it ended with %v", err)
	}
}
