//go:build linux

package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"time"
)

// Operator O has nodes O.0 and O.1 on host 2×O, and O.2 and the spare O.3 on the next.
const (
	operators   = 5
	hosts       = 2 * operators
	all         = "..[012]" // nodes are chosen by a pattern over their names
	spares      = "[123].3"
	length      = 720 * time.Second
	probeKey    = "probe.key"
	outagesFile = "outages.txt"
)

var (
	two       = []int{0, 1, 2, 3} // the hosts of two operators
	three     = []int{4, 5, 6, 7, 8, 9}
	everyHost = slices.Concat(two, three)
)

type step func() error

type event struct {
	second int
	what   string
	steps  []step
}

func at(second int, what string, steps ...step) event { return event{second, what, steps} }

func (r *rig) plan() []event {
	settled := r.do(all, ready) // so that two faults do not add up
	heal := cut()
	return []event{
		at(2, "two operators lose power", r.power(two...)),
		at(7, "they boot", r.do("[01].[012]", reboot, start)),
		at(18, "one host each of two others loses power", settled, r.power(4, 7)),
		at(25, "they boot", r.do("2.[01]|3.2", reboot, start)),

		at(36, "two are cut from three", settled, cut(two, three)),
		at(44, "only three cannot hear two", mute(two, three)),
		at(51, "only two cannot hear three", mute(three, two)),
		at(58, "two are cut inside", cut([]int{0, 2}, []int{1, 3})),
		at(66, "the links heal", heal),
		at(69, "two pause", r.do("[01].[012]", pause)),
		at(77, "they resume", r.do("[01].[012]", resume)),

		at(82, "all lose power, and keep their write counters", r.power(everyHost...), markOutage),
		at(96, "they start", markOutage, r.do(all, start)),
		at(106, "operator 4 is backed up", settled, r.do("4.[012]", kill, backUp, start)),
		at(116, "a cut into 2, 2 and 1", cut(two, []int{4, 5, 6, 7}, []int{8, 9}), markOutage),
		at(128, "the links heal", markOutage, heal),
		at(136, "all disks are slow", r.slow(everyHost, 400)),
		at(148, "all lose power", r.power(everyHost...), markOutage),
		at(163, "they boot", markOutage, r.do(all, reboot, start)),

		at(190, "two have very slow disks, and three lose packets", settled, r.slow(two, 30), lose(three, 3)),
		at(205, "two lose many packets", r.slow(two, 0), lose(two, 25)),
		at(218, "the links heal", lose(two, 0)),

		at(228, "two lose power, and boot on an old disk and a wiped one", settled, r.power(8, 9, 0, 1),
			r.do("4.[012]", wipe, restore, reboot, start), r.do("0.[012]", wipe, reboot, start)),

		at(265, "three operators add a node", settled, r.do(spares, add)),
		at(269, "a source and a newcomer die during the moves", r.do("1.0|2.3", kill, start)),
		at(290, "the newcomers retire", settled, r.do(spares, ready, retire)),

		at(315, "operator 4 is split and a host loses power, until their shards are taken", settled, cut([]int{8}, []int{9}), r.power(1)),
		at(392, "both come back", heal, r.do("0.2", reboot, start)),
		at(425, "two operators lose power", settled, r.power(2, 3, 4, 5)),
		at(434, "they boot", r.do("[12].[012]", reboot, start)),

		at(450, "operator 4 stops for an image, and boots once 3 is dead", settled,
			r.do("4.[012]", stop, backUp, reboot), r.do("3.[012]", kill), r.do("4.[012]", start, ready)),
		at(460, "operator 2 dies", r.do("2.[012]", kill)),
		at(464, "operator 0 stops, loses power and boots, with two down", r.do("0.[012]", stop), r.power(0, 1), r.do("0.[012]", reboot, start, ready)),
		at(478, "the last three die, and 4's image boots beside 2 and 3", r.do("[014].[012]", kill), markOutage,
			r.do("4.[012]", wipe, restore, reboot), r.do("[234].[012]", start)),
		at(492, "operators 0 and 1 start", markOutage, r.do("[01].[012]", start)),

		at(520, "operators 3 and 4 die", settled, r.do("[34].[012]", kill)),
		at(524, "operator 0 adds a node, and stops, loses power and boots during the moves", r.do("0.3", add, receiving),
			r.do("0.[0123]", stop), r.do("0.3", stillReceiving, useOwnRuntime), r.power(0, 1),
			r.do("0.[012]", reboot), r.do("0.[0123]", start, ready)),
		at(560, "operators 3 and 4 start", r.do("[34].[012]", start)),

		at(575, "every host is cut off, for longer than the grace", settled, cut(slices.Collect(slices.Chunk(everyHost, 1))...), markOutage),
		at(665, "the links heal", markOutage, heal),
		at(700, "all must vote, unaided", settled),
	}
}

// play goes on after a step fails, so that the faults end and the record can be judged.
func play(plan []event) (failures error) {
	begun := time.Now()
	for _, e := range plan {
		wait := func() error { return waitUntil(begun.Add(time.Duration(e.second) * time.Second)) }
		for _, do := range append([]step{wait}, e.steps...) {
			if err := do(); err != nil {
				log.Print("FAILED: ", err)
				failures = errors.Join(failures, fmt.Errorf("at %d s: %w", e.second, err))
			}
		}
		log.Printf("%3d s, done at %5.1f: %s", e.second, time.Since(begun).Seconds(), e.what)
	}
	return failures
}

// waitUntil fails if the time has passed, since the last fault then had no time to act.
func waitUntil(due time.Time) error {
	left := time.Until(due)
	if left < 0 {
		return fmt.Errorf("the plan is %v behind", -left)
	}
	time.Sleep(left)
	return nil
}

// markOutage tells the check that the majority has just gone, or is about to come back.
func markOutage() error {
	return withFile(outagesFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, func(f *os.File) error {
		_, err := fmt.Fprintf(f, "%.6f\n", float64(time.Now().UnixMicro())/1e6)
		return err
	})
}

// power cuts the hosts' power. They are back at once, at full speed and with nothing running.
// Nodes are frozen first, so none sees its disk fail, and killed only once unplugged, so none closes a connection.
func (r *rig) power(victims ...int) step {
	return func() error {
		nodes := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !slices.Contains(victims, n.host) || !n.wanted.Load() })
		begun := time.Now()
		err := errors.Join(each(nodes, pause), each(victims, func(host int) error { return each(r.disks[host], (*disk).shutDown) }))
		log.Printf("       hosts %v lost power within %v", victims, time.Since(begun).Round(time.Millisecond))
		return errors.Join(err, r.slow(victims, 0)(), // replaying a journal on a slow disk would outlast the outage
			each(victims, unplug), each(victims, plug), each(nodes, kill),
			each(victims, func(host int) error { return each(r.disks[host], (*disk).remount) }))
	}
}
