package breaks

// inRetail is inEconomy for the runs that have tills and controls.
func inRetail(name, symptom, file, old, replacement string) breakage {
	return broken(name, "economy.TestRetailBreaksNoRule", symptom, edit{"money/" + file, old, replacement})
}

var retailRules = []breakage{
	inRetail("a second payment of a request is credited", "rewritten", "sales.go", "if d.get(key) != nil {", "if false {"),
	inRetail("an expired request is paid", "paid what it must refuse", "teller.go", "till.Deadline(o.Ref, o.Deadline)", "max(till.Deadline(o.Ref, 0), o.Deadline)"),
	inRetail("a sale leaves no record", "wrong sale", "sales.go", "if why.Reason == slip.None {", "if false {"),
	inRetail("a shop does not search its archive", "rewritten", "draft.go", "value == nil && d.facts.Unread", "value == nil && d.facts.isTeller() && d.facts.Unread"),
	inRetail("a refund ignores the earlier ones", "false refund", "sales.go", "p.Amount > sale.Amount-sale.Refunded", "p.Amount > sale.Amount"),
	inRetail("a refund's total forgets the earlier ones", "wrong sale", "sales.go", "sale.Refunded + p.Amount", "p.Amount"),
	inRetail("anybody can be refunded", "false refund", "sales.go", "|| p.To != sale.Payer ", ""),

	inRetail("a frozen wallet pays", "controls broken", "controls.go", "if a.Controls.Frozen {", "if false {"),
	inRetail("a frozen account is given up", "controls broken", "book.go", "s.Payee == note.From && d.evadesControls(note)", "false"),
	inRetail("a payment has no limit", "controls broken", "controls.go", "largest > limits[i].Payment", "false"),
	inRetail("a day's payments are not added up", "controls broken", "controls.go", "total = total.AddWrap(s.sums.Of(asset))", ""),
	inRetail("a day never ends", "controls broken", "controls.go", "today > s.day", "s.day == 0"),
	inRetail("a slow clock begins a day again", "controls broken", "controls.go", "today > s.day", "today != s.day"),
	inRetail("anybody can set controls", "controls broken", "controls.go", "hmac.Equal(c.Tag[:], tag[:])", "len(tag) > 0"),
	inRetail("a late control undoes a newer one", "controls broken", "controls.go", "c.Version == now.Version+1", "c.Version > 0"),
	inRetail("a thaw beats its rival, a freeze", "controls broken", "controls.go", "c.Freezes() && !now.Frozen", "false"),
	inRetail("a desk's day is not recorded", "controls broken", "controls.go", "d.put(spendingKey, &spent)", ""),
}
