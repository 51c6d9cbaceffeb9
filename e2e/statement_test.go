package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

type statementRow struct {
	Kind, Amount, Counterparty, Payee, ID, Memo string
	Time, Sent                                  time.Time
	FromChain                                   bool `json:"from_chain"`
}

func (n *network) statement(key string, flags ...string) []statementRow {
	n.Helper()
	return objects[statementRow](n.T, n.client("statement", append([]string{"--key", key}, flags...)...).exits(0).stdout)
}

// moneyOf returns what every statement of a key must agree on.
func moneyOf(rows []statementRow) (text string) {
	for _, r := range rows {
		text += fmt.Sprintln(r.Kind, r.Amount, r.Counterparty, r.Payee, r.ID, r.Time)
	}
	return text
}

func TestAStatementFromTheKeyAloneHasNoGap(t *testing.T) {
	n := newNetwork(t)
	payroll, shop := n.desk(0), n.desk(1)
	n.fund(payroll, 1000)
	n.receive(n.wallet, n.credits(payroll, n.wallet, 300, "--id", "wages"))
	n.transfer("pay", n.wallet, shop, 70, "--id", "basket")
	n.collects(n.wallet, 230)
	n.collects(shop, 70)

	for _, key := range []string{payroll, shop, n.wallet} {
		equal(t, "the statement with no folder", moneyOf(n.statement(key, "--state", "new")), moneyOf(n.statement(key)))
	}
	rows := n.statement(payroll, "--state", "new")
	equal(t, "rows", len(rows), 2)
	equal(t, "the payment", rows[1], statementRow{Kind: "paid", Amount: "300", Counterparty: n.address(n.wallet), ID: "wages", Time: rows[1].Time, FromChain: true})
	equal(t, "the shop's customer", n.statement(shop, "--state", "new")[0].Counterparty, n.address(n.wallet))
}

func TestAStatementListsAPaymentOnceWhomeverItsReaderTrusts(t *testing.T) {
	n := newNetwork(t)
	desk, friend := n.desk(0), "friend.key"
	n.run("keygen", "--out", friend).exits(0)
	n.fund(desk, 100)
	n.receive(n.wallet, n.credits(desk, n.wallet, 50))
	n.transfer("pay", n.wallet, friend, 30)
	n.awaitBalance(friend, 30)
	n.collects(friend, 30)
	equal(t, "rows", len(n.statement(friend)), 1)
	equal(t, "rows, for one who trusts no treasury", len(n.statement(friend, "--network", n.distrustful())), 1)
}

func TestAStandbysStatementListsEachMovementOnce(t *testing.T) {
	n := newNetwork(t)
	key := n.desk(0)
	first := n.startDesk(key, "--state", "first", "--credit-from", n.address(n.wallet))
	for i, amount := range []uint64{100, 100, 7} {
		n.transfer("send", n.wallet, key, amount, "--memo", "deposit")
		eventually(t, "the deposit is credited", func() bool { return len(n.statement(key)) == 2*i+1 })
		n.transfer("pay", key, n.wallet, 1, "--id", fmt.Sprint("fee-", i))
	}
	want := moneyOf(n.statement(key))
	_ = first.cmd.Process.Kill()
	first.wait()
	n.startDesk(key, "--state", "standby")
	rows := n.statement(key, "--state", "standby")
	equal(t, "the standby's statement", moneyOf(rows), want)
	equal(t, "the memo of a note that operators kept", rows[4].Memo, "deposit")
}

func TestAStatementHasTheKeysOwnDate(t *testing.T) {
	n := newNetwork(t)
	began := time.Now().Truncate(time.Millisecond)
	claimed := began.AddDate(0, 0, -40)
	n.transfer("send", n.wallet, n.desk(0), 5, "--id", fmt.Sprintf("nrid1.%012x%s", claimed.UnixMilli(), strings.Repeat("0", 32))) // which sets the note's time
	n.client("receive", "--key", n.desk(0), "--credit-from", n.address(n.wallet)).exits(0)
	row := n.statement(n.desk(0))[0]
	equal(t, "it is dated before it was credited", row.Time.Before(began), false)
	equal(t, "the sender's date is kept", row.Sent.Equal(claimed), true)
}

func TestAStatementOfAnEarlierReleaseNeedsItsFolder(t *testing.T) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			c := unpack(t, release)
			c.up()
			c.transfer("pay", payroll, shop, 1, "--id", "upgraded")
			kinds := func(rows []statementRow) (text string) {
				for _, r := range rows {
					text += strings.TrimSpace(r.Kind+" "+r.ID) + ", "
				}
				return text
			}
			equal(t, "with no folder", kinds(c.statement(payroll, "--state", "new")), "gap, paid upgraded, ")
			rows := c.statement(payroll)
			equal(t, "its start, with the folder", kinds(rows[:3]), "received, paid wages-1, paid wages-2, ")
			equal(t, "a gap, with the folder", strings.Contains(kinds(rows), "gap"), false)
			equal(t, "an old row has its sender's time", rows[0].Time, rows[0].Sent)
			addedUp, ofChain := c.statement(payroll, "--from", "2000-01-01"), c.statement(payroll, "--balances")
			equal(t, "a period that goes by those times", sumsOf(addedUp), sumsOf(ofChain))
			c.client("statement", "--key", payroll, "--from", "2000-01-01", "--state", "new").exits(0, "balances are left out")

			c.down()
			offline := c.client("statement", "--key", payroll, "--timeout", "200ms").exits(0, "could not be read")
			equal(t, "in an outage", moneyOf(objects[statementRow](t, offline.stdout)), moneyOf(rows))
			c.client("statement", "--key", payroll, "--timeout", "1h").exits(0, "no majority")
			c.client("statement", "--key", payroll, "--timeout", "200ms", "--state", "new").exits(3)
		})
	}
}

func TestAReplacedKeyAndALeaverStillHaveTheirStatements(t *testing.T) {
	n := newNetwork(t)
	leaver, heir := n.desk(2), n.desk(1)
	n.fund(leaver, 100)
	n.receive(heir, n.transfer("pay", leaver, heir, 100))
	want := moneyOf(n.statement(leaver))
	n.removeDesk(leaver)
	equal(t, "the leaver's", moneyOf(n.statement(leaver, "--state", "new")), want)

	want = moneyOf(n.statement(heir))
	n.client("desk", "protect", "--key", heir, "--recovery", "heir.recovery").exits(0)
	n.client("desk", "recover", "--recovery", "heir.recovery", "--out", "replacement.key").exits(0)
	equal(t, "the new key's", moneyOf(n.statement("replacement.key", "--state", "new")), want)
}
