package tier

import (
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// A damaged pack keeps its name and size, and other loops and nodes of the operator may list it too. So whoever finds
// one leaves a note beside it, which every listing sees. That waits for none of the keeper's other work, since a full
// archive takes no note, and must not stop the work that makes room.

// condemnedKey has the size of a damaged pack, until the archive has that note.
func condemnedKey(id pack.ID) host.Key { return keyIn(4, id) }

func (k *Keeper) loadCondemned() {
	k.h.Disk.ScanAll(host.TablePack.Key(4), func(key, value []byte) {
		var size host.Count
		host.MustDecode(value, &size)
		k.condemned = append(k.condemned, pack.Pack{ID: pack.ID(key[host.KeyPrefix:]), Size: uint64(size)})
	})
}

func (k *Keeper) condemn(p pack.Pack) {
	k.h.Disk.Save(condemnedKey(p.ID), new(host.Count(p.Size)))
	k.condemned = append(k.condemned, p)
}

func (k *Keeper) goOnCondemning() {
	if len(k.condemned) == 0 || k.condemning || k.h.Now < k.condemnAt {
		return
	}
	p := k.condemned[0]
	k.condemning = true
	k.h.Errand(func(r *pack.Reading) error { return r.Condemn(p) }, func(_ *pack.Reading, err error) {
		k.condemning = false
		if err != nil {
			k.condemnAt = k.h.Now + k.pause()
			return
		}
		k.h.Disk.Delete(condemnedKey(p.ID))
		k.condemned = k.condemned[1:]
		k.goOnCondemning()
	})
}
