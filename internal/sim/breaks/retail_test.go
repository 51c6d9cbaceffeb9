package breaks

// inRetail is inEconomy for the runs that have tills.
func inRetail(name, symptom, file, old, replacement string) breakage {
	return broken(name, "economy.TestRetailBreaksNoRule", symptom, edit{"money/" + file, old, replacement})
}

var retailRules = []breakage{
	inRetail("a second payment of a request is credited", "rewritten", "sales.go", "if d.get(key) != nil {", "if false {"),
	inRetail("a sale leaves no record", "a request paid twice", "sales.go", "if why.Reason == slip.None {", "if false {"),
	inRetail("a shop does not search its archive", "rewritten", "draft.go", "value == nil && d.facts.Unread", "value == nil && d.facts.isTeller() && d.facts.Unread"),
	inRetail("a refund ignores the earlier ones", "false refund", "sales.go", "p.Amount > sale.Amount-sale.Refunded", "p.Amount > sale.Amount"),
	inRetail("a refund's total forgets the earlier ones", "false refund", "sales.go", "sale.Refunded + p.Amount", "p.Amount"),
	inRetail("anybody can be refunded", "false refund", "sales.go", "|| p.To != sale.Payer ", ""),
}
