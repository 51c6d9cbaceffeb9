package node

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/memory"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/store"
	"noterelay.example/noterelay/internal/transport"
)

const (
	leastMemory = 128 << 20
	leastFiles  = 256

	mostPeerSockets = 4096     // that peers have dialled
	strangersShare  = 4        // at most one in so many of those is for a key that holds no seat
	connectionBytes = 24 << 10 // of memory, for one that is idle
)

const raiseFiles = "raise ulimit -n, or LimitNOFILE"

// Limits are what the machine lets a node use. 0 means no limit.
type Limits struct {
	Memory int64 // bytes
	Files  int   // open at once
}

// ProcessLimits returns this process's limits on open files and on memory. Call it before TakeMemory.
func ProcessLimits() (Limits, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return Limits{}, err
	}
	l := Limits{Memory: memory.Limit(), Files: int(min(files.Cur, math.MaxInt32))}
	switch {
	case l.Memory < leastMemory:
		return l, fmt.Errorf("a node needs %d MiB of memory, and GOMEMLIMIT or its container allows %d MiB", leastMemory>>20, l.Memory>>20)
	case l.Files < leastFiles:
		return l, fmt.Errorf("a node needs %d open files, and may have %d: %s", leastFiles, l.Files, raiseFiles)
	}
	return l, nil
}

// otherFiles is how many of a process's files are for its logs, listeners and polls, and for the admin port's connections.
func otherFiles(files int) int { return 48 + admin.MostStrangers(files) }

// room shares out the files that the store leaves, so that no number of sockets can keep it from opening one.
//
// A sixth is for the sockets that peers dial, and as many for those that this node does. The rest is
// split between the main port and the browsers', if there is one. On each, a fifth is for handshakes.
func (cfg Config) room() transport.Room {
	files := cmp.Or(cfg.Files, math.MaxInt32)
	sockets := files - store.OpenFiles(files) - otherFiles(files)
	peers := min(sockets/6, mostPeerSockets)
	return portRoom(sockets-2*peers, cfg.Web != "", cfg.MaxConnections, peers, cmp.Or(cfg.Memory, math.MaxInt64)/6)
}

// CheckLimits fails if the node's loops or its network do not fit the process's limits.
func (cfg Config) CheckLimits() error { return cmp.Or(cfg.checkLoops(), cfg.checkPeerRoom()) }

// checkPeerRoom fails unless a node of every other operator can connect, whatever strangers do.
func (cfg Config) checkPeerRoom() error {
	others, enough := len(cfg.Network.Operators)-1, cfg
	for peers := cfg.room().Peers; peers-peers/strangersShare < others; peers = enough.room().Peers {
		enough.Files += leastFiles
	}
	if enough.Files > cfg.Files {
		return fmt.Errorf("a node with %d other operators needs %d open files, and may have %d: %s",
			others, enough.Files, cfg.Files, raiseFiles)
	}
	return nil
}

// warnOfShutOutPeers returns what names the limit that turns nodes away. No start knows how many nodes will dial.
func (cfg Config) warnOfShutOutPeers() func(ed25519.PublicKey) {
	seldom := &rate.Sometimes{Interval: time.Minute}
	return func(key ed25519.PublicKey) {
		if cfg.Network.InOffice(format.Address(key)) {
			seldom.Do(func() {
				cfg.Log.Warn("too few open files for the nodes and gateways that dial this one; "+raiseFiles,
					"places", cfg.room().Peers, "open_files_limit", cfg.Files)
			})
		}
	}
}

// portRoom returns each port's part of the sockets and the memory that clients may have.
func portRoom(sockets int, web bool, mostClients, peers int, bytes int64) transport.Room {
	if web {
		sockets /= 2
	}
	affordable := int(bytes / connectionBytes)
	clients := min(mostClients, sockets*4/5, affordable)
	return transport.Room{Clients: clients, Peers: peers, Handshakes: min(sockets/5, clients+peers, affordable/2)}
}
