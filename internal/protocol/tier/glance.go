package tier

import (
	"time"

	"noterelay.example/noterelay/internal/protocol/pack"
)

// A check lists the whole archive, and so is rare. A glance lists one folder. That is enough to see that the archive is down,
// or has been emptied, and it waits for none of the keeper's other work.

const glanceLasts = 5 * time.Second

type glance struct {
	open         bool
	began, ended time.Duration
	alarms       bool // it has seen something amiss, and no check has begun since
}

// Glance begins one, and reports whether one has just ended.
func (k *Keeper) Glance() bool {
	k.glanceAfter(min(glanceLasts/5, k.glance.ended))
	return k.glance.ended != 0 && k.h.Now-k.glance.ended < glanceLasts
}

// glanceAfter begins one if the last began so long ago.
func (k *Keeper) glanceAfter(wait time.Duration) {
	g := &k.glance
	if g.open || k.h.Now-g.began < wait {
		return
	}
	g.open, g.began = true, k.h.Now
	packs := k.folderFrom(k.h.Rand.IntN(1 << 8))
	if len(packs) == 0 {
		packs = k.folderFrom(0)
	}
	var missing []pack.ID
	k.h.Errand(func(r *pack.Reading) error {
		err := r.Claim()
		if err == nil && len(packs) > 0 {
			missing, err = r.Missing(packs)
		}
		return err
	}, func(_ *pack.Reading, err error) {
		g.open, g.ended, g.alarms = false, max(k.h.Now, 1), g.alarms || err != nil || len(missing) > 0
	})
}
