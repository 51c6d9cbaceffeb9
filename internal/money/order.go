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

// awaitPrices keeps a take from passing a price or an offer that its pass lacks.
func (d *Draft) awaitPrices(note *Note) {
	if !note.MayBeEarly {
		return
	}
	s := note.Slip
	if m, is := s.(*slip.Mandate); is {
		s = m.Slip
	}
	if _, takes := s.(*slip.Take); takes {
		d.ask(Need{Question: PricesIn})
	}
}

// lacksMoney is the reason for an order that its account does not cover. A payment is saved before it reaches the
// payee's teller, and its payee may spend it at once. So that refusal waits for whatever is on its way.
func (d *Draft) lacksMoney() slip.Reason {
	d.ask(Need{Question: MoneyIn})
	return slip.LowBalance
}

// Orderer returns the wallet whose account a direct note is about.
func Orderer(note *Note) slip.Wallet {
	if m, is := note.Slip.(*slip.Mandate); is {
		return slip.WalletOf(m.Wallet)
	}
	return slip.WalletOf(note.From)
}

// Credits returns the accounts to which an output may add money at a teller.
func Credits(s slip.Slip) (accounts []slip.Wallet) {
	switch s := s.(type) {
	case *slip.Transfer:
		return []slip.Wallet{slip.WalletOf(s.Payee)}
	case *slip.Deposit:
		return []slip.Wallet{slip.WalletOf(s.Payee)}
	case *slip.Return:
		return []slip.Wallet{slip.WalletOf(s.Payer)}
	case *slip.Sweep:
		for _, debt := range s.Debts {
			accounts = append(accounts, debt.Owner)
		}
	}
	return accounts
}
