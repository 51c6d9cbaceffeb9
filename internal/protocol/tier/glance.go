package tier

import (
	"time"

	"noterelay.example/noterelay/internal/protocol/pack"
)

// A check lists the whole archive, and so is rare. A glance lists one folder. That is enough to see that the archive is down,
// or has been emptied, and it waits for none of the keeper's other work.

type glance struct {
	open   bool
	began  time.Duration
	alarms bool // it or the inventory has seen something amiss, and no check has begun since
}

// glanceAfter begins one if the last began so long ago.
func (k *Keeper) glanceAfter(wait time.Duration) {
	g := &k.glance
	if g.open || k.h.Now-g.began < wait {
		return
	}
	g.open, g.began = true, k.h.Now
	packs := k.folderFrom(k.h.Rand.IntN(folders))
	if len(packs) == 0 {
		packs = k.folderFrom(0)
	}
	k.lookAt(packs, true, func() { g.open = false })
}

// lookAt alarms unless the archive has some packs of one folder, and, if asked, this seat's mark.
func (k *Keeper) lookAt(packs []pack.Pack, mark bool, then func()) {
	var missing []pack.ID
	k.h.Errand(func(r *pack.Reading) (err error) {
		if mark {
			err = r.Claim()
		}
		if err == nil && len(packs) > 0 {
			missing, err = r.Missing(packs)
		}
		return err
	}, func(_ *pack.Reading, err error) {
		k.glance.alarms = k.glance.alarms || err != nil || len(missing) > 0
		then()
	})
}
