package host

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// AskSomeAhead is Ask for other operators, by SendAhead. The replica must be current.
func (h *Host) AskSomeAhead(s *Replica, wanted func(operator uint8) bool, body codec.Value) {
	for operator := range h.Operators() {
		if h.Others(operator) && wanted(operator) && h.offerVote(s, operator) {
			h.SendAhead(h.Home(operator, s.ID), wire.Message{Shard: s.ID, Epochs: s.Epochs(), Body: body})
		}
	}
}
