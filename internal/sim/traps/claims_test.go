package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// These writers do what docs/internals/encoding.md says, with no pause: on Fenced they claim again, one higher.
func TestWritersThatOutbidEachOtherAtOneOperatorAreGranted(t *testing.T) {
	s, n := five(t)
	first := s.Writer()
	s.Claim(n[0], first)
	granted := 0
	var outbid func(w *sim.Writer)
	outbid = func(w *sim.Writer) {
		w.Call(n[0], &wire.Claim{Claim: w.Claim}).OnReply = func(reply codec.Value) {
			problem, failed := reply.(*wire.Problem)
			if !failed {
				granted++
				return
			}
			w.Claim.Counter = problem.Claim.Counter + 1
			outbid(w)
		}
	}
	for nonce := range uint64(2) {
		w := s.twin(first)
		w.Claim.Counter, w.Claim.Nonce = 0, nonce
		outbid(w)
	}
	s.Run(moment)
	s.want(granted > 0, "a claim is granted")
}
