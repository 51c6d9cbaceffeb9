//go:build linux

// Hosts plays a long plan of faults, with real power cuts, against five operators on ten
// simulated hosts, while promisecheck loads and judges them. It needs root.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
)

// blkio is where the first version of cgroups throttles disks.
const blkio = "/sys/fs/cgroup/blkio"

// insideSetting marks the copy of this program that runs in the namespaces, and names its cgroup.
const insideSetting = "PROMISECHECK_HOSTS_CGROUP"

type rig struct {
	dir, bin, cgroup string
	rate             int
	durable          bool
	disks            [hosts][]*disk // for the data, and for any durable counters
	nodes            []*node
}

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.LUTC)
	log.SetOutput(os.Stdout)
	var r rig
	flag.StringVar(&r.dir, "dir", "", "a new `folder` for the disks, the logs and the record (required)")
	flag.StringVar(&r.bin, "bin", "bin", "the `folder` that holds noterelay and promisecheck")
	flag.IntVar(&r.rate, "rate", 1000, "notes a second")
	flag.BoolVar(&r.durable, "durable-counters", false, "give the nodes durable counters, and play the short plan for those")
	flag.Parse()
	run := r.outside
	if cgroup, ok := os.LookupEnv(insideSetting); ok && os.Getpid() == 1 {
		r.cgroup, run = cgroup, r.inside
	}
	if err := run(); err != nil {
		log.Fatal("FAILED: ", err)
	}
}

// outside runs this program again as the first process of new namespaces. However that
// one ends, the kernel then ends the others, and frees the links, mounts and loop devices.
func (r *rig) outside() (err error) {
	if r.dir == "" || flag.NArg() > 0 || os.Geteuid() != 0 {
		return errors.New("run it as root, with --dir and no arguments")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := os.Mkdir(r.dir, 0o700); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(filepath.Join(r.dir, "disks"))) }()
	cgroup, err := os.MkdirTemp(blkio, "promisecheck-")
	if err != nil {
		return fmt.Errorf("the plan needs slow disks, which need the blkio controller of cgroups version 1: %w", err)
	}
	defer func() { err = errors.Join(err, os.Remove(cgroup)) }()
	cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	cmd.Env = append(os.Environ(), insideSetting+"="+cgroup, "GOMAXPROCS=2")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL,
	}
	return cmd.Run()
}

func (r *rig) inside() (err error) {
	r.bin, err = filepath.Abs(r.bin)
	if err != nil {
		return err
	}
	if err := os.Chdir(r.dir); err != nil {
		return err
	}
	for _, stage := range []step{r.isolate, r.makeHosts, r.testPowerCut, r.testThrottle, r.found, r.do(all, initialise), r.do(all, start, ready), r.underLoad} {
		if err := stage(); err != nil {
			return err
		}
	}
	log.Print("PASSED: every step and every check")
	return nil
}

// isolate keeps the hosts' names and the write counters apart from the machine's.
func (r *rig) isolate() error {
	if err := os.WriteFile(r.cgroup+"/cgroup.procs", []byte("0"), 0); err != nil {
		return err
	}
	return errors.Join(syscall.Mount("proc", "/proc", "proc", 0, ""),
		syscall.Mount("tmpfs", "/run", "tmpfs", 0, ""), syscall.Mount("tmpfs", "/dev/shm", "tmpfs", 0, ""))
}

func (r *rig) makeHosts() error {
	if err := makeSwitch(); err != nil {
		return err
	}
	for host := range hosts {
		paths := []string{fmt.Sprint("disks/", host)}
		if r.durable {
			paths = append(paths, paths[0]+"-counters")
		}
		for _, path := range paths {
			d, err := newDisk(path)
			if err != nil {
				return err
			}
			r.disks[host] = append(r.disks[host], d)
		}
	}
	return each(everyHost, plug)
}

// underLoad plays the plan once the load has begun, and waits for the verdict.
func (r *rig) underLoad() error {
	load := exec.Command(r.bin+"/promisecheck", "remote", "--dir", "load", "--network", "op0/network.toml", "--token", "token",
		"--noterelay", r.bin+"/noterelay", "--outages", outagesFile, "--rate", fmt.Sprint(r.rate))
	plan, leavers, flags := r.plan(), spares, []string{"--for", length.String()}
	if r.durable {
		plan, leavers, flags = r.countersPlan(), "", []string{"--for", countersLength.String(), "--burst", "0"}
	}
	load.Args = append(load.Args, flags...)
	load.Env, load.Stdout = append(os.Environ(), "GOMAXPROCS=4"), os.Stdout
	pipe, err := load.StderrPipe()
	if err != nil {
		return err
	}
	if err := load.Start(); err != nil {
		return err
	}
	progress := bufio.NewReader(pipe)
	if line, _ := progress.ReadString('\n'); !strings.Contains(line, "has begun") {
		return fmt.Errorf("the load did not begin: %s", line)
	}
	played := make(chan error)
	go func() { played <- play(plan) }()
	_, err = io.Copy(os.Stdout, progress)
	err = errors.Join(err, load.Wait())
	if err != nil {
		log.Print("FAILED: the check: ", err)
	}
	return errors.Join(err, <-played, r.do(all, running)(), r.do(leavers, retired)())
}

// command runs a program to its end, with input.
func command(input string, args ...string) error {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(args, " "), err, output)
	}
	return nil
}

// each does something to all the items at once, and returns every error.
func each[T any](items []T, do func(T) error) (err error) {
	results := make(chan error)
	for _, item := range items {
		go func() { results <- do(item) }()
	}
	for range items {
		err = errors.Join(err, <-results)
	}
	return err
}
