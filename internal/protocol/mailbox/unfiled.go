package mailbox

import "noterelay.example/noterelay/internal/protocol/host"

// Formats 1 and 2 had no blocks. The runs that they filed stay under their keys until they are consumed.

// fileEarlier gives keys to the runs that an earlier format had not filed yet. It is all in one
// round, so a crash leaves it to the next start. It may bring back consumed runs, to be swept again.
func (b *Boxes) fileEarlier() {
	var firsts []uint64
	b.h.Disk.ScanAll(host.TableUnfiled.Key(0), func(key, _ []byte) { firsts = append(firsts, host.LastUint(key)) })
	for _, first := range firsts {
		var runs arrivals
		key := host.TableUnfiled.Key(0).Uint(first)
		b.h.Disk.Load(key, &runs)
		b.h.Disk.Delete(key)
		for i := range runs {
			// A run that was set aside is still in its round's record, and must not be stored twice.
			r := Stored{runs[i], first + uint64(i)}
			if len(r.Notes) > 0 && b.h.Disk.Get(entryKey(b.h.Net.ShardOf(r.Mailbox()), r.Position)) == nil {
				b.giveKeys(r.Mailbox(), r.Ref(), &r.Run)
				b.OnFiled(&r.Run)
			}
		}
	}
}
