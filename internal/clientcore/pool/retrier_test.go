package pool

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

type silentSocket struct{}

func (silentSocket) Write(uint64, *format.Key, codec.Value) {}
func (silentSocket) Close()                                 {}

func TestAClientBlamesASilentOperatorUnlessItsOwnDelayExplainsThat(t *testing.T) {
	for stepEvery, want := range map[time.Duration]error{time.Millisecond: ErrUnreachable, 300 * time.Millisecond: ErrUnreachable, time.Second: ErrBusy} {
		network, err := format.NewNetwork("test", 1, []format.Operator{{Name: "a", Key: format.GenerateKey().Address(), Seeds: []string{"a:1"}}})
		if err != nil {
			t.Fatal(err)
		}
		config := Config{Network: network, Operators: []int{0}, Timeout: 2 * time.Second}
		p := New(config, rand.New(rand.NewPCG(1, 1)), func(*Conn) Socket { return silentSocket{} })
		p.Now = time.Unix(1, 0)
		var got error
		p.Post([]format.Note{{}}, false, func(_ int, v Verdict) { got = v.Err })
		p.conns[0].Opened()
		for p.Step(); got == nil; p.Step() {
			p.Now = p.Now.Add(stepEvery)
		}
		if !errors.Is(got, want) {
			t.Errorf("with a step every %v, got %v", stepEvery, got)
		}
	}
}
