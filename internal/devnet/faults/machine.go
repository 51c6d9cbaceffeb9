// Package faults is a faulty machine to run a node on: a network that can be
// cut, slow or lossy, and a disk that is slow or loses unsynced writes. Only the
// benchmark's own node entry point uses it.
package faults

import (
	"errors"
	"math"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollEvery is how soon a blocked connection notices that it may go on.
const pollEvery = 5 * time.Millisecond

// Conditions are what is wrong with one machine at the moment.
type Conditions struct {
	Isolated    bool
	LossPercent float64
	DiskMiBPerS float64 // 0 is unlimited
}

// switches are Conditions in memory that two processes share. So a change holds
// from the moment that Set returns, even for a node that is paused or starved.
type switches struct {
	isolated   atomic.Bool
	loss, disk atomic.Uint64
}

// A Machine is seen from both sides: the benchmark sets its conditions, and the node runs on it.
type Machine struct {
	// RoundTripMS is the distance to each operator. Set it before the first Dial.
	RoundTripMS []float64

	mapped []byte
	shared *switches
}

// Open returns the machine whose conditions are kept at path. A new one is healthy.
func Open(path string) (m *Machine, err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	const size = unsafe.Sizeof(switches{})
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &Machine{mapped: mapped, shared: (*switches)(unsafe.Pointer(&mapped[0]))}, nil
}

// Close releases a machine that nothing uses any more.
func (m *Machine) Close() error { return unix.Munmap(m.mapped) }

// Set changes the conditions, for every process that has the machine open.
func (m *Machine) Set(c Conditions) {
	m.shared.isolated.Store(c.Isolated)
	m.shared.loss.Store(math.Float64bits(c.LossPercent))
	m.shared.disk.Store(math.Float64bits(c.DiskMiBPerS))
}

func (m *Machine) now() Conditions {
	s := m.shared
	return Conditions{s.isolated.Load(), math.Float64frombits(s.loss.Load()), math.Float64frombits(s.disk.Load())}
}
