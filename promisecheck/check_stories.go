package main

// Each trader ends with what it was paid, less what it paid. So the sum is what the bank put in.
func valueIsConserved(f *facts, complain complaint) {
	want := map[int]int64{}
	for _, d := range f.Market.Deals {
		if d.Outcome == saved && !d.unwanted() {
			want[d.From] -= int64(d.Amount)
			want[d.To] += int64(d.Amount)
		}
	}
	for trader, balance := range f.Market.Balances {
		if int64(balance) != want[trader] {
			complain("trader %d holds %d, and its deals add up to %d", trader, balance, want[trader])
		}
	}
}

// No root shows more than was deposited, and once nothing is on its way, the last shows just that.
func totalsMatchDeposits(f *facts, complain complaint) {
	var deposits, last uint64
	for _, t := range f.Market.Totals {
		last = t.Sum
		if t.Sum > t.Deposited {
			complain("at %v the desks and tellers held %d, and at most %d was deposited", t.At, t.Sum, t.Deposited)
		}
	}
	for _, d := range f.Market.Deals {
		if d.From == outside && d.To < firstWallet && d.Outcome == saved {
			deposits += d.Amount
		}
	}
	if last != deposits {
		complain("in the end the desks and tellers held %d, of %d deposited", last, deposits)
	}
}

// credits lists each credited note once, since a standby may show one again.
func (m *marketRecord) credits() (credits []arrival) {
	seen := map[arrival]bool{}
	for _, a := range m.Arrivals {
		if a.Credited && !seen[a] {
			seen[a] = true
			credits = append(credits, a)
		}
	}
	return credits
}

// The recipient's software sees all of each saved deal, though desks lose their folders. It sees nothing of others.
func dealsReachTheSoftware(f *facts, complain complaint) {
	type delivery struct {
		trader int
		serial uint64
	}
	credited := map[delivery]uint64{}
	for _, a := range f.Market.credits() {
		if !a.Return {
			credited[delivery{a.Trader, a.Serial}] += a.Amount
		}
	}
	for _, d := range f.Market.Deals {
		var want uint64
		if d.Outcome == saved && !d.unwanted() {
			want = d.Amount
		}
		if got := credited[delivery{d.To, d.Serial}]; got != want {
			complain("the recipient's software saw %d credited of %+v", got, d)
		}
	}
}

func unwantedPaymentsGoBack(f *facts, complain complaint) {
	var want, got [traders]uint64
	for _, d := range f.Market.Deals {
		if d.Outcome == saved && d.unwanted() {
			want[d.From] += d.Amount
		}
	}
	for _, a := range f.Market.credits() {
		if a.Return {
			got[a.Trader] += a.Amount
		}
	}
	if got != want {
		complain("the traders got back %v, and their unwanted payments add up to %v", got, want)
	}
}

func oneTwinWins(f *facts, complain complaint) {
	for _, r := range f.Market.Races {
		if r.Survivors != 1 || f.tooLong(f.unexcused(r.span)) {
			complain("of the twins that started at %v, %d went on, and none paid before %v", r.Start, r.Survivors, r.End)
		}
	}
}

func oneIDIsOneNote(f *facts, complain complaint) { f.IDs.judge(complain) }

func sendAndPayShareIDs(f *facts, complain complaint) {
	for who, ids := range f.Crossed {
		ids.judge(func(format string, args ...any) { complain(crosserNames[who]+": "+format, args...) })
	}
}

// At most one note arrives under an id. It is the one that every saved answer named, and some answer did.
func (ids *idRecord) judge(complain complaint) {
	arrived := map[uint64]keyedNote{}
	for _, n := range ids.Arrived {
		if _, twice := arrived[n.ID]; twice {
			complain("two notes arrived under id %d", n.ID)
		}
		arrived[n.ID] = n
	}
	allowed := map[uint64]bool{}
	for _, n := range ids.Sent {
		got := arrived[n.ID]
		if n.Outcome == saved && (got.Note != n.Note || got.Amount != n.Amount) {
			complain("%+v was reported, and %+v arrived", n, got)
		}
		if n.Outcome != refused {
			allowed[n.ID] = true
		}
	}
	for id := range arrived {
		if !allowed[id] {
			complain("a note arrived under id %d, which both folders refused", id)
		}
	}
}

func newDesksTrade(f *facts, complain complaint) {
	for _, c := range f.Careers {
		if c.Joined != startingCapital || c.Bequeathed != partingPayment {
			complain("the desk that joined after %v was credited %d, and its own payment with %d", c.Start, c.Joined, c.Bequeathed)
		}
	}
}

func recoveriesStopTheThief(f *facts, complain complaint) {
	for _, c := range f.Careers {
		if c.ThiefPaid || c.ThiefRead || c.Recovered != c.Joined {
			complain("a recovery left the old key some power, or changed the balance: %+v", c)
		}
	}
}

func noDeskLeavesByMistake(f *facts, complain complaint) {
	for _, c := range f.Careers {
		if c.Stranded {
			complain("a desk that held money was removed with no word to abandon it, before %v", c.End)
		}
	}
}

func leaversPayNobody(f *facts, complain complaint) {
	for _, c := range f.Careers {
		if c.LeaverPaid {
			complain("a desk paid after it had left, at %v", c.End)
		}
	}
}

func handOversLoseNothing(f *facts, complain complaint) {
	for _, s := range f.Successions {
		if !s.moneyIsWhole() {
			complain("of %d deposited, the desks that stayed should hold all: %+v", 2*estate, s)
		}
	}
}

func unlistedDepositsGoBack(f *facts, complain complaint) {
	for _, s := range f.Successions {
		if s.Declined != 1 {
			complain("a deposit after %v came back %d times", s.Start, s.Declined)
		}
	}
}

// Each id pays once, and the wallet has lost just what its desk credited.
func rivalsPayOnce(f *facts, complain complaint) {
	f.Rivals.judge(complain)
	total := f.Rivals.Balance
	for _, n := range f.Rivals.Arrived {
		total += n.Amount
	}
	if total != plenty {
		complain("the wallet got %d, and its balance and its credited payments add up to %d", plenty, total)
	}
}

// Each standby gives an old id's first answer again, and the desk has lost 1 for each id that was saved.
func oldIDsPayOnce(f *facts, complain complaint) {
	each(f.Veteran.Wrong, complain)
	if paid := fortune - f.Veteran.Balance; paid != uint64(f.Veteran.Saved) {
		complain("the veteran paid %d under %d ids", paid, f.Veteran.Saved)
	}
}

// A gift is paid once, and is then either recalled, spent, or still its payee's.
func giftsEndInOnePlace(f *facts, complain complaint) {
	for i, g := range f.Gifts {
		found := g.Payee
		for _, outcome := range []string{g.Recalled, g.Spent} {
			if outcome == saved {
				found += giftAmount
			}
		}
		if wallet, desk := balancesAfter(f.Gifts[:i+1]); found != giftAmount || g.Payer != wallet || g.Desk != desk {
			complain("after %+v the wallet should hold %d, and the desk %d", g, wallet, desk)
		}
		if g.Spent == "" && g.Recalled != saved {
			complain("nobody claimed %+v, and its recall failed", g)
		}
	}
}

func standbysPayOrders(f *facts, complain complaint) {
	for _, g := range f.Gifts {
		if g.Paid != [2]string{saved, saved} || f.tooLong(f.unexcused(g.span)) {
			complain("a teller's host was killed during %+v", g)
		}
	}
}
