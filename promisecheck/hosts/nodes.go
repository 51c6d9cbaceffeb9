//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

type node struct {
	operator, index, host int
	name, home, program   string
	counters              string // the folder of its durable counter, or empty

	process    *os.Process
	ended      chan struct{}
	wanted     atomic.Bool // it was started, and not ended on purpose
	retirement chan error
}

// A node's ports.
const (
	listen = iota
	gossip
	admin
)

func (n *node) at(index, port int) string {
	ip := address(2*n.operator + index/2)
	if port == admin {
		ip = "127.0.0.1"
	}
	return fmt.Sprintf("%s:%d", ip, 8400+10*index+port)
}

func (n *node) operatorFile(name string) string { return fmt.Sprintf("op%d/%s", n.operator, name) }
func (n *node) runtime() string                 { return "/dev/shm/runtime/" + n.name }

// found makes the operators, their network and a token.
func (r *rig) found() error {
	program := r.bin + "/noterelay"
	var cards []string
	for operator := range operators {
		name := fmt.Sprint("op", operator)
		args := []string{program, "operator", "new", "--dir", name, "--name", name}
		for index := range 4 {
			n := &node{operator: operator, index: index, host: 2*operator + index/2, name: fmt.Sprint(operator, ".", index), program: program}
			n.home = r.disks[n.host][0].path + "/" + n.name
			if r.durable {
				n.counters = r.disks[n.host][1].path
			}
			r.nodes = append(r.nodes, n)
			if index < 3 {
				args = append(args, "--seed", n.at(index, listen))
			}
		}
		if err := command("", args...); err != nil {
			return err
		}
		cards = append(cards, name+"/card.toml")
	}
	err := r.do("..0", func(n *node) error {
		return command("", append([]string{program, "network", "found", "--name", "coop", "--out", n.operatorFile("network.toml")}, cards...)...)
	})()
	return errors.Join(err, os.Mkdir("logs", 0o700), command("", program, "keygen", "--out", probeKey),
		command("", program, "token", "issue", "--config", "op0/node.toml", "--out", "token", "--rate", "1000000"))
}

// do takes the nodes that match a pattern through some actions, all at once.
func (r *rig) do(pattern string, actions ...func(*node) error) step {
	names := regexp.MustCompile("^(" + pattern + ")$")
	return func() error {
		nodes := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !names.MatchString(n.name) })
		return each(nodes, func(n *node) error {
			for _, act := range actions {
				if err := act(n); err != nil {
					return fmt.Errorf("node %s: %w", n.name, err)
				}
			}
			return nil
		})
	}
}

func (n *node) commandLine(verb string, args ...string) []string {
	return on(n.host, append([]string{n.program, "node", verb, "--config", n.home + "/node.toml"}, args...)...)
}

// initialise syncs the settings, and leaves the syncing of the first disk to the node.
func initialise(n *node) error {
	settings := fmt.Appendf(nil, "network = 'network.toml'\nkey = 'operator.key'\ndata = 'data'\nindex = %d\n"+
		"listen = %q\ngossip = %q\nadmin = %q\njoin = [%q, %q]\nruntime = %q\n", n.index,
		n.at(n.index, listen), n.at(n.index, gossip), n.at(n.index, admin), n.at((n.index+1)%3, gossip), n.at((n.index+2)%3, gossip), n.runtime())
	flags := []string{"--nodes", "3"}
	if n.counters != "" {
		flags = append(flags, "--durable-counter", n.counters, "--never-restored")
	} else {
		flags = append(flags, "--no-durable-counter")
	}
	return errors.Join(os.Mkdir(n.home, 0o700), os.WriteFile(n.home+"/node.toml", settings, 0o600),
		command("", "cp", n.operatorFile("operator.key"), n.operatorFile("network.toml"), n.home), n.sync(),
		command("", n.commandLine("init", flags...)...))
}

