package tier

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

const (
	// verifiedInPass is how many packs a pass reads whole, in turn. Of the others it sees only the sizes.
	verifiedInPass = 16
	markedAtOnce   = 64 // chains

	// To read large packs one after another would take a core, and fill the heap with them. So past the first
	// bytes the keeper reads at this pace, and for only a part of each window.
	unpacedBytes   = 16 << 20
	bytesPerSecond = 16 << 20
	windowParts    = 16
)

// listed returns the packs from a key on, while they are wanted.
func (k *Keeper) listed(from host.Key, wanted func(before []pack.Pack, id pack.ID) bool) (packs []pack.Pack) {
	k.h.Disk.Scan(from, host.TablePack.Key(0).End(), func(key, value []byte) bool {
		id := pack.ID(key[host.KeyPrefix:])
		if !wanted(packs, id) {
			return false
		}
		var size host.Count
		host.MustDecode(value, &size)
		packs = append(packs, pack.Pack{ID: id, Size: uint64(size)})
		return true
	})
	return packs
}

// check makes sure that the archive is this seat's, and compares it with the list of packs. It reads some of them whole, and all suspects.
func (k *Keeper) check(verified int, then func()) {
	enough := func(packs []pack.Pack) bool {
		return len(packs) == verified || timeToRead(packs) > k.h.Tiers.Window/windowParts
	}
	sample := k.listed(k.verifyFrom, func(before []pack.Pack, _ pack.ID) bool { return !enough(before) })
	if !enough(sample) {
		k.verifyFrom = host.TablePack.Key(0)
	} else if verified > 0 {
		k.verifyFrom = packKey(sample[len(sample)-1].ID).End()
	}
	for _, id := range sorted(k.suspects) {
		var size host.Count
		if !k.h.Disk.Load(packKey(id), &size) {
			delete(k.suspects, id)
		} else if p := (pack.Pack{ID: id, Size: uint64(size)}); !slices.Contains(sample, p) {
			sample = append(sample, p)
		}
	}
	k.findGone(func(r *pack.Reading) ([]pack.ID, error) { return nil, r.Claim() }, func() {
		k.examine(sample, 0, func() { k.checkFolders(0, then) })
	})
}

// timeToRead is how long packs take at the keeper's pace.
func timeToRead(packs []pack.Pack) time.Duration {
	var bytes uint64
	for _, p := range packs {
		bytes += p.Size
	}
	return time.Duration(max(bytes, unpacedBytes)-unpacedBytes) * (time.Second / bytesPerSecond)
}

func byID(a, b pack.ID) int { return bytes.Compare(a[:], b[:]) }

func sorted[T any](packs map[pack.ID]T) []pack.ID { return slices.SortedFunc(maps.Keys(packs), byID) }

// A suspect is a listed pack of which a read has failed. Each check reads it, until it is cleared or gone.
type suspect struct {
	flaw  error         // at the last check, or nil before the first
	since time.Duration // the first
}

// examine reads packs whole, one at a time, from an index on.
func (k *Keeper) examine(packs []pack.Pack, i int, then func()) {
	if i == len(packs) {
		then()
		return
	}
	var flaw error
	p, nonce := packs[i], k.h.Session
	k.errand(func(r *pack.Reading) (err error) {
		_, flaw, err = r.Examine(p, nonce)
		return err
	}, func(_ *pack.Reading, err error) {
		if err != nil {
			k.suspects[p.ID] = suspect{} // or the next sample would pass it by
			k.fail(err)
			return
		}
		known := k.gone[p.ID]
		k.judge(p.ID, flaw)
		if !known && k.gone[p.ID] {
			k.condemn(p)
		}
		next := func() { k.examine(packs, i+1, then) }
		if rest := timeToRead(packs[:i+1]) - timeToRead(packs[:i]); rest > 0 && !k.pressed() {
			k.h.After(rest, next)
		} else {
			next()
		}
	})
}

