package e2e

import "testing"

func TestTheShopsGuide(t *testing.T) {
	runGuide(t, "docs/shops.md", `"paid":true`, `"outcome":"saved"`, "USD  450")
}
