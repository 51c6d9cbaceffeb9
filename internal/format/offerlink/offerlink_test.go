package offerlink_test

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/offerlink"
	"noterelay.example/noterelay/internal/format/slip/sliptest"
)

func TestOnlyAWholeLinkIsRead(t *testing.T) {
	link := offerlink.Link{Treasury: format.Hash{3}, Maker: format.KeyFromSeed([32]byte{1}).Address(), Offer: sliptest.Offer}
	text := link.String()
	for _, good := range []string{text, " " + text + "\n", link.In("https://example.org/wallet")} {
		if got, err := offerlink.Parse(good); err != nil || *got != link {
			t.Errorf("%q is read as %+v, %v", good, got, err)
		}
	}
	for i := range text {
		for _, bad := range []string{text[:i], text[:i] + string(text[i]^1) + text[i+1:]} {
			if _, err := offerlink.Parse(bad); err == nil {
				t.Errorf("%q is read", bad)
			}
		}
	}
}