// judge takes wrong bytes for damage at once, and any other flaw once it has lasted.
func (k *Keeper) judge(id pack.ID, flaw error) {
	_, fault := errors.AsType[*pack.Fault](flaw)
	switch was := k.suspects[id]; {
	case flaw == nil:
		delete(k.suspects, id)
	case fault || was.flaw != nil && k.h.Now-was.since >= 2*k.pause():
		delete(k.suspects, id)
		k.gone[id] = true
		k.proofs.void()
	case was.flaw == nil:
		k.suspects[id] = suspect{flaw, k.h.Now}
	}
	if flaw != nil {
		k.examineAt = k.h.Now + k.pause()
	}
}

// folderFrom returns the listed packs of the first folder, from one on, that has any.
func (k *Keeper) folderFrom(first int) []pack.Pack {
	if first > 0xff {
		return nil
	}
	return k.listed(packKey(pack.ID{byte(first)}), func(before []pack.Pack, id pack.ID) bool { return len(before) == 0 || id[0] == before[0].ID[0] })
}

// checkFolders looks for the packs whose ids begin with a byte, or a later one.
func (k *Keeper) checkFolders(first int, then func()) {
	packs := k.folderFrom(first)
	if len(packs) == 0 {
		then()
		return
	}
	k.findGone(func(r *pack.Reading) ([]pack.ID, error) { return r.Missing(packs) }, func() { k.checkFolders(int(packs[0].ID[0])+1, then) })
}

func (k *Keeper) findGone(find func(*pack.Reading) ([]pack.ID, error), then func()) {
	var gone []pack.ID
	k.errand(func(r *pack.Reading) (err error) {
		gone, err = find(r)
		return err
	}, func(_ *pack.Reading, err error) {
		if err != nil {
			k.fail(err)
			return
		}
		k.missing = k.missing || len(gone) > 0
		for _, id := range gone {
			k.judge(id, &pack.Fault{Pack: id})
		}
		then()
	})
}

// markOwed walks all the forests, and marks what depends on the packs that are gone. Only then do those
// leave the list, so a restart finds them again. The store does not know which chains a pack holds, since that would grow without end.
func (k *Keeper) markOwed() { k.markFrom(host.TableForest.Key(0), maps.Clone(k.gone)) }

func (k *Keeper) markFrom(from host.Key, gone map[pack.ID]bool) {
	var b batch
	var next *host.Key
	k.h.Disk.Scan(from, host.TableForest.Key(format.Shard(k.h.Net.Shards)), func(key, value []byte) bool {
		name := format.Address(host.FirstName(key))
		if len(b.parts) == markedAtOnce {
			next = new(host.TableForest.Key(host.ShardOfKey(key)).Name(name))
			return false
		}
		if s := k.h.ShardOf(name); s != nil {
			var f pack.Forest
			host.MustDecode(value, &f)
			b.open(s, name, f)
		}
		return true
	})
	k.errand(func(r *pack.Reading) (err error) {
		for i := 0; i < len(b.parts) && err == nil; i++ {
			b.parts[i].Forest, err = r.Without(b.parts[i].Forest, gone)
		}
		return err
	}, func(_ *pack.Reading, err error) {
		if err != nil {
			k.fail(err)
			return
		}
		for i, part := range b.parts {
			if part.Forest != nil {
				k.setForest(b.shards[i], part.Chain, part.Forest)
				if k.missing {
					k.setCause(b.shards[i], part.Chain, strayed)
				}
			}
		}
		if next != nil {
			k.markFrom(*next, gone)
		} else {
			k.unlist(sorted(gone))
		}
	})
}

func (k *Keeper) unlist(gone []pack.ID) {
	k.missing, k.survey = false, nil
	clear(k.strays) // which may point into those
	k.each(len(gone), func(i int, next func()) {
		var size host.Count
		k.h.Disk.Load(packKey(gone[i]), &size)
		k.h.Disk.Delete(packKey(gone[i]))
		k.h.Disk.Delete(reusedKey(gone[i]))
		k.record.Packs, k.record.Bytes = k.record.Packs-1, k.record.Bytes-uint64(size)
		k.h.Disk.Save(recordKey(), &k.record)
		delete(k.gone, gone[i])
		k.relisted++
		next()
	}, k.end)
}
