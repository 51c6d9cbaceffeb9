package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// A complaint reports one violation.
type complaint func(format string, args ...any)

type check struct {
	name string
	run  func(*facts, complaint)
}

var promises = []struct {
	text   string
	checks []check
}{
	{"1. An acknowledged note is durable on a majority of operators, and survives any minority of crashes.", []check{
		{"receipts verify", receiptsVerify},
		{"inboxes miss nothing", inboxesMissNothing},
		{"delivered notes stay", deliveredNotesStay},
		{"bursts lose nothing", burstsLoseNothing},
		{"hoards keep", hoardsKeep},
	}},
	{"2. A note is delivered at least once, and consumed at most once.", []check{
		{"all is consumed", allIsConsumed},
		{"nothing happens twice", nothingHappensTwice},
		{"notes arrive as sent", notesArriveAsSent},
		{"balances add up", balancesAddUp},
		{"nobody overdraws", nobodyOverdraws},
		{"stamps name the payer", stampsNameThePayer},
		{"fates are true", fatesAreTrue},
		{"one id is one note", oneIDIsOneNote},
		{"send and pay share ids", sendAndPayShareIDs},
		{"value is conserved", valueIsConserved},
		{"totals match deposits", totalsMatchDeposits},
		{"deals reach the software", dealsReachTheSoftware},
		{"unwanted payments go back", unwantedPaymentsGoBack},
		{"new desks trade", newDesksTrade},
		{"no desk leaves by mistake", noDeskLeavesByMistake},
		{"hand-overs lose nothing", handOversLoseNothing},
		{"unlisted deposits go back", unlistedDepositsGoBack},
		{"rivals pay once", rivalsPayOnce},
		{"gifts end in one place", giftsEndInOnePlace},
		{"old ids pay once", oldIDsPayOnce},
		{"wallets add up", walletsAddUp},
	}},
	{"3. A chain has no gaps or forks. A conflicting transition is refused, never merged.", []check{
		{"chains link up", chainsLinkUp},
		{"writers signed all", writersSignedAll},
		{"commits stay", commitsStay},
		{"wallets' commits stay", walletsCommitsStay},
		{"operators agree", operatorsAgree},
		{"the fenced stay fenced", theFencedStayFenced},
		{"twins do not lock a chain", twinsDoNotLockAChain},
		{"event logs are whole", eventLogsAreWhole},
		{"one twin wins", oneTwinWins},
		{"recoveries stop the thief", recoveriesStopTheThief},
		{"leavers pay nobody", leaversPayNobody},
	}},
	{"4. A published root folds only committed sub-roots. Roots may lag, but never go back.", []check{
		{"leaves are committed", leavesAreCommitted},
		{"roots never go back", rootsNeverGoBack},
		{"cuts are consistent", cutsAreConsistent},
		{"audits pass", auditsPass},
	}},
	{"5. With a majority, writes continue. Without one they are refused, not half-applied.", []check{
		{"writes continue", writesContinue},
		{"wallets go on paying", walletsGoOnPaying},
		{"standbys pay orders", standbysPayOrders},
		{"bare majorities serve", bareMajoritiesServe},
		{"busy is not an outage", busyIsNotAnOutage},
		{"latency returns", latencyReturns},
		{"outages refuse", outagesRefuse},
		{"outages leave keys open", outagesLeaveKeysOpen},
		{"refusals are final", refusalsAreFinal},
		{"twins' refusals are final", twinsRefusalsAreFinal},
		{"payments are whole", paymentsAreWhole},
		{"the drain finishes", drainFinishes},
	}},
	{"The run itself.", []check{{"there is evidence", thereIsEvidence}}},
}

const examplesShown = 5

// judge prints a verdict on each promise, and returns the names of the checks that failed.
func judge(r *record, out io.Writer) (failed []string, err error) {
	f := gather(r)
	var text strings.Builder
	for _, promise := range promises {
		fmt.Fprintln(&text, promise.text)
		for _, c := range promise.checks {
			count, examples := 0, ""
			c.run(f, func(format string, args ...any) {
				count++
				if count <= examplesShown {
					examples += "          " + fmt.Sprintf(format, args...) + "\n"
				}
			})
			if count == 0 {
				fmt.Fprintf(&text, "   ok     %s\n", c.name)
				continue
			}
			failed = append(failed, c.name)
			fmt.Fprintf(&text, "   BROKEN %s: %d\n%s", c.name, count, examples)
		}
	}
	counts := f.counts()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "%9d %s\n", counts[name], name)
	}
	_, err = io.WriteString(out, text.String())
	return failed, err
}

