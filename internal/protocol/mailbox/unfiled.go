package mailbox

import "noterelay.example/noterelay/internal/protocol/host"

// Formats 1 and 2 had no blocks. The runs that they filed stay under their keys until they are consumed.

// dropContents deletes the lists from which format 3 rebuilt its index.
func (b *Boxes) dropContents() {
	for _, block := range b.numbersIn(host.TableContents) {
		b.h.Disk.Delete(host.TableContents.Key(0).Uint(block))
	}
}

func (b *Boxes) numbersIn(table host.Table) (numbers []uint64) {
	b.h.Disk.ScanAll(table.Key(0), func(key, _ []byte) { numbers = append(numbers, host.LastUint(key)) })
	return numbers
}

// fileEarlier gives keys to the runs that an earlier format had not filed yet. It is all in one
// round, so a crash leaves it to the next start. It may bring back consumed runs, to be swept again.
func (b *Boxes) fileEarlier() {
	for _, first := range b.numbersIn(host.TableUnfiled) {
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
