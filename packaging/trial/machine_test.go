// Package trial runs whole networks from the container image, as the charts and the Compose file describe them.
// runc stands in for a container engine, and these tests for Kubernetes. .ci/containers runs them in namespaces of their own.
package trial

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	specs "github.com/opencontainers/runtime-spec/specs-go"
)

// A machine has the unpacked image, and a bridge for its pods.
type machine struct {
	*testing.T
	dir  string
	pods int
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (m *machine) ok(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func newMachine(t *testing.T) *machine {
	image := os.Getenv("NOTERELAY_TEST_IMAGE")
	if image == "" {
		t.Skip("run .ci/containers")
	}
	m := &machine{T: t, dir: t.TempDir()}
	m.run("umoci", "unpack", "--image", image+":latest", m.path("image"))
	m.write(m.path("hosts"), "127.0.0.1 localhost\n")
	return m
}

func (m *machine) path(names ...string) string { return filepath.Join(m.dir, filepath.Join(names...)) }

// write adds text to a file.
func (m *machine) write(path, text string) {
	file := must(os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	must(file.WriteString(text))
	m.ok(file.Close())
}

func (m *machine) run(program string, args ...string) string {
	m.Helper()
	var errors bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Stderr = &errors
	output, err := cmd.Output()
	if err != nil {
		m.Fatalf("%s %v: %v\n%s%s", program, args, err, output, &errors)
	}
	return string(output)
}

func (m *machine) await(what string, holds func() bool) {
	m.Helper()
	for end := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			m.Fatal("never saw that " + what)
		}
	}
}

// spec is the image's own, with a read-only root and no capability, on this process's network.
func (m *machine) spec(args ...string) *specs.Spec {
	s := new(specs.Spec)
	m.ok(json.Unmarshal(must(os.ReadFile(m.path("image", "config.json"))), s))
	s.Root = &specs.Root{Path: m.path("image", "rootfs"), Readonly: true}
	s.Process.Args, s.Process.Terminal, s.Process.Capabilities, s.Process.Rlimits = append(s.Process.Args, args...), false, new(specs.LinuxCapabilities), nil
	s.Linux.Namespaces = slices.DeleteFunc(s.Linux.Namespaces, func(n specs.LinuxNamespace) bool { return n.Type == specs.NetworkNamespace })
	mount(s, m.path("hosts"), "/etc/hosts", true)
	return s
}

func mount(s *specs.Spec, source, target string, readOnly bool) {
	s.Mounts = append(s.Mounts, specs.Mount{Source: source, Destination: target, Options: []string{"bind", map[bool]string{true: "ro", false: "rw"}[readOnly]}})
}

// home makes a volume as an engine does, with the owner of the image's folder.
func (m *machine) home(name string) string {
	m.run("cp", "-a", m.path("image", "rootfs", "home"), m.path(name))
	return m.path(name)
}

type container struct {
	*machine
	id  string
	cmd *exec.Cmd
}

func (m *machine) start(s *specs.Spec) *container {
	c := &container{machine: m, id: "noterelay-" + rand.Text()}
	m.ok(os.Mkdir(m.path(c.id), 0o700))
	m.write(m.path(c.id, "config.json"), string(must(json.Marshal(s))))
	log := must(os.Create(m.path(c.id, "log")))
	defer func() { m.ok(log.Close()) }()
	c.cmd = exec.Command("runc", "--root", m.path("runc"), "run", "--bundle", m.path(c.id), c.id)
	c.cmd.Stdout, c.cmd.Stderr = log, log
	m.ok(c.cmd.Start())
	m.Cleanup(func() {
		c.kill()
		if m.Failed() {
			m.Logf("%s %v:\n%s", s.Hostname, s.Process.Args, c.log())
		}
	})
	return c
}

func (c *container) log() string { return string(must(os.ReadFile(c.path(c.id, "log")))) }

func (c *container) kill() {
	if c.cmd.ProcessState == nil {
		_ = exec.Command("runc", "--root", c.path("runc"), "kill", c.id, "KILL").Run() // it may have ended
		_ = c.cmd.Wait()                                                               // with that signal
	}
}

// succeeds waits for the container's end, and returns its output.
func (c *container) succeeds() string {
	c.Helper()
	if err := c.cmd.Wait(); err != nil {
		c.Fatalf("%v\n%s", err, c.log())
	}
	return strings.TrimSpace(c.log())
}

// stop relies on runc to pass the signal to the container's process 1.
func (c *container) stop() {
	c.Helper()
	c.ok(c.cmd.Process.Signal(syscall.SIGTERM))
	c.succeeds()
}

// plugIn makes a network namespace on the bridge.
func (m *machine) plugIn() (namespace, ip string) {
	if m.pods == 0 {
		m.run("sh", "-ec", "ip link add pods type bridge; ip addr add 10.99.0.1/24 dev pods; ip link set pods up")
	}
	m.pods++
	name, ip := fmt.Sprint("pod", m.pods), fmt.Sprint("10.99.0.", m.pods+1)
	m.run("sh", "-ec", `ip netns add $0; ip link add $0 type veth peer eth0 netns $0; ip link set $0 master pods up
		ip -n $0 addr add $1/24 dev eth0; ip -n $0 link set eth0 up; ip -n $0 link set lo up`, name, ip)
	return "/run/netns/" + name, ip
}

func (m *machine) mentions(text, want string) {
	m.Helper()
	if !strings.Contains(text, want) {
		m.Fatalf("wanted %q in %s", want, text)
	}
}
