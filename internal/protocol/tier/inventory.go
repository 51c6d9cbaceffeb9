package tier

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/protocol/pack"
)

// Before anyone gives up a disk on an archive's word, every folder of it is listed again. The folders take turns in a ring,
// so each asker waits for one lap however many ask, and a lap may outlast any one request. It waits for none of the keeper's other work.

const (
	folders      = 1 << 8
	listedAtOnce = 4 // folders
)

// An inventory is how far that listing has come. A time of 0 means never.
type inventory struct {
	begun  [folders]time.Duration // each folder's latest listing
	listed [folders]time.Duration // when its last finished one began
	wanted time.Duration          // when the latest question was asked
	ended  time.Duration          // the last listing of any folder
	next   byte
	open   int
}

// Unlisted reports whether an archive that seems whole has yet to be listed or read for a question, which was
// asked so long ago, and whether that is getting on. It has both done.
func (k *Keeper) Unlisted(ago time.Duration) (unlisted, advancing bool) {
	if !k.Figures().Whole() {
		return false, false
	}
	v, asked := &k.inventory, max(k.h.Now-ago, 1)
	v.wanted = max(v.wanted, asked)
	k.goOnListing()
	k.goOnProving()
	if slices.Min(v.listed[:]) < asked {
		return true, v.ended >= asked && k.h.Now-v.ended < leastPatience
	}
	unread := k.proofs.passed < asked
	return unread, unread && k.h.Now-k.proofs.reading < k.patience()
}

// PacksIn returns the listed packs whose ids begin with a byte.
func (k *Keeper) PacksIn(folder byte) []pack.Pack {
	return k.listed(packKey(pack.ID{folder}), func(_ []pack.Pack, id pack.ID) bool { return id[0] == folder })
}

func (k *Keeper) goOnListing() {
	for v := &k.inventory; v.open < listedAtOnce && v.begun[v.next] < v.wanted && !k.glance.alarms; v.next++ {
		folder, now := v.next, max(k.h.Now, 1)
		v.begun[folder] = now
		packs := k.PacksIn(folder)
		if len(packs) == 0 && folder > 0 { // the first is always read, for the archive's mark
			v.listed[folder] = now
			continue
		}
		v.open++
		k.lookAt(packs, folder == 0, func() {
			v.listed[folder], v.ended, v.open = max(v.listed[folder], now), k.h.Now, v.open-1
			k.goOnListing()
		})
	}
}
