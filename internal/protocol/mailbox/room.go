package mailbox

// A run that is not filed yet is still to be written up to three times: to the log, to a table and to a segment.
// The free space shows none of that, so such runs may come to only a small part of it.
const unfiledShare = 8

// SetFree says how many bytes the disk has free. Until then it has plenty.
func (b *Boxes) SetFree(bytes uint64) { b.diskFree = bytes }

func (b *Boxes) mostUnfiled() uint64 { return b.diskFree / unfiledShare }

// Crowded reports whether more runs must wait until those that are here are filed.
func (b *Boxes) Crowded() bool { return b.unfiledBytes > b.mostUnfiled() }

// pressed reports whether the fresh blocks must be filed now, for lack of memory or of room.
func (b *Boxes) pressed() bool { return b.freshBytes > min(b.limits.FreshBytes, b.mostUnfiled()/2) }
