package breaks

// inBanks is inEconomy for the runs in which a bank deposits, settles and returns.
func inBanks(name, symptom, file, old, replacement string) breakage {
	return broken(name, "economy.TestBanksBreakNoRule", symptom, edit{"money/" + file, old, replacement})
}

var bankRules = []breakage{
	// Deposits
	inBanks("a deposit's repeat is credited", "counted twice", "deposits.go",
		"d.put(key, &depositVerdict{this, why.Reason})", ""),
	inBanks("a credited deposit's repeat is declined", "wrong verdict", "deposits.go",
		"return because(Read, slip.DepositRepeats)", "why.Reason = slip.DepositRepeats"),
	inBanks("a repeat with another amount gets no answer", "not told", "deposits.go", "case first.payment != this:",
		"case false:"),
	inBanks("a deposit goes to an account that is not open", "deposit out of reach", "deposits.go",
		"if !d.openForDeposit(s.Payee) {", "if d.openForDeposit(s.Payee); false {"),
	inBanks("a deposit needs no allowance", "controls broken", "deposits.go", "return slip.NoAllowance",
		"return slip.None"),
	inBanks("an allowance forgets the day's deposits", "controls broken", "deposits.go",
		"d.put(AllowanceKey(p.Payer), &allowed)", ""),
	inBanks("anyone sets an allowance", "controls broken", "deposits.go", "!hmac.Equal(s.Tag[:], tag[:])",
		"hmac.Equal(nil, tag[:])"),
	inBanks("a late allowance undoes a newer one", "controls broken", "deposits.go", "s.Version == allowed.Version+1",
		"true"),
	inBanks("the close misses a wallet's deposit", "close", "deposits.go",
		"d.flow(Deposited, note.From, 0, s.Asset, amountOf(&s.Payment))", ""),
	inBanks("anyone declines a deposit", "decline misjudged", "bank.go", "mailbox != from",
		"mailbox == format.Address([32]byte{})"),
	inBanks("a deposit is declined twice", "decline misjudged", "bank.go", "d.set(declinedKey(ref), []byte{1})", ""),

	// Payouts
	inBanks("a payout is returned twice", "payout answered wrongly", "bank.go",
		"d.set(returnedKey(note), []byte{1})", ""),
	inBanks("a return leaves the bank's balance", "wrong balance", "bank.go", "!d.debitedByRebooking(&payout.Payment)",
		"false"),
	inBanks("one bank settles another's payout", "forgery believed", "bank.go", "note.From != s.Payee || ", ""),
	inBanks("a bank settles more than it was paid", "forgery believed", "bank.go",
		"case d.sum(d.payoutKey(f.Self, &s.Payment)).Cmp64(s.Amount) < 0:", "case false:"),
}
