//go:build ignore

package main

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	operators  = 5
	firstGroup = 5000 // each node runs in a group of its own, by which the firewall knows its connections
)

// A Cluster is a network of real node processes.
type Cluster struct {
	program, dir string
	record       *Record
	byOperator   [operators][]*Node
}

// A Node is one of its processes.
type Node struct {
	*Cluster
	operator, index int
	home, admin     string
	ports           string // for peers and siblings, as a set of nft's
	boots           int
	process         *os.Process
	ended           chan struct{}
	expected        chan struct{} // closed once its end is meant
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func command(input, name string, args ...string) {
	cmd := exec.Command(name, args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s %v: %v: %s", name, args, err, out))
	}
}

// found makes a network with `dev up`, and starts its nodes again as children of this process.
func found(s *Settings, record *Record) *Cluster {
	if links, _ := net.Interfaces(); len(links) == 0 || links[0].Flags&net.FlagUp != 0 {
		panic("run this in a new network namespace, under `unshare -n`")
	}
	command("", "ip", "link", "set", "lo", "up")
	c := &Cluster{program: s.Program, dir: filepath.Join(s.Dir, "net"), record: record}
	command("", c.program, "dev", "up", "--dir", c.dir, "--desks", fmt.Sprint(s.Desks),
		"--nodes-per-operator", fmt.Sprint(s.Nodes), "--shards", fmt.Sprint(s.Shards))
	command("", c.program, "dev", "down", "--dir", c.dir)
	rules := "add table inet faults\n" +
		"add chain inet faults name {type filter hook output priority 0;}\n" +
		"add chain inet faults cut {type filter hook input priority 0;}\n"
	for operator := range operators {
		for index := range s.Nodes {
			n := &Node{Cluster: c, operator: operator, index: index, home: fmt.Sprintf("%s/operators/%d/node-%d", c.dir, operator, index)}
			n.admin, n.ports = n.setting("admin"), n.port("listen")
			if s.Nodes > 1 {
				n.ports += "," + n.port("gossip")
			}
			n.set("grace_seconds", fmt.Sprint(s.Grace))
			n.forgetCounter()
			rules += fmt.Sprintf("add rule inet faults name meta skgid %d ct state new ct mark set %[1]d\n", n.group())
			c.byOperator[operator] = append(c.byOperator[operator], n)
		}
	}
	command(rules, "nft", "-f", "-")
	each(c.nodes(), (*Node).start)
	if late := c.awaitReady(c.nodes(), time.Minute); late != nil {
		panic(fmt.Sprint("not ready at the start: ", late))
	}
	return c
}

func (c *Cluster) nodes(only ...int) (nodes []*Node) {
	if only == nil {
		only = []int{0, 1, 2, 3, 4}
	}
	for _, operator := range only {
		nodes = append(nodes, c.byOperator[operator]...)
	}
	return nodes
}

func each(nodes []*Node, do func(*Node)) {
	var all sync.WaitGroup
	for _, n := range nodes {
		all.Go(func() { do(n) })
	}
	all.Wait()
}

func (n *Node) String() string { return fmt.Sprintf("%d.%d", n.operator, n.index) }
func (n *Node) group() int     { return firstGroup + 100*n.operator + n.index }
func (n *Node) config() string { return n.home + "/node.toml" }

func (n *Node) setting(name string) string {
	text, err := os.ReadFile(n.config())
	must(err)
	return string(regexp.MustCompile(`(?m)^` + name + ` = '(.*)'$`).FindSubmatch(text)[1])
}

func (n *Node) port(name string) string {
	_, port, _ := net.SplitHostPort(n.setting(name))
	return port
}

func (n *Node) set(name, value string) {
	text, err := os.ReadFile(n.config())
	must(err)
	must(os.WriteFile(n.config(), regexp.MustCompile(`(?m)^`+name+` = .*$`).ReplaceAll(text, []byte(name+" = "+value)), 0o600))
}

// forgetCounter is the runbook's imitation of a reboot.
func (n *Node) forgetCounter() {
	n.boots++
	n.set("runtime", fmt.Sprintf("'boot-%d'", n.boots))
}

func (n *Node) running() bool {
	if n.ended == nil {
		return false
	}
	select {
	case <-n.ended:
		return false
	default:
		return true
	}
}

func (n *Node) start() {
	if n.running() {
		return
	}
	must(os.RemoveAll(n.home + "/data/retired")) // as the manual allows, since no other machine has its index
	log, err := os.OpenFile(n.home+"/node.log", os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	must(err)
	defer log.Close()
	cmd := exec.Command(n.program, "node", "run", "--config", n.config())
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: uint32(n.group())}, Pdeathsig: syscall.SIGKILL}
	must(cmd.Start())
	ended, expected := make(chan struct{}), make(chan struct{})
	n.process, n.ended, n.expected = cmd.Process, ended, expected
	go func() {
		defer close(ended)
		err := cmd.Wait()
		select {
		case <-expected:
		default:
			n.record.add(Entry{Kind: kindStuck, Start: n.record.now(), Text: fmt.Sprintf("node %v ended by itself: %v", n, err)})
		}
	}()
}

