package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"noterelay.example/noterelay/client"
)

// The faults in this file take several steps. Each gets all five operators, in a random order.

func (s *saboteur) kill(operators ...int) { s.do(s.nodesOf(operators), send(syscall.SIGKILL), gone) }
func (s *saboteur) stop(operators ...int) { s.do(s.nodesOf(operators), send(syscall.SIGTERM), gone) }

// awaitVotes waits until these operators vote. If they never do, the judge finds that no note was saved.
func (s *saboteur) awaitVotes(ctx context.Context, operators []int) {
	_ = until(ctx, func() error {
		status := s.run.parties[0].client.Status(ctx)
		if slices.ContainsFunc(status.Operators, func(o client.OperatorStatus) bool { return !o.Voting && slices.Contains(operators, o.Operator) }) {
			return errors.New("not all of them vote")
		}
		return nil
	})
}

// relyOn lets only some operators serve for a while, and records that they had to.
func (s *saboteur) relyOn(ctx context.Context, operators []int, what string) {
	start := now()
	s.awaitVotes(ctx, operators)
	time.Sleep(s.hold + 2*time.Second)
	s.awaitWrites(ctx)
	s.run.Bare = append(s.run.Bare, fault{span{start, now()}, what})
}

// rebootCleanly reboots an operator, and then two more together, while the other two are down.
func (s *saboteur) rebootCleanly(ctx context.Context, operators []int) {
	up, down := operators[:3], operators[3:]
	s.kill(down...)
	time.Sleep(s.hold + time.Second)
	for _, some := range [][]int{up[:1], up[1:]} {
		s.stop(some...)
		s.do(s.nodesOf(some), reboot, s.start)
		s.relyOn(ctx, up, fmt.Sprint("after a clean reboot of ", some))
	}
	s.do(s.nodesOf(down), s.start)
}

// replayImage boots a clean stop's image again, beside the two operators that missed the latest notes.
// One of those also missed the first boot. The three must not make a majority.
func (s *saboteur) replayImage(ctx context.Context, operators []int) {
	imaged, sleeper, witness := operators[0], operators[3], operators[4]
	s.stop(imaged)
	s.do(s.nodesOf([]int{imaged}), backUp, reboot)
	s.kill(sleeper)
	s.do(s.nodesOf([]int{imaged}), s.start)
	s.awaitVotes(ctx, []int{imaged})
	s.kill(witness)
	s.relyOn(ctx, operators[:3], "before an image is replayed")

	s.kill(operators[:3]...)
	start := now()
	s.do(s.nodesOf([]int{imaged}), wipe, restore, reboot)
	s.do(s.nodesOf([]int{imaged, sleeper, witness}), s.start)
	time.Sleep(s.outage)
	s.run.Outages = append(s.run.Outages, span{start, now()})
	s.do(s.nodesOf(operators[1:3]), s.start)
}

// replace gives a dead operator's seat to a new key with empty disks, and then makes the network rely on it.
func (s *saboteur) replace(ctx context.Context, operators []int) {
	s.changeKey(ctx, operators, s.kill, wipe, reboot)
}

// rotate gives an operator a new key on the disks that it has, and then makes the network rely on it.
func (s *saboteur) rotate(ctx context.Context, operators []int) {
	s.changeKey(ctx, operators, s.stop)
}

func (s *saboteur) changeKey(ctx context.Context, operators []int, end func(...int), meanwhile ...action) {
	if operators[0] == 0 { // the load's token would lapse with its issuer
		operators[0], operators[1] = operators[1], operators[0]
	}
	seat := operators[0]
	s.do(s.nodesOf(operators[1:]), s.readyWithin(patience)) // nobody signs while the last fault's history is owed
	end(seat)
	if s.err == nil {
		s.err = s.handOver(seat, s.run.network.Seat(seat).Seeds, operators[1:4])
	}
	s.do(s.nodesOf([]int{seat}), append(meanwhile, s.start)...)
	s.recover(ctx)
	s.kill(operators[3:]...)
	s.relyOn(ctx, operators[:3], fmt.Sprint("with a new holder of seat ", seat))
	s.do(s.nodesOf(operators[3:]), s.start)
}

var handoverID = regexp.MustCompile(`Its id is (\S+)`)

// handOver follows docs/operators.md. The new holder takes over the old one's folder and addresses.
func (d devnet) handOver(seat int, seeds []string, signers []int) error {
	name := fmt.Sprint("successor-", int64(now()))
	home := filepath.Join(d.dir, name)
	network, handover := filepath.Join(d.dir, "network.toml"), filepath.Join(home, "handover")
	args := []string{"operator", "new", "--dir", home, "--name", name}
	for _, seed := range seeds {
		args = append(args, "--seed", seed)
	}
	if _, err := d.command(args...); err != nil {
		return err
	}
	proposed, err := d.command("seat", "propose", "--network", network, "--replace", strconv.Itoa(seat), "--card", filepath.Join(home, "card.toml"), "--out", handover)
	if err != nil {
		return err
	}
	id := handoverID.FindStringSubmatch(proposed)
	if id == nil {
		return fmt.Errorf("seat propose printed no id: %q", proposed)
	}
	for _, signer := range signers {
		config := filepath.Join(d.dir, "operators", strconv.Itoa(signer), "node-0", "node.toml")
		if _, err := d.command("seat", "sign", "--config", config, "--handover", handover, "--expect", id[1]); err != nil {
			return err
		}
	}
	if _, err := d.command("seat", "take", "--network", network, "--handover", handover); err != nil {
		return err
	}
	return os.Rename(filepath.Join(home, "operator.key"), filepath.Join(d.dir, "operators", strconv.Itoa(seat), "operator.key"))
}
