package breaks

// stranding is a rule without which all money still adds up, and some can never be cashed out.
func stranding(name, file, old, replacement string) breakage {
	return broken(name, "economy.TestKeysThatChangeRoleStrandNoMoney", "stranded", edit{"money/" + file, old, replacement})
}

var reachRules = []breakage{
	stranding("a teller keeps a leaver's money", "vacate.go", "slices.Concat(roster.Left, roster.FormerBanks)", "roster.FormerBanks"),
	stranding("a teller keeps a former bank's money", "vacate.go", "slices.Concat(roster.Left, roster.FormerBanks)", "roster.Left"),
}
