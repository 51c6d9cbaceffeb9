package disk

import (
	"errors"
	"sync/atomic"
)

// A Neighbour is a folder that may be on the data's volume. It may also hang, so nothing waits for it.
type Neighbour struct {
	Config
	Folder string

	apart, looking atomic.Bool
}

// Shares reports whether writing there took the data's room, at the last look. It begins another.
func (n *Neighbour) Shares() bool {
	if !n.looking.Swap(true) {
		go func() {
			n.apart.Store(n.hasOwnRoom())
			n.looking.Store(false)
		}()
	}
	return !n.apart.Load()
}

// hasOwnRoom goes by the free bytes, since the file systems of one pool share those, though each is a device.
func (n *Neighbour) hasOwnRoom() bool {
	const slack = 64 << 10
	before, err1 := n.FS.GetDiskUsage(n.Data)
	there, err2 := n.FS.GetDiskUsage(n.Folder)
	after, err3 := n.FS.GetDiskUsage(n.Data)
	least, most := min(before.AvailBytes, after.AvailBytes), max(before.AvailBytes, after.AvailBytes)
	return errors.Join(err1, err2, err3) == nil && (there.AvailBytes+slack < least || there.AvailBytes > most+slack)
}
