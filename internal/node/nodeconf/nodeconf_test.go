package nodeconf

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestSavedFileIsCommentedAndLoadsAgain(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "node.toml")
	saved := &File{Network: "/etc/network.toml", Key: "k", Data: "data", Listen: Endpoint{":7400"},
		Join: []Endpoint{{"a:1"}, {"[::1]:2"}}, LogLevel: Level{slog.LevelWarn}, folder: folder{dir}}
	if err := saved.Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil || !reflect.DeepEqual(loaded, saved) {
		t.Fatalf("loaded %+v, %v", loaded, err)
	}
	if text, _ := os.ReadFile(path); !strings.HasPrefix(string(text), "# The network file") {
		t.Errorf("no comments in:\n%s", text)
	}
	for path, want := range map[string]string{"data": filepath.Join(dir, "data"), "/etc/x": "/etc/x", "": ""} {
		if got := loaded.Resolve(path); got != want {
			t.Errorf("%q resolves to %q", path, got)
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	const start = "network = 'n'\nkey = 'k'\ndata = 'd'\n"
	for last, want := range map[string]string{
		"listn = ':1'":       "node.toml:4",
		"listen = 'nowhere'": "node.toml:4",
		"listen = ':70000'":  "node.toml:4",
		"listen = 7400":      "node.toml:4",
		"listen = ':1":       "node.toml:4",
		"join = ['a']":       "node.toml:4",
		"listen = [1]":       "node.toml:4: this setting takes text in quotes",
		"listen = true":      "node.toml:4",
		"join = 'a:1'":       "node.toml:4: this setting takes a list",
		"index = -1":         "node.toml:4",
		"log_level = 'loud'": "node.toml:4",
		"":                   `add the setting "listen"`,
	} {
		path := filepath.Join(t.TempDir(), "node.toml")
		if err := os.WriteFile(path, []byte(start+last), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "nodeconf.") {
			t.Errorf("%q gives %v, not %q", last, err, want)
		}
	}
}

func TestAPathIsMeantAsItIsWritten(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "in$use"), 0o700); err != nil {
		t.Fatal(err)
	}
	for lines, want := range map[string]string{
		"data = '~/relay'":                         "not expanded",
		"data = '$HOME/relay'":                     "not expanded",
		"data = '/srv/${USER}/relay'":              "not expanded",
		"data = 'd'\nruntime = '$XDG_RUNTIME_DIR'": "not expanded",
		"data = ' /srv/relay'":                     "a space",
		"data = 'd'\nData = 'elsewhere'":           "twice",
		"data = 'in$use'":                          "",
		"data = 'old~'":                            "",
	} {
		path := filepath.Join(dir, "node.toml")
		if err := os.WriteFile(path, []byte("network = 'n'\nkey = 'k'\nlisten = ':1'\n"+lines), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, not %q", lines, err, want)
		}
	}
}

func TestPlainWebStaysOnLoopback(t *testing.T) {
	for _, c := range []struct {
		File
		allowed bool
	}{
		{File{}, true},
		{File{Web: Endpoint{"127.0.0.1:1"}}, true},
		{File{Web: Endpoint{":1"}}, false},
		{File{Web: Endpoint{"relay.example:1"}}, false},
		{File{Web: Endpoint{":1"}, WebCert: "c", WebKey: "k"}, true},
		{File{Web: Endpoint{":1"}, WebBehindProxy: true}, true},
	} {
		if err := c.CheckWeb(); (err == nil) != c.allowed {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