// counts says how much the checks had to go on.
func (f *facts) counts() map[string]int {
	counts := map[string]int{
		"notes offered": len(f.offered), "notes acknowledged": len(f.acked), "notes consumed": len(f.consumed),
		"notes paid": len(f.paid), "reads of a root": len(f.Roots), "reads of an inbox": len(f.Inboxes),
		"audits": f.Audits, "outages": len(f.Outages), "transitions signed": len(f.Steps),
		"seconds of load": int((f.Load.End - f.Load.Start) / second), "reads of a fate": len(f.Fates), "event logs": len(f.EventLogs),
	}
	f.countStories(counts)
	for _, h := range f.Holdings {
		counts["balances from "+h.By]++
	}
	for _, chain := range f.Chains {
		counts["transitions committed"] += len(chain)
	}
	for _, w := range f.Writes {
		switch {
		case w.Repeat:
			counts["repeats"]++
		case w.Killed:
			counts["first tries whose writer was killed"]++
		case w.Visit:
			counts["sends of regulars, "+w.Outcome]++
		case w.Amount == overdraft:
			counts["overdrafts tried"]++
		case f.duringOutage(w.span):
			counts["first tries in an outage, "+w.Outcome]++
		default:
			counts["first tries, "+w.Outcome]++
		}
	}
	f.eachStall(func(_ stream, _ span, length moment) {
		const name = "ms of the longest stall with a majority"
		counts[name] = max(counts[name], int(length*1000/second))
	})
	return counts
}

func (f *facts) countStories(counts map[string]int) {
	counts["desks that joined, recovered and left"] = len(f.Careers)
	counts["desks that handed over"] = len(f.Successions)
	counts["payments of rival wallets"] = len(f.Rivals.Arrived)
	for _, lost := range f.Copies {
		counts["knocks sent again"]++
		if lost {
			counts["knocks that came only late"]++
		}
	}
	counts["ids from two folders"] = len(f.IDs.Arrived)
	for who, ids := range f.Crossed {
		counts["ids crossed by "+crosserNames[who]] = len(ids.Arrived)
	}
	counts["hoard: saved"], counts["hoard: consumed"] = f.Hoard.Saved, f.Hoard.Consumed
	for _, g := range f.Gifts {
		counts["gifts whose recall was "+g.Recalled]++
	}
	counts["totals"] = len(f.Market.Totals)
	for _, w := range f.Ring {
		counts["payments in the ring"] += len(w.Paid)
	}
	counts["payments of the veteran"] = f.Veteran.Saved
	for _, t := range f.Veteran.Takeovers {
		const name = "ms of the veteran's longest takeover"
		counts[name] = max(counts[name], int(f.unexcused(t)*1000/second))
	}
	counts["standbys"] = f.Market.Standbys
	counts["races of twins"] = len(f.Market.Races)
	for _, d := range f.Market.Deals {
		switch {
		case d.Outcome != saved:
			counts["deals, "+d.Outcome]++
		case d.unwanted():
			counts["deals to send back"]++
		case d.From >= firstWallet:
			counts["deals from wallets"]++
		default:
			counts["deals from desks and the bank"]++
		}
	}
	if f.Burst != nil {
		before, after := f.latencyAroundBurst()
		counts["burst: µs of a send before"], counts["burst: µs of a send after"] = int(before), int(after)
		counts["burst: saved"], counts["burst: busy"] = f.Burst.Saved, f.Burst.Busy
		for text, count := range f.Burst.Other {
			counts[fmt.Sprintf("burst: %q", text)] = count
		}
	}
}

func thereIsEvidence(f *facts, complain complaint) {
	counts := f.counts()
	needed := []string{
		"notes acknowledged", "notes consumed", "notes paid", "repeats", "reads of a root", "reads of an inbox", "audits",
		"reads of a fate", "event logs", "balances from a reader", "balances from a disclosure",
		"deals from wallets", "deals to send back", "standbys", "races of twins", "ids from two folders", "desks that joined, recovered and left",
		"desks that handed over", "payments of rival wallets", "totals", "hoard: saved", "hoard: consumed", "payments in the ring",
		"payments of the veteran", "gifts whose recall was saved", "knocks sent again",
	}
	for _, name := range crosserNames {
		needed = append(needed, "ids crossed by "+name)
	}
	for _, name := range needed {
		if counts[name] == 0 {
			complain("the record has no %s", name)
		}
	}
}

func each(problems []string, complain complaint) {
	for _, problem := range problems {
		complain("%q", problem)
	}
}

func receiptsVerify(f *facts, complain complaint) { each(f.BadReceipts, complain) }
func hoardsKeep(f *facts, complain complaint)     { each(f.Hoard.Wrong, complain) }
func auditsPass(f *facts, complain complaint)     { each(f.BadAudits, complain) }
func drainFinishes(f *facts, complain complaint)  { each(f.Unfinished, complain) }
