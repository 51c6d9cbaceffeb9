package main

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

var faultSignals = map[string]syscall.Signal{"kill": syscall.SIGKILL, "stop": syscall.SIGSTOP}

// A cluster is the server processes that this run started.
type cluster struct {
	procs []*exec.Cmd
	logs  []string
}

func startCluster(c config, p peer, dir string) (*cluster, error) {
	var lo, hi int
	if _, err := fmt.Sscanf(c.Cores, "%d-%d", &lo, &hi); err != nil || hi < lo {
		return nil, fmt.Errorf("-cores %q is not a range such as 0-9", c.Cores)
	}
	// Refuse taken ports, so that load never reaches somebody else's server.
	for i := range servers {
		for _, addr := range []string{c.clientAddr(i), c.clusterAddr(i)} {
			ln, err := net.Listen("tcp", addr)
			if err != nil {
				return nil, err
			}
			_ = ln.Close()
		}
	}
	cl := &cluster{}
	total := hi - lo + 1
	each := max(1, total/servers) // with under five cores, servers share them
	for i := range servers {
		first := lo + i*each%total
		cores := fmt.Sprintf("%d-%d", first, first+each-1)
		if err := cl.start(c, p, i, cores, filepath.Join(dir, strconv.Itoa(i))); err != nil {
			cl.stop()
			return nil, err
		}
	}
	return cl, nil
}

func (cl *cluster) start(c config, p peer, i int, cores, dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	argv, err := p.Command(i, dir)
	if err != nil {
		return err
	}
	if c.bin != "" {
		argv[0] = c.bin
	}
	argv[0], err = exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()
	// taskset execs the server, so the pid is the server's own.
	cmd := exec.Command("taskset", append([]string{"-c", cores}, argv...)...)
	cmd.Env = []string{"GOGC=" + strconv.Itoa(c.GOGC)}
	cmd.Stdout, cmd.Stderr = logFile, logFile
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	cl.procs = append(cl.procs, cmd)
	cl.logs = append(cl.logs, logFile.Name())
	return nil
}

func (cl *cluster) stop() {
	for _, p := range cl.procs {
		_ = p.Process.Kill() // it may be dead already
	}
	for _, p := range cl.procs {
		_ = p.Wait() // reports the kill
	}
}

// cpu returns each server's CPU time so far. A killed server stays readable
// because it is not reaped until stop.
func (cl *cluster) cpu() (t [servers]time.Duration) {
	for i, p := range cl.procs {
		t[i] = processCPU(p.Process.Pid)
	}
	return t
}

func (cl *cluster) logTail() []byte {
	b, _ := os.ReadFile(cl.logs[0])
	return b[max(0, len(b)-2000):]
}

// processCPU returns user plus system time from /proc.
func processCPU(pid int) time.Duration {
	const tick = 10 * time.Millisecond // USER_HZ is 100
	b, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0
	}
	f := bytes.Fields(b[bytes.LastIndexByte(b, ')')+1:])
	user, _ := strconv.Atoi(string(f[11]))
	system, _ := strconv.Atoi(string(f[12]))
	return time.Duration(user+system) * tick
}
