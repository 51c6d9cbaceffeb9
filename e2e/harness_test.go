// Package e2e tests the built program as a user runs it, against nodes that are real processes.
package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	_ "noterelay.example/noterelay/internal/cli" // so that a change to the program voids cached results

	"noterelay.example/noterelay/internal/testnet/try"
)

// patience bounds each wait. It is only ever used up by a failing test.
const patience = 90 * time.Second

// program is the noterelay executable under test.
var program string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "noterelay-e2e-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	program = filepath.Join(dir, "noterelay")
	if output, err := exec.Command("go", "build", "-o", program, "../cmd/noterelay").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build: %v\n%s", err, output))
	}
	m.Run()
}

// A user runs the program in a home folder of their own.
type user struct {
	*testing.T
	home    string
	env     []string
	stdin   string // of the processes that it starts next
	program string // which an earlier release may stand in for

	compiling time.Duration // that a guide may take besides, to build the program
}

func newUser(t *testing.T) *user {
	try.Long(t)
	return newQuickUser(t)
}

// newQuickUser is for the few tests that `go test -short` runs too.
func newQuickUser(t *testing.T) *user {
	t.Parallel()
	home := t.TempDir()
	return &user{T: t, home: home, program: program, env: []string{"HOME=" + home, "PATH=" + filepath.Dir(program) + ":" + os.Getenv("PATH")}}
}

// A process is a run of the program that a test started.
type process struct {
	t      *testing.T
	cmd    *exec.Cmd
	kill   func()
	stdout *bufio.Reader
	stderr bytes.Buffer
}

// A result is what a process left.
type result struct {
	t              *testing.T
	command        string
	status         int
	stdout, stderr string
}

func (u *user) start(args ...string) *process {
	u.Helper()
	return u.startProgram(u.program, args...)
}

func (u *user) startProgram(name string, args ...string) *process {
	u.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	u.Cleanup(cancel)
	p := &process{t: u.T, cmd: exec.CommandContext(ctx, name, args...), kill: cancel}
	p.cmd.Dir, p.cmd.Env, p.cmd.Stderr = u.home, u.env, &p.stderr
	if u.stdin != "" {
		p.cmd.Stdin = strings.NewReader(u.stdin)
	}
	p.cmd.WaitDelay = patience // a child of its own may hold the pipe
	stdout, err := p.cmd.StdoutPipe()
	try.OK(u.T, err)
	p.stdout = bufio.NewReader(stdout)
	try.OK(u.T, p.cmd.Start())
	u.Cleanup(func() { // or it could write to its folder while that is being removed
		cancel()
		_ = p.cmd.Wait() // the test may have waited already
	})
	return p
}

// watchdog kills a process that keeps the test waiting. A server that nobody waits for runs as long as its test.
func (p *process) watchdog() *time.Timer { return time.AfterFunc(2*patience, p.kill) }

// line waits for the process's next line of output.
func (p *process) line() string {
	p.t.Helper()
	defer p.watchdog().Stop()
	line, err := p.stdout.ReadString('\n')
	if err != nil {
		p.t.Fatalf("wanted another line from %v", p.wait())
	}
	return line
}

// wait returns once the process has ended, with the output that line did not take.
func (p *process) wait() result {
	defer p.watchdog().Stop()
	rest, _ := io.ReadAll(p.stdout)
	_ = p.cmd.Wait() // the status says it all
	return result{p.t, strings.Join(p.cmd.Args[1:], " "), p.cmd.ProcessState.ExitCode(), string(rest), p.stderr.String()}
}

func (u *user) run(args ...string) result {
	u.Helper()
	return u.start(args...).wait()
}

func (r result) String() string {
	return fmt.Sprintf("`%.300s`: exit status %d\n%s%s", r.command, r.status, r.stdout, r.stderr)
}

// exits fails the test unless the process ended with this status, and its errors mention these.
func (r result) exits(status int, mentions ...string) result {
	r.t.Helper()
	if r.status != status {
		r.t.Fatalf("wanted exit status %d from %v", status, r)
	}
	for _, mention := range mentions {
		if !strings.Contains(r.stderr, mention) {
			r.t.Fatalf("wanted %q in the errors of %v", mention, r)
		}
	}
	return r
}

// objects decodes output that has one JSON object a line.
func objects[T any](t *testing.T, output string) (values []T) {
	t.Helper()
	for line := range strings.Lines(output) {
		var value T
		if err := json.Unmarshal([]byte(line), &value); err != nil {
			t.Fatalf("%q is not a line of JSON: %v", line, err)
		}
		values = append(values, value)
	}
	return values
}

// object decodes a result's only line.
func object[T any](r result) T {
	r.t.Helper()
	values := objects[T](r.t, r.stdout)
	if len(values) != 1 {
		r.t.Fatalf("wanted one JSON object from %v", r)
	}
	return values[0]
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for !holds() {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
		time.Sleep(5 * time.Millisecond)
	}
}
