package breaks

// inTrades is inEconomy for the runs that have trades.
func inTrades(name, symptom, file, old, replacement string) breakage {
	return broken(name, "economy.TestTradesBreakNoRule", symptom, edit{"money/" + file, old, replacement})
}

const mustRefuse, afterClosing = "dealt what it must refuse", "made after it was closed"

// madeAnew has a teller make a deal whose verdict meets a condition, if nothing else bars that.
func madeAnew(condition string) string {
	return "if b := d.account(a.wallet); repeated && " + condition + ` {
		if d.try(func() (r slip.Reason) { _, r = d.makeDeal(b, from, deal); return r }) == slip.None {
			v = pastVerdict{entry: b.Number + 1}
			d.conclude(b, from, &v, v.advice(deal, digest))
			return Verdict{Outcome: Paid}
		}
	}
	if repeated {`
}

// inPasses is the same for the runs in which tellers read whole passes.
func inPasses(name, symptom, file, old, replacement string) breakage {
	return broken(name, "economy.TestNoLaterOrderPassesAPrice", symptom, edit{"money/" + file, old, replacement})
}

var tradeRules = []breakage{
	// Price
	inTrades("a take is rounded up", "false", "takes.go", "got, fits := o.Buys(t.Amount)", "got, fits := o.Buys(t.Amount)\nif got*o.Want < t.Amount*o.Give && got >= t.Least && got < o.Amount && !o.Whole && !isDesk {\ngot++\n}"),
	inTrades("a take is charged its whole amount", "false", "takes.go", "charged.Amount = o.Charge(t.Amount)", ""),
	inTrades("a desk gets no change", "money made or lost", "takes.go", "d.giveChange(note.From, t, charged.Amount)", ""),
	inTrades("a take gets any asset", mustRefuse, "takes.go", "t.Asset != o.For || t.For != o.Asset", "t.Asset != o.For"),
	inTrades("a take pays any asset", mustRefuse, "takes.go", "t.Asset != o.For || t.For != o.Asset", "t.For != o.Asset"),
	inTrades("a take gets less than its least", mustRefuse, "takes.go", "got < t.Least", "got == 0"),
	inTrades("a take gets more than is left", mustRefuse, "takes.go", "!fits || got > o.Amount", "!fits"),
	inTrades("a whole offer is taken in part", mustRefuse, "takes.go", "o.Whole && got != o.Amount", "false"),
	inTrades("anybody takes an offer that names its taker", mustRefuse, "takes.go", "!o.isFor(taker, isDesk)", "taker == o.Maker || !isDesk && o.Made == 0"),
	inTrades("a late take is filled", mustRefuse, "takes.go", "d.facts.Now > t.Deadline", "false"),
	inTrades("a take does not check the expiry", mustRefuse, "takes.go", "ended != slip.None {", "ended != slip.None && ended != slip.OfferExpired {"),
	inTrades("a take is filled for a full mailbox", mustRefuse, "takes.go", "case d.facts.Full(d.mailboxOf(&o)):",
		"case false:"),

	// Both legs
	inTrades("a desk's leg is a transfer", "wrong route", "takes.go", "d.payDesk(d.makersLeg(taker, t, got))",
		"d.send(t.Maker, &slip.Transfer{Payment: slip.Payment{Payer: taker, Payee: t.Maker, Ref: t.Ref, Asset: t.Asset, Amount: t.Amount}})"),
	inTrades("a leg that bounces is dropped", "return dropped", "returns.go", "return d.sendToHeir(note, s)", "if s.Trade != nil {\nreturn Verdict{}\n}\nreturn d.sendToHeir(note, s)"),
	inTrades("a release does not wait for room", "a note stops its recipient", "offers.go", "case d.facts.Full(r.By), d.holdsLegs:", "case d.holdsLegs:"),
	inTrades("a teller takes a stranger's deal", "money made or lost", "takes.go", "!d.facts.isTeller() || !d.facts.isColleague(note.Stamp)", "!d.facts.isTeller()"),

	// One id
	inTrades("a repeated take is judged anew", "lasting record rewritten", "takes.go", "if repeated {", "if repeated && (v.got == 0 || v.order != fingerprint(digest[:])) {"),
	inTrades("a deal's terms are not compared", "false", "takes.go", "v.isClosed() ||", "true ||"),
	inTrades("a cancel leaves no verdict", "not told", "offers.go", "d.closeRef(a, from, c.Offer)", "_ = a"),

	// Nothing after a refusal or a saved cancel
	inTrades("an offer is made after its cancel", afterClosing, "takes.go", "if repeated {", madeAnew("v.isClosed()")),
	inTrades("a refused deal is made at its repeat", afterClosing, "takes.go", "if repeated {",
		madeAnew("v.reason != slip.None && !v.isClosed()")),
	inTrades("a desk's cancel is saved at the first teller's release", afterClosing, "dealing.go",
		"o.Released += gone", "o.Released, gone = o.Released+gone, o.Amount"),
	broken("a step is refused from the draft", inClient+"TestACutOffDeskRefusesNoChangeFromItsOwnBooks",
		"the repricing ends with refused", edit{"../client/internal/partition/errands.go", "if e.verdict.Done() {",
			"e.done = e.verdict.Outcome == money.Refused\nif e.verdict.Done() {"}),
	broken("a desk's cancel closes no id", inClient+"TestADesksCancelClosesAnUnknownIDInEveryFolder", "got saved",
		edit{"../client/internal/trading/cancel.go", "if link == nil && at.Treasury ==", "if false && at.Treasury =="}),
	broken("a wallet's cancel binds no id", inClient+"TestAWalletsCancelClosesAnIDThatHasNoRecord", "got saved",
		edit{"../client/internal/trading/cancel.go", "if err == nil && !found {\n\t\tat, err",
			"if false && !found {\n\t\tat, err"}),

	// Ending
	inTrades("an old list undoes a newer one", "false answer", "offers.go", "last.index)) < 0", "last.index)) < -1"),
	inTrades("a list does not bind an offer that comes late", "dealt what it must refuse", "offers.go", "d.whyEnded(&quoted, d.listOf(o.Maker))", "d.whyEnded(&quoted, new(stampedList))"),
	inTrades("a list ends a later offer", "false verdict", "offers.go", "list.number > o.Made", "list.number > 0"),
	inTrades("an offer that has expired stays", "stuck", "offers.go", "d.lookBy(o.Maker, quoted.Until)", ""),
	inTrades("an offer outlasts a freeze", "not told", "controls.go", "d.releaseEnded(c.Wallet, slip.Frozen)", ""),
	inTrades("an offer escapes the limits", "controls broken", "takes.go", "d.allow(a, &o); barred != slip.None", "d.allow(a, &o); barred == slip.Frozen || barred != slip.None && o.Payee != (format.Address{})"),
	inTrades("a desk lists what it has cancelled", "false list", "dealing.go", "open = slices.Delete(open, i, i+1)", ""),

	atALimit("a refused take counts", "TestADesksLimitCountsOnlyWhatItsTakesPayOnTheirDay", "want paid", "dealing.go",
		"d.unspendTake(r)", ""),
	atALimit("yesterday's take is taken off today", "TestADesksLimitCountsOnlyWhatItsTakesPayOnTheirDay", "want refused",
		"take_limits.go", "take.day == today.day && ", ""),

	// Order, and the lists that are owed
	inPasses("a take does not wait its turn", "a later order passes", "order.go", "*slip.Take, ", ""),
	inPasses("an order does not wait its turn", "a later order passes", "order.go", "*slip.Order, ", ""),
	inPasses("a refusal waits for no money", "refused past its money", "order.go", "d.ask(Need{Question: MoneyIn})", ""),
	inPasses("an expiry waits for no list", "both or neither", "offers.go", " || d.mayBeProlonged(o, reason)", ""),
	inPasses("a take on a mixed page waits for no price", "a later order passes", "order.go",
		"d.ask(Need{Question: PricesIn})", ""),
	inPasses("a desk's offer waits with the takes", "a later order passes", "order.go",
		"return !isOutput", "return true"),
	inPasses("a freeze waits with the orders", "a later order passes", "order.go",
		"case *slip.Control:\n\t\treturn !s.Freezes()", "case *slip.Control:\nreturn true"),
	inPasses("a list with no room is forgotten", "a list stays owed", "lists.go", "d.put(OwedListsKey, &left)", ""),
	inPasses("a new key owes no list", "a list stays owed", "lists.go", "d.put(OwedListsKey, new(allTellers))", ""),

	// Reconciling
	inTrades("a rebooked take is filled again", "paid again after a recovery", "takes.go",
		"d.restOfTake(note.From, t)", "t, false"),
	inTrades("a rebooked fill leaves its offer whole", "wrong rebooking", "rebook_trades.go", "d.takeFromOffer(t.Maker, t.Offer, got)", ""),
}
