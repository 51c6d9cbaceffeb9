package main

import (
	"io"
	"path/filepath"
	"slices"
	"testing"
)

func at(start, end moment) span { return span{start * second, end * second} }

// honest is a small record that keeps every promise. Desk 0 gets note 1 and pays
// note 2 to desk 1. Note 3 waits in the vault, and note 4 is refused in an outage.
func honest() *record {
	one, two, three := item{1, 101, 0, 100}, item{2, 102, 1, 7}, item{3, 103, 2, 50}
	a1, a2, b1, v1 := link{1, 11, 0, 91}, link{2, 12, 11, 92}, link{1, 21, 0, 93}, link{1, 31, 0, 94}
	leaf2 := link{2, 12, 0, 92}
	return &record{
		Operators: 1, Desks: 2, Vaults: 1, Contested: []int{1}, Audits: 1,
		Load: at(0, 20), Outages: []span{at(10, 18)},
		Writes: []write{
			{span: at(0, 1), item: one, From: outside, Outcome: saved},
			{span: at(3, 4), item: two, From: 0, Outcome: saved, Number: 2},
			{span: at(3, 4), item: three, From: outside, Outcome: saved},
			{span: at(13, 14), item: item{4, 104, 0, 1}, From: outside, Outcome: refused},
			{span: at(5, 6), item: one, From: outside, Outcome: saved, Repeat: true},
		},
		Steps: []step{
			{At: 2 * second, Partition: 0, Hash: 11, Received: []item{one}},
			{At: 3 * second, Partition: 0, Hash: 12, Paid: []item{two}},
			{At: 5 * second, Partition: 1, Hash: 21, Received: []item{two}, Stamps: []stamp{{2, 0, 2}}},
			{At: 5 * second, Partition: 1, Hash: 22, Received: []item{two}}, // a beaten twin's
			{At: 21 * second, Partition: 2, Hash: 31, Received: []item{three}},
		},
		Sightings: []sighting{{At: 6 * second, Partition: 1, Number: 1, Hash: 21}},
		Holdings:  []holding{{"a reader", 0, 1, 100}, {"a disclosure", 0, 2, 93}},
		Fates:     []fateRead{{at(3, 4), 0, 2, false}, {at(7, 8), 0, 2, true}},
		EventLogs: map[int][]tag{0: {11, 12}},
		Roots:     []rootRead{{span: at(2, 3), Leaves: []link{a1, {}}}, {span: at(6, 7), Leaves: []link{leaf2, b1}}},
		Inboxes:   []inboxRead{{span: at(7, 8), Partition: 2, Serials: []uint64{3}}},
		Chains:    [][]link{{a1, a2}, {b1}, {v1}},
		Endings:   []ending{{0, 0, a2, 93, 0}, {0, 1, b1, 7, 0}, {0, 2, v1, 50, 0}},
		Bare:      []fault{{at(2, 5), "after a reboot"}},
		Burst:     &burstRecord{span: at(-8, -5), Saved: 1, Busy: 1},
		Careers:   []career{{Joined: startingCapital, Recovered: startingCapital, Bequeathed: partingPayment}},
		IDs: idRecord{
			Sent:    []keyedNote{{1, 1, 41, saved}, {1, 2, 0, refused}, {2, 1, 0, refused}},
			Arrived: []keyedNote{{1, 1, 41, ""}},
		},
		Crossed: [crossers]idRecord{honestCrossing(), honestCrossing(), honestCrossing()},
		Market:  honestMarket(),

		Successions: []succession{{Desks: 2 * estate, Declined: 1}},
		Rivals:      rivalRecord{honestCrossing(), plenty - 1},
		Copies:      []bool{false},
		Ring:        []ringWallet{{Paid: []moment{second}, Seen: []link{{Number: 1, Hash: 71}}, Chains: [][]tag{{71}}, Balance: plenty}},
		Veteran:     veteranRecord{Saved: 1, Balance: fortune - 1},
		Gifts: []gift{
			{span: at(1, 2), Paid: [2]string{saved, saved}, Recalled: saved, Payer: plenty, Desk: plenty},
			{Paid: [2]string{saved, saved}, Recalled: refused, Spent: saved, Payer: plenty - giftAmount, Desk: plenty + giftAmount},
		},
		Hoard: hoardRecord{Saved: 2, Consumed: 1},
	}
}

