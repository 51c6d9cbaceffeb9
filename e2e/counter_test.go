package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/node/disk"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/testnet/try"
)

// otherVolume returns a folder on another file system than the test's own folders.
func otherVolume(t *testing.T) string {
	t.Helper()
	parent := "/dev/shm"
	if disk.SameVolume(parent, t.TempDir()) {
		parent = "/var/tmp"
	}
	folder := try.Value(os.MkdirTemp(parent, "counters"))
	t.Cleanup(func() { _ = os.RemoveAll(folder) })
	return folder
}

func TestInitTakesADurableCounterOnlyWithTheOperatorsStatement(t *testing.T) {
	for name, line := range map[string]string{"an empty setting": "durable_counter = ''", "no setting": ""} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t)
			u.run("operator", "new", "--dir", "a", "--name", "a", "--seed", "127.0.0.1:1").exits(0)
			u.run("network", "found", "--name", "trial", "--out", "a/network.toml", "a/card.toml").exits(0)
			config, folder := filepath.Join(u.home, "a/node.toml"), filepath.Join(otherVolume(t), "counters")
			before := regexp.MustCompile(`(?m)^durable_counter = .*`).ReplaceAllString(readText(t, config), line) + "# my remark"
			before = strings.Replace(before, "loops = 0", "loops = 3", 1)
			try.OK(t, os.WriteFile(config, []byte(before), 0o600))
			initWith := func(flags ...string) result {
				return u.run(append([]string{"node", "init", "--config", "a/node.toml"}, flags...)...)
			}

			initWith().exits(2, "choose one kind")
			initWith("--never-restored").exits(2, "name the folder")
			initWith("--durable-counter", folder, "--never-restored").exits(2, "mount its volume")
			try.OK(t, os.Mkdir(folder, 0o700))
			try.OK(t, os.MkdirAll(filepath.Join(u.home, "a/data"), 0o700))
			initWith("--durable-counter", folder).exits(2, "add --never-restored")
			initWith("--durable-counter", "a/data", "--never-restored").exits(2, "inside the data folder")
			initWith("--durable-counter", t.TempDir(), "--never-restored").exits(2, "data folder's volume")
			initWith("--durable-counter", folder, "--never-restored", "--no-durable-counter").exits(2, "choose one")
			equal(t, "the configuration after those refusals", readText(t, config), before)

			initWith("--durable-counter", folder, "--never-restored").exits(0)
			settings, err := nodeconf.Load(config)
			try.OK(t, err)
			equal(t, "the setting", settings.DurableCounter, folder)
			equal(t, "the remark is kept", strings.Contains(readText(t, config), "# my remark"), true)
			counters, err := filepath.Glob(filepath.Join(folder, "durable-counter-*"))
			try.OK(t, err)
			equal(t, "the counters in the folder, one for each loop", len(counters), 3)
		})
	}
}
