package e2e

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestTheTradingGuide(t *testing.T) {
	runGuide(t, "docs/trading.md", "offered  80000 EUR at ", "repriced", "traded  paid 4324 USD, got 4000 EUR", "cancelled  76000 EUR released",
		"traded_out", "traded_in", "paid 1100 USD, got 1000 EUR", `"released":"99000"`, `"gave":"1000","gave_asset":"EUR"`)
}

type listedOffer struct{ Link, Amount, Want string }

type dealt struct {
	Outcome, ID, Got, Released string
	TradeID                    string `json:"trade_id"`
	Offer                      listedOffer
}

// newMarket gives desk 0 1,000 EUR, desk 1 500 USD, and the wallet 500 USD.
func newMarket(t *testing.T) *network {
	n := newNetwork(t)
	n.client("send", "--key", n.bankKey(), "--to", n.address(n.desk(0)), "--amount", "1000", "--asset", "EUR").exits(0)
	n.client("receive", "--key", n.desk(0)).exits(0)
	n.fund(n.desk(1), 1000)
	n.transfer("pay", n.desk(1), n.wallet, 500)
	n.awaitBalance(n.wallet, 500)
	return n
}

func (n *network) offerEuros(flags ...string) result {
	return n.client("offer", orDefaults(flags, "--key", n.desk(0), "--give", "EUR=800", "--for", "USD=1000", "--expires", "1h", "--id", "q1")...)
}

// quoted waits until a taker sees the maker's one offer at a price, and returns its link.
func (n *network) quoted(taker, maker, want string) (link string) {
	n.Helper()
	eventually(n.T, "the taker sees the price", func() bool {
		offers := objects[listedOffer](n.T, n.client("offers", "--key", taker, "--of", n.address(maker)).exits(0).stdout)
		if len(offers) == 1 && offers[0].Want == want {
			link = offers[0].Link
		}
		return link != ""
	})
	return link
}

func (n *network) awaitHoldings(key string, eur, usd int) {
	n.Helper()
	eventually(n.T, fmt.Sprint(key, " has ", eur, " EUR and ", usd, " USD"), func() bool {
		n.client("receive", "--key", key).exits(0)
		got := object[balance](n.client("balance", "--key", key).exits(0)).Balances
		euros, _ := strconv.Atoi(got["EUR"])
		dollars, _ := strconv.Atoi(got["USD"])
		return euros == eur && dollars == usd
	})
}

// tradeRows returns a statement's rows of trades, sorted. Its rows must explain every change.
func (n *network) tradeRows(key string) string {
	n.Helper()
	var rows []string
	for _, row := range objects[struct {
		Kind, Amount, Asset, Counterparty, Memo string
		TradeID                                 string `json:"trade_id"`
	}](n.T, n.client("statement", "--key", key).exits(0).stdout) {
		switch row.Kind {
		case "traded_in", "traded_out":
			rows = append(rows, strings.Join([]string{row.Kind, row.Amount, row.Asset, row.Counterparty, row.TradeID}, " ")+row.Memo)
		case "offered", "released":
			rows = append(rows, strings.Join([]string{row.Kind, row.Amount, row.Asset}, " ")+row.Memo)
		case "paid", "received", "refused":
		default:
			n.Errorf("the statement of %s has %+v", key, row)
		}
	}
	slices.Sort(rows)
	return strings.Join(rows, "\n")
}

// expectRows wants the same from the key's state folder and from its chain alone.
func (n *network) expectRows(key string, rows ...string) {
	n.Helper()
	slices.Sort(rows)
	equal(n.T, "rows", n.tradeRows(key), strings.Join(rows, "\n"))
	equal(n.T, "rows from the key alone", n.elsewhere("empty").tradeRows(key), strings.Join(rows, "\n"))
}

