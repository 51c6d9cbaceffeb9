package cluster

import (
	"sync/atomic"
	"time"
)

const gaugeEvery = 125 * time.Millisecond

// A cpuGauge measures the cores that the process uses.
type cpuGauge struct {
	millicores atomic.Uint32
	used       time.Duration
	read       time.Time
}

func (g *cpuGauge) update(now time.Time, cpuTime func() time.Duration) {
	if since := now.Sub(g.read); since >= gaugeEvery {
		used := cpuTime()
		g.millicores.Store((g.millicores.Load() + uint32(1000*(used-g.used)/since)) / 2)
		g.used, g.read = used, now
	}
}

// Millicores returns the thousandths of a core that this process has lately used.
func (c *Cluster) Millicores() uint32 { return c.cpu.millicores.Load() }
