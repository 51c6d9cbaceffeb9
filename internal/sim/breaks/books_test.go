package breaks

// inClose is a rule without which true books come out wrong.
func inClose(name, file, old, replacement string) breakage {
	return broken(name, "economy.TestTheModelBreaksNoRule", "wrong close", edit{file, old, replacement})
}

// inVerdict is one without which false books pass.
func inVerdict(name, file, old, replacement string) breakage {
	return broken(name, "books.TestFalseBooksAreFoundAndTrueOnesAreNot", "wrong verdict", edit{"books/" + file, old, replacement})
}

var closing = []breakage{
	inEconomy("a payout is no flow", "wrong rebooking", "pay.go", "d.flow(PaidOut, to, 0, t.Asset, amountOf(&t.Payment))", ""),
	inClose("a bounce is no flow", "money/flows.go", "d.flowsOf(note.Slip, BouncedOff, note.Stamp.Partition, note.Bounce.Paid.Number)", ""),
	inClose("a held return is nobody's money", "money/flows.go", " || strings.HasPrefix(key, HeldTable)", ""),
	inClose("a void debt is handed over as money", "money/flows.go", "slices.DeleteFunc(slices.Clone(s.Debts), d.isVoid)", "s.Debts"),
	inClose("a page is added up and kept", "money/flow_records.go", "d.set(key, nil)", ""),
	inClose("money on its way is in no answer", "books/cut.go", "case !c.wasOnItsWay(f):", "case true:"),
	inClose("a payment after the root counts", "books/cut.go", " && f.Number <= c.call.Leaf(f.Party).Number", ""),
	inClose("old money is cut at the root", "books/cut.go", "case f.Way == money.OpeningIn, f.Way == money.OpeningOut:", "case false:"),

	inVerdict("no proof is verified", "gather.go", "p.Proof.Verify(a.context(p.Asset), spare)", "len(p.Proof) > 0 && len(spare) > 0"),
	inVerdict("two members' nets may differ", "verdict.go", "case !maps.Equal(nets[s], nets[s.other()]):", "case false:"),
	inVerdict("a net may be with anybody", "gather.go", "return !isPeer(n.Party)", "return false"),
	inVerdict("any sender is a bank", "totals.go", "case j.call.Account.EverBank(e.Party):", "default:"),
	inVerdict("any opening position is accepted", "openings.go", "case j.frees(member):", "case true:"),
	inVerdict("shares need not open the openings", "openings.go", "ok && sum == secrets[asset].Commit()", "ok && len(sum) > 0"),
	broken("a bit's ring need not close", "pedersen.TestTheVectors", "negative value", edit{"books/pedersen/proof.go", "if scalarOf(e) != bit.E {", "if e == nil {"}),
	broken("the bits need not add up", "pedersen.TestTheVectors", "add up to another", edit{"books/pedersen/proof.go", "return compress(sum) == whole", "return true"}),
}
