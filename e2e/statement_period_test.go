package e2e

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"noterelay.example/noterelay/internal/testnet/try"
)

// nextMoment returns a time after all that is signed so far, and no later than all that follows.
func nextMoment() string {
	next := time.Now().Add(time.Millisecond).Truncate(time.Millisecond)
	time.Sleep(time.Until(next))
	return next.In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)
}

func sumsOf(rows []statementRow) string {
	var sums []string
	for _, r := range rows {
		sums = append(sums, r.Kind+" "+r.Amount)
	}
	return strings.Join(sums, ", ")
}

func TestADeskAnswersByDatesAndByParty(t *testing.T) {
	n := newNetwork(t)
	desk, ann, bob := n.desk(0), n.desk(1), n.bankKey()
	began := nextMoment()
	n.fund(desk, 1000)
	n.startDesk(desk, "--secret", "secret")
	n.transfer("pay", desk, ann, 100)
	from := nextMoment()
	n.transfer("pay", desk, ann, 20, "--memo", "=1+1", "--id", "-1")
	n.transfer("pay", desk, bob, 3)
	to := nextMoment()
	n.transfer("pay", desk, ann, 7)

	served := objects[struct {
		URL        string
		SecretFile string `json:"secret_file"`
	}](t, n.sub("desk", "status", "--key", desk).exits(0).stdout)[0]
	ask := func(query string) (int, string) {
		return request(t, "GET", served.URL+"/v1/statement?"+query, "Authorization", "Bearer "+strings.TrimSpace(string(try.Value(os.ReadFile(served.SecretFile)))))
	}
	schema := try.Value(openapi3.NewLoader().LoadFromFile("../internal/cli/deskd/openapi.json")).Components.Schemas["Row"].Value
	for want, query := range map[string]url.Values{
		"opening 900, paid 20, paid 3, closing 877":         {"from": {from}, "to": {to}},
		"opening 900, paid 20, paid 7, closing 870":         {"from": {from}, "party": {n.address(ann)}},
		"opening 0, received 1000, paid 100, closing 900":   {"from": {began}, "to": {from}},
		"opening 0, paid 3, closing 870":                    {"balances": {"true"}, "party": {n.address(bob)}},
		"opening 870, closing 870":                          {"from": {"2999-01-01"}},
		"opening 0, paid 100, paid 20, paid 7, closing 870": {"from": {"1h"}, "to": {"0s"}, "party": {n.address(ann)}},
		"paid 3": {"party": {n.address(bob)}},
		"":       {"to": {"2020-01-01"}},
	} {
		var flags []string
		for name := range query {
			flags = append(flags, fmt.Sprintf("--%s=%s", name, query.Get(name)))
		}
		equal(t, fmt.Sprint(flags), sumsOf(n.statement(desk, flags...)), want)
		equal(t, fmt.Sprint(flags, " from the key alone"), sumsOf(n.statement(desk, append(flags, "--state", "empty")...)), want)
		status, text := ask(query.Encode())
		equal(t, "the API's status", status, 200)
		equal(t, query.Encode(), sumsOf(objects[statementRow](t, text)), want)
		for line := range strings.Lines(text) {
			var row any
			try.OK(t, errors.Join(json.Unmarshal([]byte(line), &row), schema.VisitJSON(row)))
		}
	}

	_, text := ask("format=csv&from=" + from + "&to=" + to) // with a plus that is not escaped
	equal(t, "the command's CSV", n.client("statement", "--key", desk, "--json=false", "--csv", "--from", from, "--to", to).exits(0).stdout, text)
	table := try.Value(csv.NewReader(strings.NewReader(text)).ReadAll())
	equal(t, "its cells", fmt.Sprint([]string{table[1][1], table[1][3], table[2][7], table[2][9], table[4][3]}), "[opening 900 '-1 '=1+1 877]")

	for _, bad := range []string{"from=yesterday", "from=", "to=31/01/2027", "from=2027-01-02&to=2027-01-01", "party=ann", "since=1h", "format=xls", "from=1h&from=2h", "after=99"} {
		status, _ := ask(bad)
		equal(t, bad, status, 400)
	}
	n.client("statement", "--key", desk, "--from", "").exits(2, "--from")
	n.client("statement", "--key", desk, "--wallet", n.address(bob)).exits(2, "only a teller")
}

func TestAWalletAndItsTellerAgreeOnAPeriod(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 1000)
	n.receive(n.wallet, n.credits(n.desk(0), n.wallet, 300))
	from := nextMoment()
	n.transfer("pay", n.wallet, n.desk(1), 70)
	to := nextMoment()
	n.transfer("pay", n.wallet, n.desk(1), 5)

	equal(t, "the wallet's own", sumsOf(n.statement(n.wallet, "--from", from, "--to", to)), "opening 300, paid 70, closing 230")
	n.collects(n.wallet, 225)
	equal(t, "once it has cleared its advices", sumsOf(n.statement(n.wallet, "--from", to, "--state", "new")), "opening 230, paid 5, closing 225")
	var answers []string
	for _, teller := range n.tellerKeys() {
		if told := n.client("statement", "--key", teller, "--wallet", n.address(n.wallet), "--from", from, "--to", to); told.stdout == "" {
			told.exits(2, "is with teller")
		} else {
			answers = append(answers, sumsOf(objects[statementRow](t, told.stdout)))
		}
	}
	equal(t, "its teller's", fmt.Sprint(answers), "[opening 300, lowered 70, closing 230]")
}

func TestAPeriodIsProvisionalUntilSomethingLaterIsSaved(t *testing.T) {
	n := newNetwork(t)
	desk := n.desk(0)
	n.fund(desk, 1000)
	midnight := nextMoment()
	closing := func(status int, to string, flags ...string) (row struct {
		Amount      string
		Provisional bool
	}) {
		told := n.client("statement", append([]string{"--key", desk, "--to", to}, flags...)...).exits(status)
		lines := strings.Split(strings.TrimSpace(told.stdout), "\n")
		try.OK(t, json.Unmarshal([]byte(lines[len(lines)-1]), &row))
		return row
	}
	equal(t, "while the desk is stopped", fmt.Sprint(closing(4, midnight)), "{1000 true}")
	n.client("statement", "--key", desk, "--to", midnight, "--json=false", "--csv").exits(4, "provisional")

	n.startDesk(desk)
	equal(t, "once it runs", fmt.Sprint(closing(0, midnight)), "{1000 false}")
	equal(t, "from the key alone", fmt.Sprint(closing(0, midnight, "--state", "empty")), "{1000 false}")
	equal(t, "before its end", fmt.Sprint(closing(4, "2999-01-01")), "{1000 true}")
}