func (n *node) launch(args []string) error {
	return withFile("logs/"+n.name+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, func(logFile *os.File) error {
		cmd, ended := exec.Command(args[0], args[1:]...), make(chan struct{})
		cmd.Stdout, cmd.Stderr = logFile, logFile
		if err := cmd.Start(); err != nil {
			return err
		}
		n.process, n.ended = cmd.Process, ended
		n.wanted.Store(true)
		go func() {
			_ = cmd.Wait() // an end that nobody asked for fails the next step that needs the node
			close(ended)
		}()
		return nil
	})
}

func start(n *node) error { return n.launch(n.commandLine("run")) }

func add(n *node) error {
	return n.launch(on(n.host, n.program, "node", "add", "--dir", n.home, "--key", n.operatorFile("operator.key"),
		"--network", n.operatorFile("network.toml"), "--join", n.at(0, gossip),
		"--listen", n.at(n.index, listen), "--gossip", n.at(n.index, gossip), "--admin", n.at(n.index, admin)))
}

func ready(n *node) error { return command("", n.commandLine("ready", "--timeout", "15s")...) }

var shardsLogged = regexp.MustCompile(`"shards":(\d+)`)

// shards returns how many shards the node has last logged that it holds or is taking.
func (n *node) shards() (count int, err error) {
	text, err := os.ReadFile("logs/" + n.name + ".log")
	if found := shardsLogged.FindAllSubmatch(text, -1); len(found) > 0 {
		return strconv.Atoi(string(found[len(found)-1][1]))
	}
	return 0, err
}

// receiving waits until shards move to a node that has been added.
func receiving(n *node) error {
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if count, err := n.shards(); err != nil || count > 0 {
			return err
		}
	}
	return errors.New("no shard has moved to it")
}

// stillReceiving fails if the node had come near its share, a quarter of 1,024 shards. The fault would then have missed the moves.
func stillReceiving(n *node) error {
	count, err := n.shards()
	if count > 200 {
		return fmt.Errorf("it had taken %d shards already", count)
	}
	return err
}

// useOwnRuntime is reboot for a node that was added, whose write counter is in the machine's folder.
func useOwnRuntime(n *node) error {
	return errors.Join(command("", "sed", "-i", fmt.Sprintf("s|^runtime = .*|runtime = %q|", n.runtime()), n.home+"/node.toml"),
		command("", "grep", "-q", n.runtime(), n.home+"/node.toml"), n.sync())
}

// retire returns at once. The node is stopped when it has handed its shards back.
func retire(n *node) error {
	n.retirement = make(chan error, 1)
	go func() { n.retirement <- errors.Join(command("", n.commandLine("retire")...), n.end(syscall.SIGTERM)) }()
	return nil
}

func retired(n *node) error {
	select {
	case err := <-n.retirement:
		return err
	default:
		return errors.New("it has not retired")
	}
}

func running(n *node) error {
	select {
	case <-n.ended:
		return fmt.Errorf("%s is not running", n.name)
	default:
		return nil
	}
}

func (n *node) end(signal syscall.Signal) error {
	n.wanted.Store(false)
	if err := n.process.Signal(signal); err != nil {
		return fmt.Errorf("%s had stopped by itself: %w", n.name, err)
	}
	<-n.ended
	return nil
}

func stop(n *node) error   { return n.end(syscall.SIGTERM) }
func kill(n *node) error   { return n.end(syscall.SIGKILL) }
func resume(n *node) error { return n.process.Signal(syscall.SIGCONT) }

// pause signals each thread. A signal to the process may go to one that is waiting for the disk, while the rest run on.
func pause(n *node) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", n.process.Pid))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.Tgkill(n.process.Pid, id, unix.SIGSTOP) // it fails only for a thread that has ended
	}
	return err
}

// reboot deletes the write counter, which must exist.
func reboot(n *node) error { return command("", "rm", "-r", n.runtime()) }

func wipe(n *node) error { return os.RemoveAll(n.home + "/data") }

func backUp(n *node) error {
	return errors.Join(command("", "cp", "-a", n.home+"/data", n.home+"/old"), n.sync())
}

func restore(n *node) error {
	return errors.Join(os.Rename(n.home+"/old", n.home+"/data"), n.sync())
}

func (n *node) sync() error { return command("", "sync", "-f", n.home) }
