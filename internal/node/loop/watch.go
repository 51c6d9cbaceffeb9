package loop

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/node/disk"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/lane"
)

// WatchDisk tells the protocol how full the disk is, and has the progress of a catch-up logged, until ctx ends.
// A loop that rests should hold no shard.
func (l *Loop) WatchDisk(ctx context.Context, progress *ProgressLog, rests bool) error {
	was, behind, log := lane.Roomy, true, l.Disk.Log
	damaged, err := l.Disk.Damaged()
	if err != nil {
		return err
	}
	for {
		room, err := l.Disk.Room()
		if err != nil {
			return err
		}
		space := room.Space
		var own standing
		var spent bool // the damaged data is not needed, or is in the way of the copy that replaces it
		running := l.Do(ctx, func(core *protocol.Core) {
			tellRoom(core, room)
			own = progress.measure(core)
			spent = len(damaged) > 0 && (!behind && core.Archive().Whole() || space != lane.Roomy) && core.HeldElsewhere()
		})
		if !running {
			return nil
		}
		if (space == lane.Roomy) != (was == lane.Roomy) {
			log.Warn("free space changed", "takes_new_notes", space == lane.Roomy)
		}
		progress.note(l, own)
		if spent {
			damaged, err = nil, l.Disk.RemoveDamaged()
		}
		was, behind = space, !own.voting() && (!rests || !own.planned || own.wanted > 0)
		if err != nil || !l.Disk.AwaitLessRoom(ctx, room, 500*time.Millisecond) {
			return err
		}
	}
}

func tellRoom(core *protocol.Core, room disk.Room) {
	core.SetSpace(room.Space)
	core.SetFree(room.Free)
}
