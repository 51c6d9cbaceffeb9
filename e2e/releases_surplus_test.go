package e2e

import (
	"encoding/json"
	"os"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The treasury does not name its bank, so the deposits could be money that one wallet paid another.
func TestACarryOverWaitsUntilEachSurplusIsExplained(t *testing.T) {
	c := unpack(t, releases[0])
	c.up("--tellers", "2")
	tallies := c.tally()
	c.as(payroll, "desk carry-over", tallies...).exits(2, "put in more", "18180 USD from "+c.address(bank))
	c.holds("bob.key", 0)

	var tally client.Tally
	try.OK(t, json.Unmarshal([]byte(readText(t, c.path(tallies[0]))), &tally))
	tally.Deposited = []client.Debt{{Wallet: try.Value(client.ParseAddress(c.address(bank))), Asset: "USD", Amount: 18_700 - 520}}
	try.OK(t, os.WriteFile(c.path(tallies[0]), try.Value(json.Marshal(tally)), 0o600))
	c.as(payroll, "desk carry-over", tallies...).exits(0)
	c.collect(payroll)
	c.awaitBalance("bob.key", 60)
}
