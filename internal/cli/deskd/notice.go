package deskd

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/pause"
)

const pollEvery = 5 * time.Millisecond

// A Board is the folders where one desk's processes post notices for commands to find.
// A notice counts only while its process holds its lock, so a secret is
// never sent to whatever took over a dead desk's port.
type Board []place

// A place is one folder of a board. A copy of a network has the original's id, so each
// lock file lists the seeds that its desk dials. A handover or an edit changes only some of those.
type place struct {
	dir   string
	seeds []string // nil matches every desk
}

// NewBoard returns the desk's board under these state folders.
func NewBoard(network *client.Network, desk client.Address, states ...string) (board Board) {
	var seeds []string
	for _, operator := range network.Seats() {
		seeds = append(seeds, operator.Seeds...)
	}
	for _, state := range states {
		board = append(board, place{boardFolder(network, desk, state), seeds})
	}
	return board
}

// Runs reports whether a desk runs or starts with this state folder, whichever seeds it dials.
func Runs(network *client.Network, desk client.Address, state string) bool {
	return Board{{dir: boardFolder(network, desk, state)}}.newest() != ""
}

func boardFolder(network *client.Network, desk client.Address, state string) string {
	name := sha256.Sum256(append(network.ID[:], desk[:]...))
	return filepath.Join(state, "running", fmt.Sprintf("%.12x", name[:]))
}

// An Endpoint is where a desk's API is served.
type Endpoint struct {
	URL        string `json:"url"`
	SecretFile string `json:"secret_file"`
	State      string `json:"state"`
	PID        int    `json:"pid"`
}

// A notice is what a desk posts once it serves.
type notice struct {
	Endpoint
	Secret  string        `json:"secret"`
	Timeout time.Duration `json:"timeout"`
	Admin   string        `json:"admin,omitempty"`
}

// A pin holds a place on one folder of a board.
type pin struct{ *flock.Flock }

func noticeFile(lockFile string) string { return strings.TrimSuffix(lockFile, ".lock") + ".json" }

// pinTo tells commands that a desk is starting, and clears away what dead ones left.
func pinTo(ctx context.Context, at place) (pin, error) {
	if err := os.MkdirAll(at.dir, 0o700); err != nil {
		return pin{}, err
	}
	for _, path := range at.lockFiles() {
		if !held(path) {
			pin{flock.New(path)}.remove()
		}
	}
	p := pin{flock.New(filepath.Join(at.dir, strconv.FormatInt(time.Now().UnixNano(), 10)+".lock"))}
	if _, err := p.TryLockContext(ctx, pollEvery); err != nil {
		return p, err
	}
	return p, os.WriteFile(p.Path(), []byte(strings.Join(at.seeds, "\n")), 0o600)
}

func (p pin) post(n notice) error {
	text, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return files.Replace(noticeFile(p.Path()), text, 0o600)
}

// remove may fail unnoticed, since nobody heeds a notice whose lock is free.
func (p pin) remove() {
	_, _, _ = os.Remove(noticeFile(p.Path())), p.Unlock(), os.Remove(p.Path())
}

func held(lockFile string) bool {
	lock := flock.New(lockFile, flock.SetFlag(os.O_RDONLY))
	defer func() { _ = lock.Close() }()
	free, err := lock.TryRLock()
	return err == nil && !free
}

func (p place) lockFiles() (paths []string) {
	entries, _ := os.ReadDir(p.dir) // no desk has run where there is no folder
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".lock" {
			paths = append(paths, filepath.Join(p.dir, entry.Name()))
		}
	}
	return paths
}

// sharesSeed reports whether the desk of a lock file is on this copy of the network.
func (p place) sharesSeed(lockFile string) bool {
	text, _ := os.ReadFile(lockFile) // its desk has just stopped
	theirs := strings.Split(string(text), "\n")
	return p.seeds == nil || slices.ContainsFunc(p.seeds, func(seed string) bool { return slices.Contains(theirs, seed) })
}

// newest returns the lock file of the live desk that started last, or "".
func (b Board) newest() (newest string) {
	for _, p := range b {
		for _, path := range p.lockFiles() {
			if filepath.Base(path) > filepath.Base(newest) && held(path) && p.sharesSeed(path) {
				newest = path
			}
		}
	}
	return newest
}

// Find returns the running desk, or nil if there is none. It waits, until ctx ends, for one that is starting.
func (b Board) Find(ctx context.Context) (*Remote, error) {
	for {
		lockFile := b.newest()
		if lockFile == "" {
			return nil, nil
		}
		text, err := os.ReadFile(noticeFile(lockFile))
		if err == nil {
			remote := &Remote{lockFile: lockFile}
			return remote, json.Unmarshal(text, &remote.notice)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if !pause.For(ctx, pollEvery) {
			return nil, errors.New("the desk is still starting: watch its log, or wait longer with --timeout")
		}
	}
}

// Await is Find that also waits for a desk to start.
func (b Board) Await(ctx context.Context) (*Remote, error) {
	for {
		if remote, err := b.Find(ctx); remote != nil || err != nil || !pause.For(ctx, pollEvery) {
			return remote, err
		}
	}
}