func (n *Node) end(signal syscall.Signal) {
	if !n.running() {
		return
	}
	close(n.expected)
	_ = n.process.Signal(signal)
	n.resume()
	select {
	case <-n.ended:
	case <-time.After(20 * time.Second):
		n.record.add(Entry{Kind: kindStuck, Start: n.record.now(), Text: fmt.Sprintf("node %v took over 20 s to stop", n)})
		_ = n.process.Kill()
		<-n.ended
	}
}

func (n *Node) kill()   { n.end(syscall.SIGKILL) }
func (n *Node) stop()   { n.end(syscall.SIGTERM) }
func (n *Node) pause()  { _ = n.process.Signal(syscall.SIGSTOP) }
func (n *Node) resume() { _ = n.process.Signal(syscall.SIGCONT) }

func (n *Node) reboot() {
	n.stop()
	n.forgetCounter()
}

func (n *Node) cutPower() {
	n.kill()
	n.forgetCounter()
}

func (n *Node) wipe() {
	n.kill()
	must(os.RemoveAll(n.home + "/data"))
}

// backUp copies a stopped node's data.
func (n *Node) backUp() {
	must(os.RemoveAll(n.home + "/backup"))
	command("", "cp", "-a", n.home+"/data", n.home+"/backup")
}

// restore puts the backup in place of a stopped node's data. Without one, the disk is lost.
func (n *Node) restore() {
	must(os.RemoveAll(n.home + "/data"))
	if _, err := os.Stat(n.home + "/backup"); err == nil {
		command("", "cp", "-a", n.home+"/backup", n.home+"/data")
	}
}

func (n *Node) ready() bool {
	reply, err := (&http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + n.admin + "/readyz")
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	return reply.StatusCode == http.StatusOK
}

// awaitReady returns the nodes that /readyz has not passed in time.
func (c *Cluster) awaitReady(nodes []*Node, within time.Duration) (late []*Node) {
	deadline := time.Now().Add(within)
	for _, n := range nodes {
		for !n.ready() {
			if time.Now().After(deadline) {
				late = append(late, n)
				break
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return late
}

// cut loses a share of the packets of the connections that some nodes dial to others. A node's messages travel only over those.
func (c *Cluster) cut(from, to []*Node, percent int) {
	rules := ""
	for _, a := range from {
		for _, b := range to {
			if a != b {
				rules += dropRule(a.group(), b, percent)
			}
		}
	}
	command(rules, "nft", "-f", "-")
}

// hide cuts nodes off from the clients.
func (c *Cluster) hide(nodes []*Node) {
	rules := ""
	for _, n := range nodes {
		rules += dropRule(0, n, 100)
	}
	command(rules, "nft", "-f", "-")
}

func dropRule(dialler int, to *Node, percent int) string {
	return fmt.Sprintf("add rule inet faults cut ct mark %d meta l4proto {tcp,udp} ct original proto-dst {%s} numgen random mod 101 <= %d drop\n", dialler, to.ports, percent)
}

func (c *Cluster) mend() { command("", "nft", "flush", "chain", "inet", "faults", "cut") }
