package breaks

import "slices"

// inEconomy is a rule of money whose lack random runs of the economy show.
func inEconomy(name, symptom, file, old, replacement string) breakage {
	return broken(name, "economy.TestTheModelBreaksNoRule", symptom, edit{"money/" + file, old, replacement})
}

// atALimit is one that they are too small to reach.
func atALimit(name, test, symptom, file, old, replacement string) breakage {
	return broken(name, "money."+test, symptom, edit{"money/" + file, old, replacement})
}

const awaitsItsTicket = "TestAnAwaitGetsOnlyTheRecentOutputWithItsTicket"

var moneyRules = slices.Concat(tellerRules, retailRules, tradeRules, wordsRules, bankRules, reachRules)

var tellerRules = []breakage{
	// Route
	inEconomy("a key that has not joined is paid as a member", "wrong route", "pay.go", "listed && d.ask(Need{Question: Joined, Desk: payee}).Yes", "listed"),
	inEconomy("a bank is paid as a wallet", "wrong route", "pay.go", "case f.Account == nil, f.Account.IsBank(payee):", "case f.Account == nil:"),
	inEconomy("a former bank is paid as a wallet", "wrong route", "pay.go", "case f.Account.IsFormerBank(payee):", "case false:"),
	inEconomy("a teller credits a bank as a wallet", "wrong route", "book.go", "case d.facts.Account.EverBank(t.Payee):", "case false:"),
	inEconomy("a teller is paid", "wrong route", "pay.go", "case f.Account.IsTeller(payee):", "case false:"),
	inEconomy("a teller pays its wallets' money", "a teller trades", "pay.go", "d.facts.isTeller() || !d.debit(", "!d.debit("),
	inEconomy("a refused batch leaves its first payments", "wrong balance", "pay.go", "reason := d.try(pay); reason", "reason := pay(); reason"),
	inEconomy("a teller credits a stranger's transfer", "forgery credited", "book.go", "d.facts.isColleague(note.Stamp) && d.facts.keeps(", "d.facts.keeps("),
	inEconomy("a teller takes a deposit", "credited against its will", "book.go", "case d.facts.isTeller(), d.facts.Account.IsFormerBank", "case d.facts.Account.IsFormerBank"),
	inEconomy("a desk believes anyone", "forgery credited", "book.go", "!named && !note.Accepted &&", "false &&"),
	inEconomy("a desk believes no bank", "wrong verdict", "book.go", "deposits && f.Account.IsBank(note.From)", "deposits && false"),

	// Spend
	inEconomy("an order may overdraw", "overdrawn", "teller.go", "case !d.debitAccount(payer, o.Asset, amountOf(&t.Payment)):", "case !d.debitAccount(payer, o.Asset, amountOf(&t.Payment)) && false:"),
	inEconomy("a refused order keeps its debit", "wrong account", "teller.go", "reason := d.try(func() slip.Reason {", "reason := func(rule func() slip.Reason) slip.Reason { return rule() }(func() slip.Reason {"),
	inEconomy("any teller takes a wallet's order", "answered without a record", "teller.go", "if !d.facts.keeps(slip.WalletOf(from)) {", "if !d.facts.isTeller() {"),
	inEconomy("a bank spends a wallet's account", "paid what it must refuse", "teller.go", "d.facts.Account.EverBank(from) && o.Payee != from", "false"),
	inEconomy("an order is paid to a full mailbox", "a note stops its recipient", "pay.go", "case anothers && d.facts.Full(to):", "case false:"),
	inEconomy("a step that waits leaves its edits", "half a step", "draft.go", "if !verdict.Done() {", "if verdict.Outcome == NoRoom {"),

	// One id
	inEconomy("a paid order leaves no verdict", "an id paid twice", "teller.go", "d.put(key, &pastVerdict{order: this, reason: reason, entry: entry, at: d.facts.Now})\n\tif reason != slip.None {", "if reason != slip.None {\nd.put(key, &pastVerdict{order: this, reason: reason, entry: entry, at: d.facts.Now})"),
	inEconomy("a repeat in time is paid again", "an id paid twice", "teller.go", "\t\treturn d.repeat(a, first, this, advice)\n",
		"if first.reason != slip.None || first.order != this || d.facts.Now > o.Deadline || a.Balances.Of(o.Asset).Cmp64(o.Amount) < 0 {\nreturn d.repeat(a, first, this, advice)\n}\nkey += string(rune(a.Number))\n"),
	inEconomy("a refusal leaves no verdict", "not told", "teller.go", "d.put(key, &pastVerdict{order: this, reason: reason, entry: entry, at: d.facts.Now})", "if reason == slip.None {\nd.put(key, &pastVerdict{order: this, reason: reason, entry: entry, at: d.facts.Now})\n}"),
	inEconomy("a repeat gives its own time as the verdict's", "false verdict", "teller.go", "true, first.at,", "true, d.facts.Now,"),
	inEconomy("a repeat's terms are not compared", "false advice", "teller.go", "if first.order != this {", "if false {"),
	inEconomy("the latest id counts as new", "lasting record rewritten", "teller.go", "ref.Time() <= a.Latest", "ref.Time() < a.Latest"),
	inEconomy("a slow clock lowers the latest id", "rewritten", "teller.go", "max(a.Latest, o.Ref.Time())", "o.Ref.Time()"),
	inEconomy("the archive is not searched", "lasting record rewritten", "draft.go", "value == nil && d.facts.Unread", "false && d.facts.Unread"),
	inEconomy("the archive is searched for every id", "a new id is searched for", "teller.go", "if ref.Time() <= a.Latest {", "if true {"),

	// Guard
	inEconomy("an order is paid past its guard", "paid what it must refuse", "guard.go",
		"g.others.isMissedBy(guard.Seen, dated) || ", ""),
	inEconomy("a guard overlooks orders that have none", "paid what it must refuse", "guard.go",
		"a.unguarded = d.nextEntry(a)", ""),
	inEconomy("a device's own payments stop its orders", "false verdict", "guard.go", "if g.device != guard.Device {", "if true {"),

	// Rebook
	inEconomy("a survivor is rebooked twice", "wrong rebooking", "rebook.go", "if d.get(key) != nil || ", "if "),
	inEconomy("a survivor has no flow", "wrong rebooking", "rebook.go", "\t\td.countSurvivor(&s)\n", ""),
	inEconomy("a rebooked order has no verdict", "wrong rebooking", "rebook.go", "d.get(key) == nil {\n\t\td.put(key, &pastVerdict", "false {\n\t\td.put(key, &pastVerdict"),
	inEconomy("an order does not settle its survivor", "wrong rebooking", "teller.go", "d.causedSurvivor(&p, false) {", "d.causedSurvivor(&p, false) && false {"),
	inEconomy("a return that survived is sent again", "paid again after a recovery", "draft.go", "is && d.hasSurvived(r)", "is && d.hasSurvived(r) && false"),
	inEconomy("a desk's arrears are never collected", "wrong rebooking", "sums.go", "\t\td.collectOwn(asset)\n", ""),
	atALimit("an account's arrears are never collected", "TestAnAccountsNextCreditPaysItsArrears", "has 80", "teller.go", "\t\td.collect(a, asset)\n", ""),
	atALimit("a survivor is never a refund", "TestASurvivorThatMayBeARefundCountsAgainstTheSale", "want at most 50", "rebook.go", "\t\t\td.notePossibleRefund(&s)\n", ""),
	atALimit("a settlement that survived is paid again", "TestASettlementWhosePaymentHasSurvivedMakesNoNote", "want refused", "settle.go", "d.settleSurvivor(&p); survived", "d.settleSurvivor(&p); survived && false"),

	// Expire
	inEconomy("an order has no deadline", "paid what it must refuse", "teller.go", "d.facts.Now > till.Deadline(o.Ref, o.Deadline)", "d.facts.Now > till.Deadline(o.Ref, d.facts.Now)"),
	inEconomy("a late repeat is called expired", "rewritten", "teller.go", "first, found := d.verdictOn(a, o.Ref); found {", "first, found := d.verdictOn(a, o.Ref); found && d.facts.Now <= o.Deadline {"),

	// Tell
	inEconomy("an advice goes to a full mailbox", "a note stops its recipient", "teller.go", "!d.facts.Full(mailbox) {",
		"true {"),
	inEconomy("a full mailbox's account is credited", "changed untold", "teller.go",
		"if d.facts.Full(payee.mailbox(t.Payee)) {", "if false {"),
	inEconomy("a full mailbox's order is taken up", "changed untold", "teller.go", "if d.facts.Full(note.signer()) {",
		"if false {"),
	inEconomy("a return's advice is omitted", "not told", "teller.go", "} else if advice.Entry > 0 {", "} else if false {"),
	inEconomy("a held advice states an old balance", "false advice", "returns.go", "a.stateIn(advice)", ""),
	inEconomy("advices are not numbered", "not told", "teller.go", "\ta.Number++\n", ""),
	inEconomy("strangers are not paced", "strangers are not paced", "teller.go", "if d.Strangers >= d.facts.Strangers {", "if false {"),
	inEconomy("a wallet believes any advice", "wrong view", "wallet.go", "if !d.facts.Believes(note.Stamp, a) {",
		"if false {"),
	inEconomy("a late advice replaces a newer one", "wrong view", "wallet.go", "case a.Number < v.Number, a.Number", "case a.Number"),
	broken("an await takes any note", awaitsItsTicket, "a wrong await", edit{"protocol/read/await.go", "r.Notes[i].Bears(a.Ticket)", "true"}),
	broken("an await misses the output that has just come", awaitsItsTicket, "a wrong await", edit{"protocol/read/await.go", "unseen: as.recent", "unseen: as.boxes.Arrived()"}),
	broken("an await reads the whole mailbox", awaitsItsTicket, "a wrong await", edit{"protocol/read/await.go", "unseen: as.recent", "unseen: 0"}),

	// Undo
	inEconomy("a return goes to a full mailbox", "a note stops its recipient", "returns.go", "d.facts.Full(to) || ", ""),
	inEconomy("a held return is sent and kept", "never quiet", "returns.go", "\t\td.set(key, nil)\n", ""),
	inEconomy("a stranger's money turns good at a member", "forgery credited", "returns.go", "case r.Treasury != f.Treasury || r.By != f.Self && !f.inRoster(r.By):", "case f.Account == nil && r.By != f.Self:"),
	inEconomy("an outsider returns more than it was paid", "forgery credited", "returns.go", "return speaks && d.take(key, amountOf(&r.Payment))", "return speaks && (key[:1] == ledger.PaidOutPrefix || d.take(key, amountOf(&r.Payment)))"),
	atALimit("a payout comes back twice", "TestAPayoutComesBackOnce", "want read", "returns.go", "\td.noteComeBack(note, r)\n", ""),
	inEconomy("anyone returns a bank's payout", "forgery credited", "returns.go", "speaks := from == r.Payee ||", "speaks := true ||"),
	inEconomy("a bank chooses whose payout it returns to a teller", "forgery credited", "returns.go", "by = p.Payer", "by = d.facts.Self"),
	inEconomy("a bank chooses whose payout it returns to a desk", "forgery credited", "returns.go", "r.Payer != r.By && !note.Tagged", "false"),
	atALimit("an outsider's heir cannot return", "TestOnlyAnOutsiderOrItsHeirReturnsItsPayout", "want waits", "returns.go", "slices.Contains(d.ask(Need{Question: Heirs, Desk: r.Payee}).Heirs, from)", "slices.Contains([]format.Address{}, from)"),
	inEconomy("a payout is not added up", "wrong rebooking", "pay.go", "\tcase payout:", "\tcase payout && false:"),
	inEconomy("a desk keeps a wallet's returned money", "wrong balance", "returns.go", "case r.Payer == r.By,", "case true, r.Payer == r.By,"),
	inEconomy("a desk keeps another treasury's advice", "a desk keeps a wallet's credit", "wallet.go", "if a.Event != slip.Credited || a.Open ||", "if true ||"),

	// Heirs
	inEconomy("a credit to a desk that has left stands", "false verdict", "returns.go", "if s.Event == slip.Credited && ", "if false && "),
	inEconomy("a bounced return is dropped", "money made or lost", "returns.go", "return d.sendToHeir(note, s)", "return Verdict{}"),
	inEconomy("money with no heir is dropped", "money made or lost", "returns.go", "case d.facts.Account != nil && r.Treasury == d.facts.Treasury:", "case false:"),
	inEconomy("an heir does not wait for an estate", "return dropped", "returns.go", "if desk != d.facts.Self {", "if false {"),
	inEconomy("an estate lacks the payouts", "money made or lost", "estate.go", "sum := d.sum(key); !sum.IsZero()", "sum := d.sum(key); false"),
	inEconomy("a stranger leaves an estate", "money made or lost", "estate.go", "if !d.facts.isColleague(stamp) {", "if false {"),
	inEconomy("a thief's record stops a member", "draft spoilt", "draft.go", "if !d.facts.Recovered {", "if true {"),

	// Recall
	inEconomy("an open account is recalled from", "draft spoilt", "recall.go", "if a.Holder != nil {", "if a.Holder != nil && false {"),
	inEconomy("an order does not open the account", "false advice", "teller.go", "a.Holder, a.Latest = &from, max(a.Latest, o.Ref.Time())\n\t\td.enter(a, nil, advice)", "a.Latest = max(a.Latest, o.Ref.Time())\nd.enter(a, &from, advice)"),
	inEconomy("a credit is recalled twice", "false answer", "recall.go", "d.put(undoneKey, &back.Reason)", "_ = undoneKey"),
	inEconomy("a recall waits for no period", "wrongly recalled", "recall.go", "case asker != nil && d.barToRecall(r, credit) != slip.None:", "case false:"),
	atALimit("a sign that full disks turned down counts for nothing", "TestASignThatWasTurnedDownBeginsThePeriodAgain",
		"want read", "claims.go", "at > 0 &&", "false &&"),
	atALimit("a sign of use claims nothing", "TestASignOfUseClaimsACredit", "want", "claims.go", "d.ask(Need{Question: UsedAsWallet, Desk: r.Payee}).Yes", "false"),
	atALimit("a payer's clock begins the period", "TestNoPayersClockMovesThePeriod", "want", "claims.go", "d.facts.Now + d.claimPeriod()", "d.noteTime + d.claimPeriod()"),
	atALimit("a payer's clock ends the period", "TestNoPayersClockMovesThePeriod", "want", "claims.go", "case d.facts.Now <", "case d.noteTime <"),
	inEconomy("a wallet from before tellers is recalled from", "false answer", "claims.go", "d.isFromBeforeTellers(r, credit), ", ""),
	inEconomy("any member recalls a payment", "wrongly recalled", "recall.go", "asker != nil && *asker != by", "false"),
	inEconomy("any wallet recalls a payment", "recalled by another", "recall.go", "if r.Payer != note.From {", "if false {"),
	inEconomy("a desk that has left cannot recall", "false verdict", "book.go", "is && d.isLeavers(note, r)", "is && false"),
	inEconomy("a desk that has left recalls at once", "wrongly recalled", "book.go", "d.undoCredit(note, r, &note.From)", "d.undoCredit(note, r, nil)"),
	inEconomy("anyone asks about a payment", "false answer", "question.go", "q.Payer != note.From || ", ""),
	inEconomy("a question's answer ignores the period", "false answer", "question.go", "d.barToRecall(&q.Recall, credit)", "d.barToRecall(&q.Recall, unclaimed{by: credit.by})"),
	inEconomy("a question is answered under the payment's ref", "false answer", "question.go", "Ref: q.Asked", "Ref: q.Ref"),
	inEconomy("a question's answer goes to a full mailbox", "a note stops its recipient", "question.go",
		"!d.facts.Full(note.signer())", "true"),

	// Sweep
	inEconomy("another treasury's desk ignores an earlier payment", "stuck", "foreign.go", "!d.facts.isForeign(r.Treasury) ||", "true ||"),
	inEconomy("a home is not told of another treasury's desk", "stuck", "earlier.go", "d.reportForeign(note, r.Payee)", ""),
	inEconomy("a foreign desk's unclaimed credits go to suspense too", "false verdict", "foreign.go", "range a.Swept {", "range append(a.Swept[:0:0], a.Balances...) {"),
	atALimit("an heir says whose an earlier debt was", "TestAnHeirCannotSayWhoseAnEarlierDebtWas", "want suspended", "earlier.go", "note.From != r.Payee && !note.Tagged", "false"),
	atALimit("a member calls any wallet a foreign desk", "TestOnlyTheOperatorsSayThatAKeyIsAForeignDesk", "in suspense", "foreign.go", " || !d.facts.isForeign(d.ask(Need{Question: Heirs, Desk: desk}).Treasury)", ""),
	inEconomy("a swept debt stays", "money made or lost", "sweep.go", "debt)\n\t\t\t}\n\t\t\td.set(key, nil)\n", "debt)\n}\n"),
	inEconomy("a void debt is swept", "money made or lost", "sweep.go", "return !d.isVoid(debt)", "return true"),
	inEconomy("the debt to a desk that joined since is void", "money made or lost", "sweep.go", "return !d.isVoid(debt)", "return addressIn(d.facts.Account.Partitions, debt.Owner) == format.Address{}"),
	atALimit("a debt to a bank is swept", "TestABanksEarlierDebtWaitsForAPerson", "is swept", "sweep.go", "if d.facts.bankOf(debt.Owner) != (format.Address{}) {", "if false {"),
	inEconomy("a debt to a bank is dropped", "money made or lost", "sweep.go", "d.add(SuspenseKey(debt.Owner, debt.Asset), amount(debt.Amount))", ""),
	inEconomy("a debt that is written off stays in suspense", "money made or lost", "settle.go", " || !d.take(key, amount{Lo: s.WrittenOff})", ""),
	inEconomy("a stranger sweeps", "money made or lost", "sweep.go", "if !d.facts.isColleague(note.Stamp) {", "if false {"),
	inEconomy("an earlier payment that is owed is credited too", "counted twice", "earlier.go", "case d.madeADebt(note.Stamp, d.facts.Treasury, d.facts.Self, route.Payout):", "case d.facts.Account != nil && d.madeADebt(note.Stamp, d.facts.Treasury, d.facts.Self, route.Payout):"),
	inEconomy("a late return counts twice", "money made or lost", "earlier.go", "!bank && covers(debt):", "!bank && (covers(debt) || true):"),
	inEconomy("a late payment is passed on after the sweep", "money made or lost", "earlier.go", "!d.take(debtKey(slip.WalletOf(note.From), t.Asset), amountOf(&t.Payment))", "!d.take(debtKey(slip.WalletOf(note.From), t.Asset), amountOf(&t.Payment)) && false"),
	atALimit("a carry-over forgets what was on its way", "TestACarryOverTakesExactlyWhatWasCredited", "own balance", "carry.go", "d.add(shortfallKey(asset), short)", ""),
	atALimit("a carry-over takes what was never credited", "TestACarryOverTakesExactlyWhatWasCredited", "own balance", "earlier.go", "d.noteUncredited(note)", ""),

	// Cheats
	atALimit("an id's record has only its short terms", "TestARepeatWithTheSameShortTermsIsNotCalledPaid", "is told", "teller.go", "fingerprintOf(from, o)", "func() (f fingerprint) { copy(f[:], terms[:]); return f }()"),
	atALimit("a lone key pays in another's name", "TestOnlyAMemberPaysInAnothersName", "want sent back", "book.go", "t.Payer != note.From && note.Stamp", "false && note.Stamp"),
	atALimit("a message names any sender", "TestAMessageIsFromItsSignerToItsRecipient", "the verdict", "book.go", "t.Payer != note.From || ", ""),
	atALimit("a teller gets a whole earlier memo", "TestATellerGetsNoMoreOfAnEarlierMemoThanItPassesOn", "bytes of the memo", "pay.go", "clip(t.Memo)", "t.Memo[:]"),
	atALimit("a bank moves its earlier debt to a wallet", "TestABankCannotMoveItsEarlierDebtToAWallet", "want suspended", "earlier.go", "r.Asset))):\n\t\treturn d.undoPayout(note, r)", "r.Asset))):\nreturn d.undoPayment(r)"),
	atALimit("a desk keeps an auditor's money", "TestADeskDoesNotKeepAnAuditorsReturnedPayment", "owes the auditor", "returns.go", " && d.isElder(r.Payer)", ""),
	atALimit("a later sweep counts for an earlier one", "TestALaterSweepDoesNotStandInForAnEarlierOne", "has swept", "sweep.go", "last || sent.total > 0", "last"),
	atALimit("a teller holds any number of answers",
		"TestAStrangerWithAFullMailboxCannotFillATeller", "want read", "returns.go",
		"case !d.isCourtesy(to, s):", "case true:"),
	atALimit("a flooded teller drops a payment", "TestAFloodedTellerDropsNobodysMoney", "want sent back", "returns.go",
		"case !isMoney && d.sum(", "case (isMoney || true) && d.sum("),
	atALimit("a desk keeps settled money", "TestSettledMoneyThatComesBackIsStillItsOwners", "want suspended", "returns.go", "case settled:", "case false && settled:"),
	inEconomy("a removed bank's return is credited", "forgery credited", "returns.go", "if d.facts.hasRemoved(note, r) {", "if false {"),

	// Limits
	atALimit("an account has any number of assets", "TestAFullAccountLosesNothing", "want sent back", "teller.go", "sum, slip.MaxAccountAssets)", "sum, ledger.MaxAssets)"),
	atALimit("an heir keeps what its leaver may have paid out of suspense", "TestAnHeirSuspendsALeaversPaymentUnlessItsEstateListedThoseOutOfSuspense", "want suspended", "returns.go", "case d.isUnproved(r):", "case false:"),
	atALimit("a held return replaces another", "TestEachReturnThatOneNoteCausesIsHeld", "returns have left", "returns.go", "for d.get(heldKey(to, cause)) != nil {", "for false {"),
	atALimit("an heir at its limit drops a balance", "TestAnHeirAtItsLimitKeepsAnEstateInSuspense", "want suspended", "estate.go", "verdict = d.suspend(slip.WalletOf(stamp.Partition), b.Asset, b.Amount, slip.ManyAssets)", "continue"),
	atALimit("a draft has no end", "TestADraftEndsBeforeItOutgrowsATransition", "has no room", "draft.go", "d.Sealed > limit.sealed ||", ""),
	atALimit("a refusal repeats a long memo", "TestOnLowDisksALongMemoIsRefusedAndDraftsAreSmall", "the verdict", "pay.go", "return d.facts.LowDisks && len(memo) > lowDiskBytes/4", "return false"),
	atALimit("a desk has swept once its last note is in", "TestADeskHasSweptOnceAllItsSweepsAreIn", "has swept", "teller.go", "got.total > 0 && got.count >= got.total", "got.total > 0"),
	atALimit("a gap before a partial advice goes unnoticed", "TestAViewIsRightOrKnowsThatItIsStale", "the view is", "wallet.go", " || a.Number > v.Number+1", ""),
}

var standbys = []breakage{
	broken("a standby allows no time after an outage", "standby.TestAHealthyHostKeepsItsChain", "outages cost",
		edit{"clientcore/standby/standby.go", " && !look.Began.Before(w.graceTo)", ""}),
	broken("a commit from before an outage ends that time", "standby.TestAHealthyHostKeepsItsChain", "outages cost",
		edit{"clientcore/standby/standby.go", "if !wasBlind {", "if !wasBlind || true {"}),
	broken("a standby takes over an idle chain", "standby.TestAHealthyHostKeepsItsChain", "idle minutes cost",
		edit{"clientcore/standby/standby.go", "case !look.Waiting && w.head > 0:", "case false:"}),
	broken("slow operators pass for a dead host", "standby.TestAHealthyHostKeepsItsChain", "slow operators cost",
		edit{"clientcore/standby/standby.go", "slowLooks*w.slowest", "0"}),
	broken("standbys do not back off", "standby.TestHostsBackOffWhileOperatorsTakeNoWrites", "ten minutes cost",
		edit{"clientcore/standby/standby.go", "patience<<w.doublings", "patience"}),
}
