package loop

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/lane"
)

// WatchDisk tells the protocol how full the disk is, and logs the progress of a catch-up, until ctx ends.
func (l *Loop) WatchDisk(ctx context.Context) error {
	was, behind, log := lane.Roomy, true, l.disk.Log
	for tick := 0; ; tick++ {
		space, err := l.disk.Space()
		if err != nil {
			return err
		}
		var current, wanted int
		var lag uint64
		running := l.Do(ctx, func(core *protocol.Core) {
			core.SetSpace(space)
			current, wanted = core.Progress()
			if current < wanted {
				lag = core.Health().Lag
			}
		})
		if !running {
			return nil
		}
		if (space == lane.Roomy) != (was == lane.Roomy) {
			log.Warn("free space changed", "takes_new_notes", space == lane.Roomy)
		}
		if current < wanted && tick%4 == 0 {
			log.Info("catching up", "shards_current", current, "shards", wanted, "runs_to_fetch", lag)
		} else if current == wanted && wanted > 0 && behind {
			log.Info("voting", "shards", wanted)
			err = l.disk.RemoveDamaged()
		}
		was, behind = space, current < wanted || wanted == 0
		if err != nil || !pause.For(ctx, 500*time.Millisecond) {
			return err
		}
	}
}
