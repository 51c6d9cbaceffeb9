package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestOnlyAFlagListsAgainWhatAFlagRemoved(t *testing.T) {
	for _, c := range []struct{ name, oldLine, flags string }{
		{"a bank", "BANK", "--stop-crediting BANK"},
		{"all banks", "BANK", "--credit-from none"},
		{"anyone", "anyone", "--credit-from SECOND"},
		{"one of anyone", "anyone", "--stop-crediting BANK"},
		{"anyone, by an edit", "anyone", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := newNetwork(t)
			desk, bank := n.desk(0), n.wallet
			n.run("keygen", "--out", "second.key").exits(0)
			n.run("keygen", "--out", "third.key").exits(0)
			fill := strings.NewReplacer("BANK", n.address(bank), "SECOND", n.address("second.key"), "THIRD", n.address("third.key")).Replace
			receive := func(host, line, flags string, says ...string) {
				t.Helper()
				text := strings.Replace(readText(t, desk), "# credit-from: anyone", "# credit-from: "+fill(line), 1)
				try.OK(t, os.WriteFile(filepath.Join(n.home, host+".key"), []byte(text), 0o600))
				n.client("receive", append([]string{"--key", host + ".key", "--state", host}, strings.Fields(fill(flags))...)...).exits(0, says...)
			}
			receive("main", c.oldLine, "")
			receive("main", "SECOND", c.flags)

			n.transfer("send", bank, desk, 50)
			receive("standby", c.oldLine, "", fill("again, give --credit-from "+c.oldLine))
			equal(t, "the balance after the old lines", n.dollars(desk), "")

			n.transfer("send", bank, desk, 50)
			n.transfer("send", "third.key", desk, 1)
			receive("main", c.oldLine+" THIRD", "")
			equal(t, "the balance after a new line", n.dollars(desk), "1")

			receive("main", c.oldLine+" THIRD", "--credit-from "+c.oldLine)
			n.transfer("send", bank, desk, 7)
			receive("standby", c.oldLine, "")
			equal(t, "the balance after the flag", n.dollars(desk), "8")
		})
	}
}

func TestAKeyFileRemovesNoSender(t *testing.T) {
	n := newNetwork(t)
	desk := n.desk(0)
	n.client("receive", "--key", desk, "--credit-from", n.address(n.wallet)).exits(0)
	try.OK(t, os.WriteFile(desk, []byte(strings.Replace(readText(t, desk), "credit-from: anyone", "credit-from: none", 1)), 0o600))
	n.transfer("send", n.wallet, desk, 50)
	n.client("receive", "--key", desk).exits(0, "remove no listed sender")
	equal(t, "the balance", n.dollars(desk), "50")
}
