package greedy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

const (
	diskSize    = "1G"
	memoryLimit = 512 << 20
)

func run(t *testing.T, args ...string) {
	t.Helper()
	if output, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", args, err, output)
	}
}

// smallDisk moves a node's data folder to a file system of its own.
func smallDisk(t *testing.T, node devnet.Node) {
	data := node.DataDir()
	run(t, "mkfs.ext4", "-q", "-m", "0", "-d", data, data+".img", diskSize)
	run(t, "mount", "-o", "loop", data+".img", data)
	t.Cleanup(func() { run(t, "umount", data) })
}

// smallMemory returns a new control group, inside this process's own.
func smallMemory(t *testing.T) string {
	own := regexp.MustCompile(`:memory:(.*)`).FindSubmatch(try.Value(os.ReadFile("/proc/self/cgroup")))
	if own == nil {
		t.Fatal("this machine has no memory controller of cgroups version 1")
	}
	group := try.Value(os.MkdirTemp(filepath.Join("/sys/fs/cgroup/memory", string(own[1])), "greedy-"))
	t.Cleanup(func() { try.OK(t, os.Remove(group)) })
	try.OK(t, os.WriteFile(filepath.Join(group, "memory.limit_in_bytes"), fmt.Append(nil, memoryLimit), 0))
	return group
}

// smallNetwork starts five operators, each on a small disk and in little memory.
func smallNetwork(t *testing.T) *devnet.Net {
	program := filepath.Join(t.TempDir(), "noterelay")
	run(t, "go", "build", "-o", program, "../../cmd/noterelay")
	groups := map[devnet.Node]string{}
	options := devnet.Options{Program: program, Command: func(node devnet.Node) *exec.Cmd {
		const enter = `echo $$ > "$1/cgroup.procs" && exec "$2" node run --config "$3"`
		return exec.Command("sh", "-c", enter, "sh", groups[node], program, node.ConfigFile())
	}}
	shape := devnet.DefaultShape()
	shape.Desks = 1
	net := try.Value(devnet.Create(t.Context(), filepath.Join(t.TempDir(), "net"), shape, options))
	for _, node := range net.Nodes() {
		smallDisk(t, node)
		groups[node] = smallMemory(t)
	}
	t.Cleanup(func() {
		for _, node := range net.Nodes() {
			describe(t, node)
		}
		try.OK(t, net.Close())
	})
	try.OK(t, net.Up(t.Context()))
	return net
}

func describe(t *testing.T, node devnet.Node) {
	pid, _ := node.PID()
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	space, _ := exec.Command("df", "-h", "--output=avail", node.DataDir()).Output()
	t.Logf("%v: %s; %s", node, regexp.MustCompile(`VmHWM.*`).Find(status), strings.Fields(string(space)))
	if t.Failed() {
		log := try.Value(os.ReadFile(node.LogFile()))
		t.Logf("its log ends with:\n%s", log[max(0, len(log)-1500):])
	}
}
