package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"noterelay.example/noterelay/internal/cli/session"
)

func execute(t *testing.T, args ...string) (status int, stdout, stderr string) {
	var out, errs bytes.Buffer
	status = Main(t.Context(), append([]string{}, args...), &out, &errs)
	return status, out.String(), errs.String()
}

func TestEveryHelpEndsWithAnExample(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.Hidden {
			return
		}
		status, help, _ := execute(t, append(strings.Fields(cmd.CommandPath())[1:], "--help")...)
		if status != 0 || !strings.Contains(cmd.Example, "noterelay") || !strings.HasSuffix(help, cmd.Example+"\n") {
			t.Errorf("%s --help exits with %d, and prints:\n%s", cmd.CommandPath(), status, help)
		}
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(newRoot(io.Discard, io.Discard))
}

func TestBadUsageExitsWith2AndSaysWhatToDo(t *testing.T) {
	t.Setenv(session.NetworkVariable, "")
	t.Chdir(t.TempDir())
	if err := os.WriteFile("token", []byte("mine"), 0o600); err != nil {
		t.Fatal(err)
	}
	for args, advice := range map[string]string{
		"sned":                             "send",
		"dev":                              "--help",
		"dev upp --dir net":                "--help",
		"dev up":                           `"dir"`,
		"dev up --dir net --operators 0":   "1 to 31 operators",
		"dev up --dir .":                   "empty folder",
		"dev down --dir net":               "dev up",
		"status":                           session.NetworkVariable,
		"status --bogus":                   "status --help",
		"version extra":                    "version --help",
		"address --key missing":            "keygen",
		"node run --config missing\x1b[2J": `missing\x1b[2J`,
	} {
		if status, stdout, stderr := execute(t, strings.Fields(args)...); status != 2 || stdout != "" || !strings.Contains(stderr, advice) {
			t.Errorf("%q exits with %d, and prints %q and %q", args, status, stdout, stderr)
		}
	}
	if left, _ := filepath.Glob("[a-z]*"); len(left) != 1 {
		t.Errorf("bad usage left %v", left)
	}
}

func TestAMistakenInputIsNamed(t *testing.T) {
	t.Setenv(session.TokenVariable, "")
	t.Setenv(session.NetworkVariable, "")
	t.Chdir(t.TempDir())
	for _, step := range [][2]string{
		{"operator new --dir a --name a --seed 127.0.0.1:1", ""},
		{"network found --name n --out a/network.toml a/card.toml", "If a card is missing"},
		{"account card --role desk --name fx --key fx.key --out fx.card", ""},
	} {
		if status, _, stderr := execute(t, strings.Fields(step[0])...); status != 0 || !strings.Contains(stderr, step[1]) {
			t.Fatalf("%q exits with %d, and prints %q", step[0], status, stderr)
		}
	}
	for args, advice := range map[string]string{
		"network found --name n --out n a/operator.key":                                 "a/operator.key is a secret key, and not an operator's card",
		"network found --name n --out n a":                                              "a is a folder",
		"node init --config a/card.toml":                                                "is an operator's card, and not a node's configuration",
		"status --network a/node.toml":                                                  "is a node's configuration, and not a network file",
		"status --network a/network.toml":                                               "token issue",
		"status --network a/network.toml --token nrtoken1.secret":                       "not the text itself",
		"address --key nrsecret1.secret":                                                "not the text itself",
		"address --key fx.card":                                                         "is a desk's or an auditor's card, and not a secret key",
		"verify --network a/network.toml --account a/network.toml x":                    "is a network file, and not an account file",
		"account found --network a/network.toml --name t --out t a/card.toml":           "account card",
		"operator new --dir b --name b --seed 127.0.0.1:1 --web ws://b.example:2/relay": "give a wss:// URL",
		"operator new --dir b --name b --seed 127.0.0.1:1 --web ws://localhost:2":       "ws://localhost:2/relay",
	} {
		status, _, stderr := execute(t, strings.Fields(args)...)
		if status != 2 || !strings.Contains(stderr, advice) || strings.Contains(stderr, "1.secret") {
			t.Errorf("%q exits with %d, and prints %q", args, status, stderr)
		}
	}
}

func TestCompletionOffersCommands(t *testing.T) {
	if status, script, _ := execute(t, "completion", "bash"); status != 0 || !strings.Contains(script, "__complete") {
		t.Errorf("completion bash exits with %d, and prints %q", status, script)
	}
	if _, offers, _ := execute(t, "__complete", "dev", "d"); !strings.HasPrefix(offers, "down") {
		t.Errorf("completing 'dev d' offers %q", offers)
	}
}

func TestNoCommandDropsTheFirstOfTwoValues(t *testing.T) {
	settings := []string{"json", "network", "token", "state", "via", "timeout"}
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			if _, list := flag.Value.(pflag.SliceValue); list || slices.Contains(settings, flag.Name) {
				return
			}
			// With --help no command runs, even if this check is missing.
			args := append(strings.Fields(cmd.CommandPath())[1:], "--"+flag.Name+"=1", "--"+flag.Name+"=0", "--help")
			if status, _, stderr := execute(t, args...); status != 2 || !strings.Contains(stderr, "--"+flag.Name+" takes one value") {
				t.Errorf("%q exits with %d, and prints %q", args, status, stderr)
			}
		})
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(newRoot(io.Discard, io.Discard))
}

func TestListsAndSettingsMayBeRepeated(t *testing.T) {
	for _, args := range []string{
		"version --json --json=false", "pay --timeout 1s --timeout 2s --state a --state b --help", "pay --key a --key a --help",
		"desk run --max-daily USD=1 --max-daily EUR=2 --help", "pay --memo --memo --to --memo --help",
	} {
		if status, _, stderr := execute(t, strings.Fields(args)...); status != 0 {
			t.Errorf("%q exits with %d, and prints %q", args, status, stderr)
		}
	}
}
