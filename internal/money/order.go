package money

import "noterelay.example/noterelay/internal/format/slip"

// WaitsItsTurn reports a note whose answer another note can decide: an order, a take, a recall or a question.
// An operator that has caught up serves a mailbox in any order. So a teller books these notes, in the order in
// which they came, only after all the others of their pass: prices, offers, credits, freezes and cancels.
func WaitsItsTurn(s slip.Slip, isOutput bool) bool {
	switch s := s.(type) {
	case *slip.Mandate:
		if _, inquires := s.Slip.(*slip.Inquiry); inquires && s.Custody.Generation > 0 {
			return false // it may shut the earlier key out
		}
		return WaitsItsTurn(s.Slip, isOutput)
	case *slip.Offer:
		return !isOutput
	case *slip.Control:
		return !s.Freezes()
	case *slip.StaffControl:
		return !s.Freezes()
	case *slip.Order, *slip.Take, *slip.Recall, *slip.Inquiry, *slip.Question, *slip.Look, *slip.Check:
		return true
	}
	return false
}
