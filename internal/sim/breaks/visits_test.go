package breaks

var visits = []breakage{
	broken("a door remembers no visit", "TestACopyOfAVisitIsNeverTaken", "taken twice",
		edit{"format/door/register.go", "r.young[name] = struct{}{}", ""}),
	broken("a door takes a visit of any date", "TestVisitsUnderReplaysAndRestartsAreNeverFalselyRefused", "taken twice",
		edit{"format/door/register.go", "max(date, now)-min(date, now) <= FreshFor", "true"},
		edit{"format/door/register.go", "> 2*FreshFor", "> FreshFor/2"}),
	broken("a visit that is rebuffed counts as declined", "TestARebuffedVisitIsInDoubtSinceACopyMayPass", "false refusal",
		edit{"clientcore/pool/conn.go", "{ c.close(cause, false) }", "{ c.close(cause, c.early) }"}),
}