func TestTradesByTheCommands(t *testing.T) {
	for _, running := range []bool{false, true} {
		t.Run(fmt.Sprint("desks run ", running), func(t *testing.T) {
			n := newMarket(t)
			maker, desk := n.desk(0), n.desk(1)
			if running {
				n.startDesk(maker)
				n.startDesk(desk)
			}
			made := object[dealt](n.offerEuros().exits(0))
			equal(t, "a repeat's link", object[dealt](n.offerEuros().exits(0)).Offer, made.Offer)
			n.offerEuros("--for", "USD=1001").exits(2, "--id")
			n.client("reprice", "--key", maker, "--id", "q1", "--for", "1600").exits(0)
			link := n.quoted(n.wallet, maker, "1600")
			n.quoted(desk, maker, "1600")
			n.quoted(maker, maker, "1600")

			var ids, takes []string
			for _, taker := range []string{n.wallet, desk} {
				n.client("take", made.Offer.Link, "--key", taker, "--pay", "100", "--id", "stale").exits(3, "new --id")
				first := object[dealt](n.client("take", link, "--key", taker, "--pay", "100").exits(0))
				equal(t, "got", first.Got, "50")
				equal(t, "a repeat", object[dealt](n.client("take", link, "--key", taker, "--pay", "100", "--id", first.ID).exits(0)), first)
				n.client("take", link, "--key", taker, "--pay", "102", "--id", first.ID).exits(2, "--id")
				n.awaitFate(taker, first.ID, "traded")
				ids, takes = append(ids, first.TradeID), append(takes, first.ID)
			}
			n.client("take", link, "--key", n.wallet, "--pay", "700").exits(3, "balance")
			n.client("receive", "--key", n.wallet).exits(0, "paid 100 USD, got 50 EUR", "Did not trade 100 USD with",
				"Did not trade 700 USD with")
			for _, at := range []*network{n, n.elsewhere("empty")} {
				at.client("fate", "--key", desk, "--id", "stale").prints(`"fate":"returned"`, `"outcome":"refused"`)
				at.awaitFate(desk, takes[1], "traded")
				at.awaitFate(maker, "q1", "offered")
			}
			for _, name := range [][]string{{"--id", "q1"}, {link}} {
				equal(t, "released", object[dealt](n.client("cancel", append(name, "--key", maker)...).exits(0)).Released, "700")
			}
			n.client("receive", "--key", maker, "--json=false").prints("100 USD  traded with "+n.address(n.wallet)+" for 50 EUR", "released from offer")
			n.client("take", link, "--key", n.wallet, "--pay", "100").exits(3)
			n.awaitFate(maker, "q1", "ended")
			n.client("reprice", "--key", maker, "--id", "q1", "--for", "5").exits(3)
			n.client("cancel", "--key", maker, "--id", "q2").exits(3)
			n.awaitHoldings(maker, 900, 200)
			n.awaitHoldings(desk, 50, 400)
			n.awaitHoldings(n.wallet, 50, 400)

			n.expectRows(n.wallet, "traded_in 50 EUR "+n.address(maker)+" "+ids[0], "traded_out 100 USD "+n.address(maker)+" "+ids[0])
			for _, at := range []*network{n, n.elsewhere("empty")} {
				for key, legs := range map[string][]string{
					maker: {"offered 400 EUR\noffered 400 EUR\nreleased ", "traded_in 100 USD " + n.address(n.wallet) + " " + ids[0], "traded_in 100 USD " + n.address(desk) + " " + ids[1]},
					desk:  {"traded_in 50 EUR " + n.address(maker) + " " + ids[1], "traded_out 100 USD " + n.address(maker) + " " + ids[1]},
				} {
					for _, leg := range legs {
						if rows := at.tradeRows(key); strings.Count(rows, leg) != 1 {
							t.Errorf("wanted %q once in\n%s", leg, rows)
						}
					}
				}
			}
			n.client("statement", "--key", maker, "--balances", "--csv", "--json=false").prints(",trade_id,", ",900,EUR,", ","+ids[0]+",")
		})
	}
}

