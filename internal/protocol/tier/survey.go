package tier

import (
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/pack"
)

// An archive outlives the store that listed its packs. So a replica that began empty or old, or has missed packs,
// first reads those that its store did not write. Nothing is ever deleted, so no last copy can be.
// A deep survey reads all packs. That is for a shard that has been here before, and for history that can be had nowhere else.

// packBytesPerStray bounds the memory of the strays by a few packs'.
const packBytesPerStray = 64

// strays are the extents that a survey has found in one shard, by chain.
type strays struct {
	chains  map[format.Address][]pack.Extent
	count   int
	deep    bool
	staleAt time.Duration // files may have been restored by then, or an outage have ended
}

// A survey is one reading of those packs.
type survey struct {
	asker   format.Shard
	found   map[format.Shard]*strays
	left    []pack.Pack
	deep    bool
	planned time.Duration
	begun   bool
	room    int // for more extents
}

// reusedKey marks a listed pack that this store did not write, and so may use only a part of.
func reusedKey(id pack.ID) host.Key { return keyIn(2, id) }

// leftKey marks a shard that was erased here, and so may have extents in any pack.
func leftKey(shard format.Shard) host.Key { return host.TablePack.Key(3).Uint(uint64(shard)) }

func (k *Keeper) onErase(s *host.Replica) {
	delete(k.owed, s.ID)
	delete(k.strays, s.ID)
	if k.record.Packs > 0 {
		k.h.Disk.Save(leftKey(s.ID), new(host.Count))
	}
}

// isNewHere reports whether this store knows that it never had a shard. A survey would then read all that
// the node's other loops have archived, most likely in vain, so the sibling that hands the shard over is asked first.
func (k *Keeper) isNewHere(s *host.Replica) bool {
	return !k.Forgetful && k.strays[s.ID] == nil && k.h.Disk.Get(leftKey(s.ID)) == nil
}

// surveyDue puts off at a peak the survey for a shard whose history a sibling keeps meanwhile.
func (k *Keeper) surveyDue() bool {
	if k.survey == nil {
		return false
	}
	_, lent := k.lenders[k.survey.asker]
	return !lent || !k.h.AtPeak() || k.hurried()
}

// lookDeeper plans a deep survey for a debt that cannot be paid otherwise. It goes on between mendings, so nothing waits for it.
func (k *Keeper) lookDeeper(shard format.Shard) {
	if known := k.strays[shard]; known == nil || !known.deep || k.h.Now >= known.staleAt {
		k.surveyFor(shard, true)
	}
}

// surveyFor plans a survey of a shard, and of the others that may come to need one.
func (k *Keeper) surveyFor(asker format.Shard, deep bool) {
	if k.survey != nil {
		return
	}
	deep = deep || k.h.Disk.Get(leftKey(asker)) != nil
	k.survey = &survey{asker: asker, deep: deep, planned: k.h.Now, found: map[format.Shard]*strays{}, room: k.h.Tiers.PackBytes / packBytesPerStray}
	for s := range k.h.Shards {
		if known := k.strays[s.ID]; known != nil && (!deep || k.owed[s.ID] == 0) {
			k.survey.room -= known.count
		} else if (k.owed[s.ID] > 0 || s.Kind() == wire.Bad) && (deep || k.h.Disk.Get(leftKey(s.ID)) == nil) {
			k.survey.found[s.ID] = &strays{deep: deep, chains: map[format.Address][]pack.Extent{}}
		}
	}
}

// goOnSurveying lists the archive, or reads its next pack. It makes way for other work.
func (k *Keeper) goOnSurveying() {
	v, nonce := k.survey, k.h.Session
	step := func(work func(*pack.Reading) error, then func()) {
		k.errand(work, func(_ *pack.Reading, err error) {
			if err != nil {
				k.fail(err)
				return
			}
			then()
			if k.passDue() || k.mendDue() || k.h.Stopping || !k.surveyDue() {
				k.end()
			} else {
				k.goOnSurveying()
			}
		})
	}
	var all []pack.Pack
	var extents map[format.Address]pack.Extent
	switch {
	case !v.begun:
		step(func(r *pack.Reading) (err error) {
			all, err = r.Packs()
			return err
		}, func() {
			v.begun, v.left = true, slices.DeleteFunc(all, func(p pack.Pack) bool { return !v.deep && k.lists(p.ID) && k.h.Disk.Get(reusedKey(p.ID)) == nil })
		})
	case len(v.left) > 0:
		next := v.left[0]
		step(func(r *pack.Reading) error {
			data, _, err := r.Examine(next, nonce) // what a flawed one held is fetched
			extents = r.Extents(next, data)
			return err
		}, func() {
			v.left = v.left[1:]
			v.add(k.h.Net, extents)
		})
	default:
		for shard, found := range v.found {
			found.staleAt, k.strays[shard] = k.h.Now+10*max(k.pause(), k.h.Now-v.planned), found
		}
		k.survey, k.trouble, k.mendAt, k.mendWait = nil, nil, 0, 0
		k.mend()
	}
}

// add keeps the extents of the survey's shards. If those are too many, it leaves some shards to a later survey.
func (v *survey) add(net *format.Network, extents map[format.Address]pack.Extent) {
	for name, e := range extents {
		if in := v.found[net.ShardOf(name)]; in != nil {
			in.chains[name], in.count = append(in.chains[name], e), in.count+1
			v.room--
		}
	}
	for shard := net.Shards - 1; shard >= 0 && v.room < 0; shard-- {
		if id := format.Shard(shard); id != v.asker && v.found[id] != nil {
			v.room += v.found[id].count
			delete(v.found, id)
		}
	}
}

// forgetStrays frees those of the shards that have no more use for them, and ends a survey that nothing needs.
func (k *Keeper) forgetStrays() {
	if len(k.owed) == 0 && k.survey != nil {
		k.survey, k.checked = nil, k.checked && k.trouble == nil
	}
	maps.DeleteFunc(k.strays, func(id format.Shard, _ *strays) bool {
		s := k.h.Shard(id)
		return s == nil || s.Current() && k.owed[id] == 0
	})
}
