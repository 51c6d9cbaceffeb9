package economy

import (
	"testing"

	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestKeysThatChangeRoleStrandNoMoney(t *testing.T) {
	try.Long(t)
	report(t, runModel(t, max(*seeds/3, 1), func(c *Config) { c.Roles = true }), []string{
		"a desk recovers again", "a recovered desk fetches its account", "a former bank's account is suspended",
		"a leaver's account is paid", "a leaver's account is suspended", "recall suspended: " + slip.PayeeIsDesk.String(),
	})
}
