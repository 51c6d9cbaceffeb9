package loop

import (
	"log/slog"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/protocol"
)

const remindEvery = 2 * time.Second // of a catch-up

// A Placement knows which shards each loop should hold.
type Placement interface {
	// Planned reports whether every loop has been given its orders. Until then one may seem to want nothing.
	Planned() bool
	Progress(*protocol.Core) (current, wanted int)
}

// A ProgressLog logs how a node catches up. People wait for its word "voting", so that covers all the loops.
type ProgressLog struct {
	Loops     House
	Placement Placement
	Log       *slog.Logger

	mu       sync.Mutex
	latest   map[*Loop]standing
	voted    bool // at the last look
	reminded time.Time
}

// A standing is how far some loops have caught up.
type standing struct {
	planned         bool
	current, wanted int
	lag             uint64
}

func (s standing) voting() bool { return s.planned && s.wanted > 0 && s.current >= s.wanted }

func (p *ProgressLog) measure(core *protocol.Core) standing {
	own := standing{planned: p.Placement.Planned()}
	own.current, own.wanted = p.Placement.Progress(core)
	if own.current < own.wanted {
		own.lag = core.Health().Lag
	}
	return own
}

func (p *ProgressLog) note(l *Loop, own standing) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest == nil {
		p.latest = map[*Loop]standing{}
	}
	p.latest[l] = own
	all := standing{planned: true}
	for _, l := range p.Loops {
		s := p.latest[l]
		all = standing{all.planned && s.planned, all.current + s.current, all.wanted + s.wanted, all.lag + s.lag}
	}
	if all.current < all.wanted && time.Since(p.reminded) >= remindEvery {
		p.reminded = time.Now()
		p.Log.Info("catching up", "shards_current", all.current, "shards", all.wanted, "runs_to_fetch", all.lag)
	} else if all.voting() && !p.voted {
		p.Log.Info("voting", "shards", all.wanted)
	}
	p.voted = all.voting()
}
