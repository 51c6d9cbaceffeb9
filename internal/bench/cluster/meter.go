package cluster

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/store"
)

// Usage is what the nodes used.
type Usage struct {
	CPU         time.Duration // of all nodes, while the clock ran
	BusiestCPU  time.Duration // of one node
	PeakRSS     uint64        // of any one node, in bytes
	PeakDisk    uint64
	LargestDisk uint64         // at the last look
	Archive     uint64         // the largest, at the last look; the disks above leave it out
	Declined    map[string]int // replies, by reason
}

// A meter adds up the usage of all the processes that have been nodes.
type meter struct {
	mu       sync.Mutex
	usage    Usage
	seen     map[process]time.Duration // CPU time at the last look
	declined map[declineKey]int        // at the last look
	running  bool
}

type process struct {
	pid   int
	began uint64
}

func (m *meter) sample(members []*member) {
	for _, node := range members {
		pid, _ := node.PID()
		proc, err := procfs.NewProc(pid)
		if err != nil {
			continue // it is down
		}
		m.mu.Lock()
		m.add(node, proc)
		m.mu.Unlock()
	}
}

func (m *meter) add(node *member, proc procfs.Proc) {
	if status, err := proc.NewStatus(); err == nil {
		m.usage.PeakRSS = max(m.usage.PeakRSS, status.VmHWM)
	}
	stat, err := proc.Stat()
	if err != nil {
		return
	}
	id, cpu := process{proc.PID, stat.Starttime}, time.Duration(stat.CPUTime()*1e9)
	if m.running {
		m.usage.CPU += cpu - m.seen[id]
		node.cpu += cpu - m.seen[id]
		m.usage.BusiestCPU = max(m.usage.BusiestCPU, node.cpu)
	}
	m.seen[id] = cpu
}

// setRunning starts or stops the counting of CPU time.
func (m *meter) setRunning(running bool, members []*member) {
	m.sample(members)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.running = running
}

func (m *meter) sampleDisks(members []*member) {
	var largest, largestArchive uint64
	for _, member := range members {
		archive := filepath.Join(member.DataDir(), node.ArchiveFolder)
		largest, largestArchive = max(largest, allocated(member.DataDir(), archive)), max(largestArchive, allocated(archive, ""))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.usage.PeakDisk, m.usage.LargestDisk = max(m.usage.PeakDisk, largest), largest
	m.usage.Archive = largestArchive
}

// allocated adds up the blocks of a folder's files, which come and go meanwhile. The ballast holds no data.
func allocated(dir, except string) (size uint64) {
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if path == except {
			return filepath.SkipDir
		}
		if err == nil && info.Name() != store.BallastFile {
			size += 512 * uint64(info.Sys().(*syscall.Stat_t).Blocks)
		}
		return nil
	})
	return size
}

// Watch measures the nodes, and reports any that stops by itself, until ctx ends.
func (c *Cluster) Watch(ctx context.Context) {
	every := time.Second + time.Duration(len(c.members))*5*time.Millisecond
	for running := true; running; {
		running = workload.Seconds(every.Seconds()).Reach(ctx, time.Now())
		c.meter.sample(c.members)
		c.meter.sampleDisks(c.members)
		c.meter.sampleDeclines(c.members)
		for _, m := range c.members {
			c.checkAlive(m)
		}
	}
}

func (c *Cluster) checkAlive(m *member) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if pid, err := m.PID(); pid != 0 || err != nil || m.under(killing...) || m.under(workload.Pause) {
		m.crashed = false
		return
	}
	if !m.crashed {
		m.crashed = true
		c.record.Faults.Add(history.Fault{Operator: uint8(m.Operator), Impaired: history.Span{From: history.Now(), To: history.Never}})
		c.report(fmt.Errorf("%v stopped by itself; its log ends with:\n%s", m.Node, lastWords(m.LogFile())))
	}
}

// lastWords returns the start of a log's last panic, or else its end.
func lastWords(path string) []byte {
	const length = 2000
	log, _ := os.ReadFile(path)
	from := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: ")))
	if from < 0 {
		from = max(0, len(log)-length)
	}
	return bytes.TrimSpace(log[from:min(len(log), from+length)])
}

// Usage returns what was measured. Call it after Watch has returned.
func (c *Cluster) Usage() Usage { return c.meter.usage }
