package mailbox

// WaitingBytes returns about how many bytes of notes wait in each shard. It reads nothing, so
// it may count some that were consumed before the last start, until their sheet is written again.
func (b *Boxes) WaitingBytes() []uint64 {
	waiting := make([]uint64, len(b.shards))
	for i := range b.shards {
		waiting[i] = b.shards[i].bytes + b.shards[i].keyedBytes
	}
	for _, sh := range b.catalog.sheets {
		for id, bytes := range sh.untallied {
			waiting[id] += bytes
		}
		for i := range sh.tallies {
			waiting[sh.tallies[i].shard()] += sh.tallies[i].Bytes
		}
	}
	return waiting
}

// lessen is for a count that may have missed some of what is now taken from it.
func lessen(count *uint64, by uint64) { *count -= min(*count, by) }
