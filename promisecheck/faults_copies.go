package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// giveUpDisks has each operator in turn replace the disks of all but its first node, for longer than their grace, and go on as soon as `node ready` passes there.
// Those nodes' archives are out of reach until a wait fails, in place of the days that real history takes to copy.
func (s *saboteur) giveUpDisks(ctx context.Context, operators []int) {
	s.reconfigure(ctx, operators, func(n node) error {
		if n.Node == 0 {
			return setGrace(shortGrace)(n)
		}
		return linkArchive(n)
	})
	s.recover(ctx)
	start := now()
	for i, operator := range operators {
		_, old := splitFirst(s.nodesOf(operators[i+1:]))
		_, lost := splitFirst(s.nodesOf([]int{operator}))
		s.do(old, hideArchive)
		s.do(lost, send(syscall.SIGKILL), gone, wipe)
		time.Sleep(time.Second) // or it would still seem to vote
		s.awaitVotes(ctx, []int{operator})
		s.do(lost, s.start)
		if slices.ContainsFunc(lost, func(n node) bool { return s.readyWithin(4*time.Second)(n) != nil }) {
			s.do(old, showArchive)
			s.do(lost, s.readyWithin(5*patience))
		}
	}
	s.run.Partial = append(s.run.Partial, span{start, now()})
	for _, operator := range operators {
		log.Print("reading all history through operator ", operator)
		if s.err == nil {
			s.err = until(ctx, func() error { return s.run.readAllHistory(ctx, operator) })
		}
	}
	s.reconfigure(ctx, operators, setGrace(0))
}

func (s *saboteur) readyWithin(wait time.Duration) action {
	return func(n node) error {
		_, err := s.command("node", "ready", "--config", n.config(), "--timeout", wait.String())
		return err
	}
}

// linkArchive puts a stopped node's archive behind a link, which can then be turned in one step.
func linkArchive(n node) error {
	return cmp.Or(os.MkdirAll(n.archive(), 0o700), os.Rename(n.archive(), n.archive()+".real"), showArchive(n))
}

// hideArchive turns the link to a file, so that every use of it fails.
func hideArchive(n node) error { return turnArchive(n, "../node.toml") }

func showArchive(n node) error { return turnArchive(n, "archive.real") }

func turnArchive(n node, to string) error {
	return cmp.Or(os.Symlink(to, n.archive()+".next"), os.Rename(n.archive()+".next", n.archive()))
}

// readAllHistory reads every desk's chain from its start, through one operator. It reads all at once, since they grow meanwhile.
func (r *run) readAllHistory(ctx context.Context, operator int) error {
	var group errgroup.Group
	for _, key := range r.keys {
		group.Go(func() error {
			for _, err := range r.via[operator].Headers(ctx, key, key.Address(), 1) {
				if err != nil {
					return fmt.Errorf("operator %d cannot give all history: %w", operator, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}
