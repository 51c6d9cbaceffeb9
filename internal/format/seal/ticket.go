package seal

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// Ticket returns the ticket of a teller's answer to what asker sent under ref.
func Ticket(net *format.Network, asker format.Address, ref slip.Ref) format.Ticket {
	digest := net.Digest("ticket", func(c *codec.Coder) {
		asker.Code(c)
		ref.Code(c)
	})
	return format.Ticket(digest[:])
}

// answered returns the Ref of the request that a slip answers, if its sender waits for that.
func answered(s slip.Slip) (_ slip.Ref, awaited bool) {
	switch s := s.(type) {
	case *slip.Advice:
		if s.Event == slip.Stated || s.IsVerdict() {
			return s.Ref, true
		}
	case *slip.Offers:
		return s.Ref, true
	case *slip.Report:
		return s.Ref, true
	case *slip.Denial:
		return s.Ref, true
	}
	return slip.Ref{}, false
}
