package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// hotWindow is so short that every fault meets history in the archives.
const hotWindow = "2"

func (n node) archive() string { return filepath.Join(n.Data, "archive") }

// loseArchives deletes every operator's archive, two at a time, and waits each time until they owe nothing.
// What the run reads of its past afterwards can only have been mended.
func (s *saboteur) loseArchives(ctx context.Context, operators []int) {
	for some := range slices.Chunk(operators, (len(operators)-1)/2) {
		s.crash(ctx, some, func(n node) error { return os.RemoveAll(n.archive()) })
		for _, operator := range some {
			nodes := s.nodesOf([]int{operator})
			if s.err == nil {
				s.err = until(ctx, func() error { return s.mended(nodes) })
			}
		}
		s.recover(ctx)
	}
}

// mended fails until an operator's nodes owe nothing, and have all the files that they count on.
func (s *saboteur) mended(nodes []node) error {
	text, err := s.command("node", "status", "--config", nodes[0].config(), "--json")
	if err != nil {
		return err
	}
	var status struct {
		Operators []struct {
			Bytes int64 `json:"archive_bytes"`
			Owed  int   `json:"owed_chains"`
		} `json:"operators"`
	}
	if err := json.Unmarshal([]byte(text), &status); err != nil {
		return err
	}
	own, held := status.Operators[nodes[0].Operator], int64(0)
	for _, n := range nodes {
		held += sizeOf(n.archive())
	}
	if own.Owed > 0 || own.Bytes == 0 || held < own.Bytes {
		return fmt.Errorf("operator %d owes %d chains, and has %d of its archive's %d bytes", nodes[0].Operator, own.Owed, held, own.Bytes)
	}
	return nil
}

// sizeOf leaves out the files that it cannot see.
func sizeOf(folder string) (bytes int64) {
	_ = filepath.Walk(folder, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
