package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestASettingThatNoRestartMendsIsBadInputWithALine(t *testing.T) {
	n := newNetwork(t)
	n.kill(0, 1)
	config := n.nodeConfig(0, 0)
	good := readText(t, config)
	for _, c := range []struct{ setting, value, says string }{
		{"runtime", "data/run", "inside the data folder"},
		{"durable_counter", "data", "inside the data folder"},
		{"data", "node.toml", "must be a folder"},
		{"runtime", "node.toml/run", "must be a folder"},
		{"web_cert", "missing.pem", "needs web_key"},
		{"pid_file", "missing/node.pid", "no such file"},
		{"admin", n.settings(0).Listen.Address, "a port of its own"},
		{"admin", strings.Replace(n.settings(0).Listen.Address, "127.0.0.1", "0.0.0.0", 1), "a port of its own"},
		{"data", n.nodes()[1].DataDir, "belongs to node 0 of operator 1"},
	} {
		at := regexp.MustCompile(`(?m)^` + c.setting + ` = .*`).FindStringIndex(good)
		try.OK(t, os.WriteFile(config, fmt.Appendf(nil, "%s%s = %q%s", good[:at[0]], c.setting, c.value, good[at[1]:]), 0o600))
		n.run("node", "run", "--config", config).exits(2, fmt.Sprintf("node.toml:%d: ", 1+strings.Count(good[:at[0]], "\n")), c.says)
	}
}

func TestASeedThatNobodyCanDialGetsIntoNoNetwork(t *testing.T) {
	u := newUser(t)
	for _, seed := range []string{":7400", "0.0.0.0:7400", "[::]:7400", "127.0.0.1:7400, 127.0.0.2:7400"} {
		u.run("operator", "new", "--dir", "a", "--name", "a", "--seed", seed).exits(2, "names no host")
	}
	u.run("operator", "new", "--dir", "a", "--name", "a", "--seed", "127.0.0.1:7400").exits(0)
	card := readText(t, filepath.Join(u.home, "a/card.toml"))
	found := func(seed string) result {
		try.OK(t, os.WriteFile(filepath.Join(u.home, "card.toml"), []byte(strings.Replace(card, "127.0.0.1:7400", seed, 1)), 0o600))
		return u.run("network", "found", "--json", "--name", "trial", "--out", "network.toml", "card.toml")
	}
	found(":7400").exits(2, "card.toml", "names no host")
	if said := found(" 127.0.0.1:7400 ").exits(0).stdout; !strings.Contains(said, `["127.0.0.1:7400"]`) {
		t.Errorf("a pasted seed keeps its spaces: %s", said)
	}
}

func TestAFirstDiskIsMadeOnANewVolume(t *testing.T) {
	u := newUser(t)
	u.run("operator", "new", "--dir", "a", "--name", "a", "--seed", "127.0.0.1:1").exits(0)
	u.run("network", "found", "--name", "trial", "--out", "a/network.toml", "a/card.toml").exits(0)
	for _, folder := range []string{"lost+found", "photos"} {
		try.OK(t, os.MkdirAll(filepath.Join(u.home, "a/data", folder), 0o700))
	}
	u.run("node", "init", "--no-durable-counter", "--config", "a/node.toml").exits(1, `"photos"`)
	try.OK(t, os.Remove(filepath.Join(u.home, "a/data/photos")))
	u.run("node", "init", "--no-durable-counter", "--config", "a/node.toml").exits(0)
}

func TestDevStartReplacesANodeThatIsStillStopping(t *testing.T) {
	n := newNetwork(t)
	pid := func() int {
		return try.Value(strconv.Atoi(strings.TrimSpace(readText(t, filepath.Join(filepath.Dir(n.nodeConfig(0, 0)), "node.pid")))))
	}
	old := pid()
	n.signal(syscall.SIGSTOP, 1, 2, 3, 4) // so that a clean stop waits for their answers
	try.OK(t, syscall.Kill(old, syscall.SIGTERM))
	n.run("dev", "start", "--dir", n.dir, "--operator", "0").exits(0)
	n.signal(syscall.SIGCONT, 1, 2, 3, 4)
	if pid() == old {
		t.Fatal("it started no node")
	}
	n.awaitVoters(0, 1, 2, 3, 4)
}