func TestADeskTakesAWalletsOffer(t *testing.T) {
	n := newMarket(t)
	desk := n.desk(0)
	n.client("offer", "--key", n.wallet, "--give", "USD=100", "--for", "EUR=80", "--expires", "1h", "--id", "o1").exits(0)
	link := n.quoted(desk, n.wallet, "80")
	traded := object[dealt](n.client("take", link, "--key", desk, "--pay", "20").exits(0))
	n.client("reprice", "--key", n.wallet, "--id", "o1", "--for", "90").exits(2, "only a desk")
	n.client("cancel", link, "--key", desk).exits(2, "only its maker")
	n.awaitFate(n.wallet, "o1", "offered")
	equal(t, "released", object[dealt](n.client("cancel", "--key", n.wallet, "--id", "o1").exits(0)).Released, "75")
	n.client("cancel", link, "--key", n.wallet, "--json=false").prints("nothing was left")
	n.awaitFate(n.wallet, "o1", "ended")
	n.client("receive", "--key", n.wallet, "--json=false").prints("20 EUR  traded with "+n.address(desk)+" for 25 USD", "75 USD  released from offer")
	n.awaitHoldings(n.wallet, 20, 475)
	n.awaitHoldings(desk, 980, 25)
	n.expectRows(n.wallet, "offered 100 USD", "released 75 USD", "traded_in 20 EUR "+n.address(desk)+" "+traded.TradeID)
	n.expectRows(desk, "traded_in 25 USD "+n.address(n.wallet)+" "+traded.TradeID, "traded_out 20 EUR "+n.address(n.wallet)+" "+traded.TradeID)
}

func TestAWrongTradeMovesNothing(t *testing.T) {
	n := newMarket(t)
	for _, wrong := range [][]string{
		{"--give", "800", "USD=125"}, {"--give", "EUR=0", "whole number"}, {"--give", "EUR=1.5", "whole number"}, {"--give", "=5", "asset"}, {"--for", "EUR=5", "both are EUR"},
		{"--for", "USD=18446744073709551616", "whole number"}, {"--expires", "169h", "7 days"}, {"--expires", "-1s", "7 days"}, {"--taker", "", "--taker"},
		{"--id", "", "--id"}, {"--id", "\xff", "--id"}, {"--from", "own", "treasury"}, {"--from", strings.Repeat("1", 64), "own treasury"}, {"--whole", "--whole", "taker"},
	} {
		n.offerEuros(wrong[:2]...).exits(2, wrong[2])
	}
	n.offerEuros("--give", "EUR=1001", "--id", "large").exits(3)
	n.offerEuros().exits(0)
	link := n.quoted(n.wallet, n.desk(0), "1000")
	for mention, wrong := range map[string][]string{
		"whole link": {link[:len(link)-1], "--pay", "5"}, "link of one offer": {"--pay", "5"}, "--pay": {link, "--pay", "-5"},
		"--at-least": {link, "--pay", "5", "--at-least", "0"}, "less than 1 EUR": {link, "--pay", "1"},
	} {
		n.client("take", append(wrong, "--key", n.wallet)...).exits(2, mention)
	}
	n.client("take", link, "--key", n.desk(0), "--pay", "5").exits(2, "itself")
	n.client("take", link, "--key", n.wallet, "--pay", "5", "--at-least", "5").exits(3)
	n.client("take", link, "--key", n.desk(2), "--pay", "5").exits(3)
	for _, wrong := range [][]string{{"--for", "5"}, {"--id", "q1"}, {"--id", "q1", "--for", "0"}, {"--id", "q1", "--for", "5", "--expires", "0s"}, {link, "--id", "q1", "--for", "5"}, {"q1", "--for", "5"}} {
		n.client("reprice", append(wrong, "--key", n.desk(0))...).exits(2)
	}
	n.quoted(n.desk(0), n.desk(0), "1000")
	n.awaitHoldings(n.wallet, 0, 500)
	n.awaitHoldings(n.desk(0), 200, 0)
}

