//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"time"
)

const (
	countersLength = 90 * time.Second
	resumeWithin   = 5 * time.Second
)

// countersPlan is for nodes with durable counters, which lie on a second disk of each host.
func (r *rig) countersPlan() []event {
	settled, blackout := r.do(all, ready), r.power(everyHost...)
	return []event{
		at(3, "operator 4 is backed up", r.do("4.[012]", kill, backUp, start)),
		at(10, "all lose power", settled, blackout, markOutage),
		at(16, "three operators boot", markOutage, r.resumeWith("[024].[012]")),
		at(24, "the others boot", r.do("[13].[012]", reboot, start)),

		at(36, "all lose power", settled, blackout, markOutage),
		at(42, "four operators boot, but for one node", markOutage, r.resumeWith("0.[02]|[123].[012]")),
		at(50, "the others boot", r.do("0.1|4.[012]", reboot, start)),

		at(60, "all lose power", settled, blackout, markOutage),
		at(65, "three boot, one of them on restored data folders", r.do("4.[012]", wipe, restore), r.do("[234].[012]", reboot, start)),
		at(74, "that one has not voted, and a fourth boots", r.do("4.[012]", waitsOnOldDisk), markOutage, r.resumeWith("1.[012]")),
		at(81, "the fifth boots", r.do("0.[012]", reboot, start)),
		at(88, "all must vote, unaided", settled),
	}
}

// resumeWith boots some nodes after a power cut of all. Every shard must soon have a majority, and a note be saved.
func (r *rig) resumeWith(pattern string) step {
	program := r.bin + "/noterelay"
	ask := func(args ...string) error {
		return command("", append(append([]string{program}, args...), "--network", "op0/network.toml", "--token", "token")...)
	}
	return func() error {
		to, err := exec.Command(program, "address", "--key", probeKey).Output()
		begun := time.Now()
		if err := errors.Join(err, r.do(pattern, reboot, start)()); err != nil {
			return err
		}
		for ask("status", "--timeout", "1s") != nil && time.Since(begun) < resumeWithin {
			time.Sleep(100 * time.Millisecond)
		}
		err = ask("send", "--key", probeKey, "--state", "probe", "--to", string(bytes.TrimSpace(to)), "--amount", "1", "--asset", "USD")
		took := time.Since(begun).Round(time.Millisecond)
		if err != nil || took > resumeWithin {
			return errors.Join(fmt.Errorf("writes did not resume within %v: it took %v", resumeWithin, took), err)
		}
		log.Printf("       writes resumed %v after the boot", took)
		return nil
	}
}

// waitsOnOldDisk fails unless a node has found its disk old, and has not voted since.
func waitsOnOldDisk(n *node) error {
	text, err := os.ReadFile("logs/" + n.name + ".log")
	if _, since, found := bytes.Cut(text, []byte("older than what this machine saved")); !found || bytes.Contains(since, []byte(`"msg":"voting"`)) {
		return errors.Join(errors.New("it has voted on a restored data folder, or has yet to judge that"), err)
	}
	return nil
}