// In honestCrossing, pay takes an id, and send turns it down.
func honestCrossing() idRecord {
	return idRecord{Sent: []keyedNote{{1, 1, 61, saved}, {1, 1, 0, refused}}, Arrived: []keyedNote{{1, 1, 61, ""}}}
}

// In honestMarket, a standby shows a deposit again, a wallet pays in two parts, and a payment goes back.
func honestMarket() marketRecord {
	return marketRecord{
		Deals: []deal{
			{1, outside, 0, 100, saved}, {2, 0, firstWallet, 30, saved}, {3, firstWallet, 1, 10, saved},
			{4, 0, pickyWallet, 5, saved}, {5, 0, 1, 9, refused},
		},
		Arrivals: []arrival{
			{0, 51, 1, 100, true, false}, {0, 51, 1, 100, true, false}, {firstWallet, 52, 2, 30, true, false},
			{1, 53, 3, 4, true, false}, {1, 54, 3, 6, true, false}, {pickyWallet, 55, 4, 5, false, false}, {0, 56, 0, 5, true, true},
		},
		Totals: []total{{1, 70, 100}, {2, 100, 100}},
		Races:  []race{{at(1, 2), 1}}, Standbys: 1, Balances: []uint64{70, 10, 0, 20, 0, 0, 0, 0},
	}
}