func TestADesksTradeAndItsMessageNeverShareAnID(t *testing.T) {
	n := newMarket(t)
	message := func(id string) result {
		return n.elsewhere("other").client("send", "--key", n.desk(0), "--to", n.address(n.wallet), "--amount", "0", "--asset", "USD", "--id", id)
	}
	n.offerEuros().exits(0)
	message("q1").exits(2, "--id")
	message("hello").exits(0)
	n.offerEuros("--give", "EUR=8", "--id", "hello").exits(2, "--id")
	n.offerEuros("--give", "EUR=8", "--id", "q2").exits(0)
	n.awaitHoldings(n.desk(0), 192, 0)
}

func TestATakeInDoubtIsNotMadeTwice(t *testing.T) {
	n := newMarket(t)
	n.offerEuros().exits(0)
	for _, taker := range []string{n.wallet, n.desk(1)} {
		take := []string{n.quoted(taker, n.desk(0), "1000"), "--key", taker, "--pay", "100"}
		n.killTellers()
		id := object[dealt](n.client("take", append(take, "--timeout", "5s")...).exits(4, "--id")).ID
		n.startTellers()
		n.client("take", take...).exits(2, "in doubt", id, take[0])
		n.client("take", append(take, "--id", id, "--at-least", "79")...).exits(2, "different")
		n.client("take", take...).exits(2, "in doubt", id) // since that run settled nothing
		equal(t, "got", object[dealt](n.client("take", append(take, "--id", id)...).exits(0)).Got, "80")
		n.awaitHoldings(taker, 80, 400)
	}
}

func TestACancelRacesWithTakesWhileTheTellersRestart(t *testing.T) {
	n := newMarket(t)
	n.offerEuros().exits(0)
	takers := []string{n.wallet, n.desk(1)}
	filled, decided := make([]int, len(takers)), make(chan struct{}, 100)
	var taking sync.WaitGroup
	defer taking.Wait()
	for i, taker := range takers {
		link := n.quoted(taker, n.desk(0), "1000")
		taking.Go(func() {
			for try, id := 0, 0; id < 12 && try < 20; try++ {
				switch got := n.client("take", link, "--key", taker, "--pay", "5", "--id", fmt.Sprint("t", id)); got.status {
				case 0:
					filled[i]++
				case 4:
					continue
				case 3:
				default:
					t.Errorf("got %v", got)
				}
				id++
				decided <- struct{}{}
			}
		})
	}
	<-decided
	n.killTellers()
	n.startTellers()
	<-decided
	released := object[dealt](n.client("cancel", "--key", n.desk(0), "--id", "q1").exits(0)).Released
	taking.Wait()
	all := filled[0] + filled[1]
	equal(t, "released", released, strconv.Itoa(800-4*all))
	n.awaitHoldings(n.desk(0), 1000-4*all, 5*all)
	for i, taker := range takers {
		n.awaitHoldings(taker, 4*filled[i], 500-5*filled[i])
	}
}

func TestATakeCreditsWhomTheKeyFileNames(t *testing.T) {
	n := newMarket(t)
	link := object[dealt](n.offerEuros().exits(0)).Offer.Link
	n.client("receive", "--key", n.desk(1), "--credit-from", "none").exits(0)
	key := readText(t, n.desk(1)) + "\n# credit-from: " + n.address(n.wallet) + "\n"
	try.OK(t, os.WriteFile(n.desk(1), []byte(strings.Replace(key, "# credit-from: anyone\n", "", 1)), 0o600))
	n.transfer("send", n.wallet, n.desk(1), 7)
	n.client("take", link, "--key", n.desk(1), "--pay", "100").exits(0)
	n.awaitHoldings(n.desk(1), 80, 407)
}
