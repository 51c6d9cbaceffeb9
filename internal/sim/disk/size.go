package disk

// Unsynced is the bytes that the next Sync must write.
func (d *Disk) Unsynced() (bytes int) {
	for _, w := range d.closed {
		bytes += len(w.Key) + len(w.New)
	}
	return bytes
}
