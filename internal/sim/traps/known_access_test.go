package traps

import (
	"testing"

	"noterelay.example/noterelay/internal/sim"
)

func TestKnownARecoveryForgetsARevocation(t *testing.T) {
	s, n := five(t)
	token := s.revokeOnThree()
	each((*sim.Node).Wipe, n[:3]...)
	each(start, n...)
	each(consent, n...)
	for _, node := range n {
		s.untilVoting(node)
	}
	s.Until("it serves", s.learn(n[3]))
	s.want(!n[3].Core.Access().Has(token), "the revocation is forgotten")
}
