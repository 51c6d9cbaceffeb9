package pool

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// postAtADoor sends a note that its first operator never answers, and whose door has told of a usual time.
func postAtADoor(t *testing.T, usual time.Duration) (_ *rig, pongs *int) {
	r, _ := newWalletRig(t, 30*time.Second)
	pongs = new(int)
	r.reply = func(int, codec.Value) codec.Value { return nil }
	r.grant = func(int) *wire.Grant { *pongs++; return &wire.Grant{Windows: wire.Widest} }
	r.Post([]format.Note{{}}, false, func(int, Verdict) {})
	r.conns[0].Told(usual)
	return r, pongs
}

func TestALagThatTheDoorTellsOfCostsNoPingAndNoSecondCopy(t *testing.T) {
	const usual = 200 * time.Millisecond
	r, pongs := postAtADoor(t, usual)
	r.run(usual * 5 / 4)
	if *pongs > 0 || len(r.sockets) > 1 {
		t.Errorf("it made %d pings and %d dials", *pongs, len(r.sockets))
	}
}

func TestNoDoorKeepsAWalletForLong(t *testing.T) {
	r, _ := postAtADoor(t, time.Minute)
	r.run(time.Millisecond)
	r.frozen, r.reply = 1<<0, saveAll
	r.run(1100 * time.Millisecond)
	if r.saved == 0 {
		t.Error("it is still at the frozen operator")
	}
}

func TestAWalletTakesNoLagAndNoWaitOfItsOwnForALongLine(t *testing.T) {
	for name, cause := range map[string]func(*rig, *Conn){
		"the node lags":        func(_ *rig, c *Conn) { c.Told(time.Second) },
		"its process is short": func(r *rig, c *Conn) { r.sockets[c].held = r.Now.Add(time.Hour) },
	} {
		r, diary := newWalletRig(t, time.Second)
		r.handshake = 200 * time.Millisecond
		r.Post([]format.Note{{}}, false, func(int, Verdict) {})
		cause(r, r.conns[0])
		r.run(2 * r.handshake)
		if r.saved == 0 || diary.took > newcomerGrace/2 {
			t.Errorf("if %s, it saved %d notes and takes %v for usual", name, r.saved, diary.took)
		}
	}
}

func TestAWalletKnocksAtADoorThatCatchesUpOnlyIfNoOtherServes(t *testing.T) {
	const all = set(0b11111)
	for unready := range all + 1 {
		for _, off := range []set{0, 0b1, 0b11, 0b101, 0b11000} {
			r, _ := newWalletRig(t, 5*time.Second)
			r.unready, r.off = unready&^off, off
			knocked := set(0)
			r.reply = func(operator int, body codec.Value) codec.Value {
				knocked |= 1 << operator
				return saveAll(operator, body)
			}
			began := r.Now
			v := r.send()
			needless := knocked&unready != 0 && unready|off != all
			if v.Err != nil || r.since(began) > 150*time.Millisecond || needless || len(r.sockets) > 6 {
				t.Errorf("with %05b catching up and %05b off: %v at %05b, after %v and %d dials",
					unready, off, v.Err, knocked, r.since(began), len(r.sockets))
			}
		}
	}
}

func TestALagThatTheDoorTellsOfCostsNoRaceAndNoSecondAwait(t *testing.T) {
	const usual = 250 * time.Millisecond
	r, _ := newWalletRig(t, 30*time.Second)
	var held time.Duration
	r.reply = func(_ int, body codec.Value) codec.Value {
		if await, is := body.(*wire.Await); is {
			held = await.Held()
		}
		return nil
	}
	r.Call(Call{Body: &wire.ReadChain{From: 1}}, func(codec.Value, int, error) {})
	r.Call(Call{Body: &wire.Await{}}, func(codec.Value, int, error) {})
	r.conns[0].Told(usual)
	r.run(2 * usual)
	if len(r.sockets) > 1 || held < 6*usual {
		t.Errorf("it made %d dials, and has its wait held for %v", len(r.sockets), held)
	}
}

func TestADialSaysWhetherItsVisitOnlyReads(t *testing.T) {
	for body, reads := range map[codec.Value]bool{&wire.Fetch{}: true, &wire.Await{}: false, &wire.Claim{}: false} {
		r, _ := newWalletRig(t, time.Second)
		r.Call(Call{Body: body}, func(codec.Value, int, error) {})
		if r.conns[0].OnlyReads != reads {
			t.Errorf("for a %T it says %v", body, !reads)
		}
		r.WillPay()
		r.frozen = 0b11
		r.run(2 * newcomerGrace)
		if r.operator(1).dialing.OnlyReads {
			t.Errorf("for a payment's %T it says that it only reads", body)
		}
	}
}

func TestToPassADoorOverCostsAWalletNoPauseWhenItsNodeThenDeclines(t *testing.T) {
	took := map[set]time.Duration{}
	for _, unready := range []set{0, 0b00111} {
		r, _ := newWalletRig(t, 30*time.Second)
		began, declines := r.Now, 3
		r.unready, r.off = unready, 0b11000
		r.reply = func(operator int, body codec.Value) codec.Value {
			declines--
			if declines >= 0 {
				return wire.Problemf(wire.NotReady, "catching up")
			}
			return saveAll(operator, body)
		}
		if v := r.send(); v.Err != nil {
			t.Fatal(v.Err)
		}
		took[unready] = r.since(began)
	}
	if took[0b00111] > took[0]+time.Second {
		t.Errorf("it took %v, and %v if no door said so", took[0b00111], took[0])
	}
}
