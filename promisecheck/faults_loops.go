package main

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strconv"
)

// The faults in this file need nodes with several loops. Each hits a minority.

// loopFaults are those faults.
func (s *saboteur) loopFaults(ctx context.Context, minority int) []sabotage {
	return []sabotage{
		{"lose one loop's folder", minority, func(o []int) { s.crash(ctx, o, s.onOneStore(os.RemoveAll)) }},
		{"one old loop", minority, func(o []int) {
			s.crash(ctx, o, backUp)
			s.recover(ctx)
			s.crash(ctx, o, s.restoreOneStore)
		}},
		{"other counts of loops", minority, func(o []int) { // the second change comes while shards still move
			s.crash(ctx, o, s.drawLoops)
			s.crash(ctx, o, s.drawLoops)
		}},
	}
}

// onOneStore acts on the folder of one of a node's loops.
func (s *saboteur) onOneStore(act func(folder string) error) action {
	return func(n node) error {
		further, err := filepath.Glob(filepath.Join(n.Data, "loop-*"))
		folders := append(further, filepath.Join(n.Data, "store"))
		return cmp.Or(err, act(folders[s.random.IntN(len(folders))]))
	}
}

// restoreOneStore takes one loop's folder from the backup, and deletes the rest of that.
func (s *saboteur) restoreOneStore(n node) error {
	backup := node{Data: n.Data + ".old"}
	err := s.onOneStore(func(old string) error {
		present := filepath.Join(n.Data, filepath.Base(old))
		return cmp.Or(os.RemoveAll(present), os.Rename(old, present))
	})(backup)
	return cmp.Or(err, wipe(backup))
}

func (s *saboteur) drawLoops(n node) error {
	const most = 4
	return n.setTo("loops", strconv.Itoa(1+s.random.IntN(most)))
}