var doctorings = []struct {
	check, what string
	doctor      func(*record)
}{
	{"receipts verify", "a bad receipt", func(r *record) { r.BadReceipts = []string{"forged"} }},
	{"inboxes miss nothing", "a skipped note", func(r *record) { r.Inboxes[0].Serials = nil }},
	{"all is consumed", "a lost note", func(r *record) { r.Steps[4].Received = nil }},
	{"all is consumed", "a lost payment", func(r *record) { r.Steps[2].Received, r.Writes[1].Outcome = nil, "in_doubt" }},
	{"all is consumed", "a note that is back", func(r *record) { r.Endings[0].Waiting = 1 }},
	{"nothing happens twice", "consumed twice", func(r *record) { r.Steps[1].Received = r.Steps[0].Received }},
	{"nothing happens twice", "paid twice", func(r *record) { r.Steps[0].Paid = r.Steps[1].Paid }},
	{"notes arrive as sent", "another amount", func(r *record) { r.Steps[0].Received[0].Amount++ }},
	{"notes arrive as sent", "a note from nowhere", func(r *record) { r.Steps[1].Received = []item{{Serial: 9}} }},
	{"notes arrive as sent", "the wrong inbox", func(r *record) { r.Inboxes[0].Serials = []uint64{1, 3} }},
	{"balances add up", "a wrong balance", func(r *record) { r.Endings[0].Balance++ }},
	{"chains link up", "a gap", func(r *record) { r.Chains[0][1].Number++ }},
	{"chains link up", "a splice", func(r *record) { r.Chains[0][1].Previous++ }},
	{"writers signed all", "a merged transition", func(r *record) { r.Chains[1][0].Hash = 23 }},
	{"commits stay", "a fork", func(r *record) { r.Sightings[0].Hash = 22 }},
	{"commits stay", "a lost commit", func(r *record) { r.Sightings[0].Number = 2 }},
	{"operators agree", "another head", func(r *record) { r.Endings[1].Head.Hash = 22 }},
	{"operators agree", "no answer", func(r *record) { r.Endings = r.Endings[1:] }},
	{"leaves are committed", "a beaten leaf", func(r *record) { r.Roots[1].Leaves[1].Hash = 22 }},
	{"leaves are committed", "another sub-root", func(r *record) { r.Roots[1].Leaves[1].SubRoot++ }},
	{"roots never go back", "an older root", func(r *record) { r.Roots[0].span = at(8, 9) }},
	{"roots never go back", "rival roots", func(r *record) { r.Roots[1].Leaves[0] = link{} }},
	{"cuts are consistent", "value counted twice", func(r *record) { r.Roots[1].Leaves[0] = r.Chains[0][0] }},
	{"audits pass", "a failed audit", func(r *record) { r.BadAudits = []string{"gap"} }},
	{"writes continue", "a stall", func(r *record) { r.Outages = nil }},
	{"writes continue", "no recovery", func(r *record) { r.Load.End = 70 * second }},
	{"outages refuse", "saved by a minority", func(r *record) { r.Writes[2].span = at(13, 14) }},
	{"outages refuse", "left in doubt", func(r *record) { r.Writes[3].Outcome = "in_doubt" }},
	{"outages refuse", "a visit in doubt", func(r *record) { r.Writes[3].Visit, r.Writes[3].Outcome = true, inDoubt }},
	{"outages refuse", "a sole writer in doubt", func(r *record) { r.Writes[3].From, r.Writes[3].Outcome = 0, inDoubt }},
	{"outages refuse", "saved by a twin's minority", func(r *record) { r.Writes[3].From, r.Writes[3].Outcome = 1, saved }},
	{"outages refuse", "a minority's root", func(r *record) { r.Roots[1].span = at(13, 14) }},
	{"refusals are final", "a refused note consumed", func(r *record) { r.Writes[2].Outcome = refused }},
	{"twins' refusals are final", "a refused repeat paid", func(r *record) {
		repeat := r.Writes[1]
		repeat.Repeat, repeat.Outcome = true, refused
		r.Contested, r.Writes = []int{0}, append(r.Writes, repeat)
	}},
	{"payments are whole", "another transition", func(r *record) { r.Writes[1].Number = 1 }},
	{"payments are whole", "no debit", func(r *record) { r.Steps[1].Paid, r.Writes[1].Outcome = nil, "in_doubt" }},
	{"the drain finishes", "a stuck drain", func(r *record) { r.Unfinished = []string{"stuck"} }},
	{"delivered notes stay", "a payment that vanishes", func(r *record) {
		r.Inboxes = append(r.Inboxes, inboxRead{at(3, 3), 0, 1, []uint64{2}}, inboxRead{at(4, 4), 0, 1, nil})
	}},
	{"nothing happens twice", "shown twice in a read", func(r *record) { r.Inboxes[0].Serials = []uint64{3, 3} }},
	{"balances add up", "a wrong disclosure", func(r *record) { r.Holdings[1].Balance = 100 }},
	{"nobody overdraws", "an overdraft", func(r *record) { r.Steps[1].Paid[0].Amount = 101 }},
	{"stamps name the payer", "another transition", func(r *record) { r.Steps[2].Stamps[0].Number = 1 }},
	{"stamps name the payer", "a stamped direct note", func(r *record) { r.Steps[0].Stamps = []stamp{{1, 1, 1}} }},
	{"fates are true", "consumed too early", func(r *record) { r.Fates[0].Consumed = true }},
	{"fates are true", "a forgotten consumption", func(r *record) { r.Fates[1].Consumed = false }},
	{"the fenced stay fenced", "a writer that is back", func(r *record) {
		r.Steps[1].Writer = 1
		r.Steps, r.Chains[0] = append(r.Steps, step{Hash: 13}), append(r.Chains[0], link{3, 13, 12, 95})
	}},
	{"twins do not lock a chain", "a locked chain", func(r *record) { r.Outages = nil }},
	{"event logs are whole", "a lost event", func(r *record) { r.EventLogs[0] = []tag{12} }},
	{"event logs are whole", "a repeated event", func(r *record) { r.EventLogs[0] = []tag{11, 11, 12} }},
	{"outages leave keys open", "a default writer's refusal", func(r *record) { r.Plain, r.Writes[3].From = []int{0}, 0 }},
	{"payments are whole", "another note", func(r *record) { r.Writes[1].PaidAs = 999 }},
	{"bursts lose nothing", "a lost note", func(r *record) { r.Burst.Lost = 1 }},
	{"bursts lose nothing", "a refused note", func(r *record) { r.Burst.Ghosts = 1 }},
	{"busy is not an outage", "in the burst", func(r *record) { r.Burst.Unreachable = []string{"no majority"} }},
	{"busy is not an outage", "in the load", func(r *record) { r.Writes[3].Unreachable = true }},
	{"busy is not an outage", "an operator says so", func(r *record) { r.Burst.Other = map[string]int{"it " + noMajority: 1} }},
	{"busy is not an outage", "it says so to the load", func(r *record) { r.Writes[3].Err = "it " + noMajority }},
	{"latency returns", "slow sends", func(r *record) { r.Burst.span, r.Writes[2].span = at(1, 2), at(8, 12) }},
	{"latency returns", "failed sends", func(r *record) { r.Burst.span = at(1, 6) }},
	{"bare majorities serve", "a stop", func(r *record) { r.Bare[0].span = at(11, 17) }},
	{"one id is one note", "two notes", func(r *record) { r.IDs.Arrived = append(r.IDs.Arrived, r.IDs.Arrived[0]) }},
	{"one id is one note", "other terms saved", func(r *record) { r.IDs.Sent[1] = keyedNote{1, 2, 41, saved} }},
	{"one id is one note", "another note named", func(r *record) { r.IDs.Sent[0].Note++ }},
	{"one id is one note", "a refused note", func(r *record) { r.IDs.Arrived = append(r.IDs.Arrived, keyedNote{ID: 2}) }},
	{"send and pay share ids", "both saved", func(r *record) { r.Crossed[aWallet].Sent[1] = keyedNote{1, 1, 62, saved} }},
	{"send and pay share ids", "both arrived", func(r *record) {
		r.Crossed[aDesk].Arrived = append(r.Crossed[aDesk].Arrived, keyedNote{1, 1, 62, ""})
	}},
	{"no desk leaves by mistake", "a removal", func(r *record) { r.Careers[0].Stranded = true }},
	{"there is evidence", "no running desk", func(r *record) { r.Crossed[aDesk] = idRecord{} }},
	{"value is conserved", "money from nowhere", func(r *record) { r.Market.Balances[1]++ }},
	{"value is conserved", "a return kept", func(r *record) { r.Market.Balances[0], r.Market.Balances[pickyWallet] = 65, 5 }},
	{"deals reach the software", "a note that a standby lacks", func(r *record) { r.Market.Arrivals = r.Market.Arrivals[2:] }},
	{"deals reach the software", "a deposit made twice", func(r *record) { r.Market.Arrivals[1].Note++ }},
	{"deals reach the software", "a lost part", func(r *record) { r.Market.Arrivals[4].Credited = false }},
	{"deals reach the software", "a refused deal", func(r *record) { r.Market.Deals[2].Outcome = refused }},
	{"unwanted payments go back", "no return", func(r *record) { r.Market.Arrivals = r.Market.Arrivals[:6] }},
	{"unwanted payments go back", "two returns", func(r *record) { r.Market.Arrivals[1] = arrival{0, 57, 0, 5, true, true} }},
	{"one twin wins", "both fenced", func(r *record) { r.Market.Races[0].Survivors = 0 }},
	{"one twin wins", "a long duel", func(r *record) { r.Market.Races[0].span = at(50, 61) }},
	{"new desks trade", "its payment is sent back", func(r *record) { r.Careers[0].Bequeathed = 0 }},
	{"recoveries stop the thief", "a payment", func(r *record) { r.Careers[0].ThiefPaid = true }},
	{"recoveries stop the thief", "a read", func(r *record) { r.Careers[0].ThiefRead = true }},
	{"recoveries stop the thief", "a smaller balance", func(r *record) { r.Careers[0].Recovered-- }},
	{"hand-overs lose nothing", "a lost balance", func(r *record) { r.Successions[0].Desks-- }},
	{"hand-overs lose nothing", "a lost debt", func(r *record) { r.Successions[0].Wallet = purchase }},
	{"unlisted deposits go back", "no return", func(r *record) { r.Successions[0].Declined = 0 }},
	{"unlisted deposits go back", "two returns", func(r *record) { r.Successions[0].Declined = 2 }},
	{"rivals pay once", "a second debit", func(r *record) { r.Rivals.Balance-- }},
	{"rivals pay once", "a lost payment", func(r *record) { r.Rivals.Arrived, r.Rivals.Balance = nil, plenty }},
	{"gifts end in one place", "recalled and spent", func(r *record) { r.Gifts[1].Recalled, r.Gifts[1].Payer = saved, plenty }},
	{"gifts end in one place", "paid twice", func(r *record) { r.Gifts[1].Payer -= giftAmount }},
	{"gifts end in one place", "recalled and kept", func(r *record) { r.Gifts[0].Payee = giftAmount }},
	{"standbys pay orders", "two verdicts", func(r *record) { r.Gifts[0].Paid[1] = refused }},
	{"standbys pay orders", "a slow takeover", func(r *record) { r.Gifts[0].span = at(50, 61) }},
	{"leavers pay nobody", "a payment", func(r *record) { r.Careers[0].LeaverPaid = true }},
	{"wallets add up", "a lost payment", func(r *record) { r.Ring[0].Balance-- }},
	{"wallets' commits stay", "a fork", func(r *record) { r.Ring[0].Chains[0][0]++ }},
	{"wallets' commits stay", "a lost commit", func(r *record) { r.Ring[0].Chains[0] = nil }},
	{"wallets go on paying", "a stall", func(r *record) { r.Outages = nil }},
	{"old ids pay once", "a second debit", func(r *record) { r.Veteran.Balance-- }},
	{"old ids pay once", "another note", func(r *record) { r.Veteran.Wrong = []string{"another"} }},
	{"hoards keep", "a lost note", func(r *record) { r.Hoard.Wrong = []string{"lost"} }},
	{"totals match deposits", "money counted twice", func(r *record) { r.Market.Totals[0].Sum = 130 }},
	{"totals match deposits", "a forgotten debt", func(r *record) { r.Market.Totals[1].Sum = 80 }},
	{"there is evidence", "no market", func(r *record) { r.Market = marketRecord{} }},
	{"there is evidence", "no sealed visits", func(r *record) { r.Copies = nil }},
	{"there is evidence", "no roots", func(r *record) { r.Roots = nil }},
}

func TestAnHonestRecordPassesAfterSaving(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.json.gz")
	if err := honest().save(path); err != nil {
		t.Fatal(err)
	}
	if failed := must(judge(must(loadRecord(path)), io.Discard)); failed != nil {
		t.Fatal("failed:", failed)
	}
}

func TestEveryCheckFailsOnADoctoredRecord(t *testing.T) {
	tried := map[string]bool{}
	for _, d := range doctorings {
		tried[d.check] = true
		r := honest()
		d.doctor(r)
		if failed := must(judge(r, io.Discard)); !slices.Contains(failed, d.check) {
			t.Errorf("%q missed %s; failed: %q", d.check, d.what, failed)
		}
	}
	for _, promise := range promises {
		for _, c := range promise.checks {
			if !tried[c.name] {
				t.Errorf("no doctored record tries %q", c.name)
			}
		}
	}
}
