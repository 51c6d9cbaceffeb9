package breaks

var archived = []breakage{
	broken("an id is paid before the archive is searched", inClient+"TestAnIDInTheArchivePaysOnceAfterANewOne", "paid twice",
		edit{"clientcore/writer/build.go", "if !m.host.Checked(p)", "if false"}),
	broken("a folder forgets its gap", inClient+"TestAnIDInTheArchivePaysOnce", "paid twice",
		edit{"../client/internal/folder/skip.go", "putGap(0, number, horizon), ", ""}),
	broken("an id is refused before the archive is searched", inClient+"TestAnIDIsInDoubtWhileTheArchiveCannotBeSearched", "want in_doubt",
		edit{"clientcore/writer/refusal.go", `p.ID == "" || m.PrivateIDs`, "true || m.PrivateIDs"}),
	broken("an id is paid in spite of its crumb", inClient+"TestAForgottenIDKeepsItsFirstOutcome", "a repeat gave",
		edit{"../client/internal/partition/pay.go", "whole && !p.Familiar", "whole"}),
	broken("a restarted desk overlooks its crumbs", inClient+"TestAForgottenIDKeepsItsFirstOutcome", "a repeat gave",
		edit{"../client/internal/folder/skip.go", "|| crumbs", "|| crumbs && false"}),
	broken("a forgotten id is refused before it is searched for", inClient+"TestAForgottenIDThatCannotBeSearchedIsInDoubtAndHoldsUpNoOther", "want in_doubt",
		edit{"clientcore/writer/refusal.go", "p.Familiar || ", ""}),
	broken("a crumb that is shared hides an id", inClient+"TestTwoIDsWithOneCrumbAreToldApart", "paid twice",
		edit{"../client/internal/folder/crumbs.go", "len(wanted) > 0 && failure == nil {", "false {"}),
	broken("a return is judged without its archived tag", inClient+"TestAnEarlierReturnIsJudgedByItsArchivedTag", "misjudged",
		edit{"../client/internal/partition/lookup.go", "layout.RecordPrefix+ledger.TagsKey(origin.Number), ", ""}),
	broken("a return is judged without the archived ones", inClient+"TestAnEarlierReturnIsJudgedByItsArchivedTag", "misjudged",
		edit{"../client/internal/partition/lookup.go", ", layout.RecordPrefix+ledger.ReturnedKey(origin.Number, origin.Index)", ""}),
}
