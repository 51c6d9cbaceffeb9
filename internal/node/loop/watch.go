package loop

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/node/disk"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/lane"
)

// WatchDisk tells the protocol how full the disk is, and logs the progress of a catch-up, until ctx ends.
func (l *Loop) WatchDisk(ctx context.Context, progress func(*protocol.Core) (current, wanted int)) error {
	was, behind, log := lane.Roomy, true, l.Disk.Log
	damaged, err := l.Disk.Damaged()
	if err != nil {
		return err
	}
	for tick := 0; ; tick++ {
		room, err := l.Disk.Room()
		if err != nil {
			return err
		}
		space := room.Space
		var current, wanted int
		var lag uint64
		var spent bool // the damaged data is not needed, or is in the way of the copy that replaces it
		running := l.Do(ctx, func(core *protocol.Core) {
			tellRoom(core, room)
			current, wanted = progress(core)
			if current < wanted {
				lag = core.Health().Lag
			}
			spent = len(damaged) > 0 && (!behind && core.Archive().Whole() || space != lane.Roomy) && core.HeldElsewhere()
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
		}
		if spent {
			damaged, err = nil, l.Disk.RemoveDamaged()
		}
		was, behind = space, current < wanted || wanted == 0
		if err != nil || !l.Disk.AwaitLessRoom(ctx, room, 500*time.Millisecond) {
			return err
		}
	}
}

func tellRoom(core *protocol.Core, room disk.Room) {
	core.SetSpace(room.Space)
	core.SetFree(room.Free)
}
