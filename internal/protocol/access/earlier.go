package access

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Earlier releases kept revocations and handovers in files beside the store, where the write counter does not cover them.

// earlierFile is the file of revocations. Its checksum names the network.
type earlierFile struct {
	entries  []Revocation
	checksum format.Hash
}

func (f *earlierFile) codeEntries(c *codec.Coder) {
	codec.List(c, &f.entries, (format.MaxOperators+format.MaxHandovers)*MaxPerKey)
}

func (f *earlierFile) Code(c *codec.Coder) {
	f.codeEntries(c)
	f.checksum.Code(c)
}

// Import moves those files into a store that has never held them. The network must have the handovers already, and
// read returns the file of revocations, or nil if there is none. It reports whether the files are known to
// hold all that the node has confirmed. If not, the disk may have forgotten something, like any old one.
func (a *Access) Import(counts *host.FileCounts, read func() ([]byte, error)) (whole bool) {
	if a.h.Disk.Get(host.HandoversKey()) != nil {
		return true
	}
	a.saveHandovers()
	var f earlierFile
	var data []byte
	var err error
	if read != nil {
		data, err = read()
	}
	if err != nil || data != nil && (codec.Decode(data, &f) != nil || f.checksum != a.h.Net.Digest("revocations", f.codeEntries)) {
		return false
	}
	for _, r := range f.entries {
		a.store(r)
	}
	a.changed()
	return counts != nil && !counts.Doubted && len(f.entries) >= int(counts.Revocations) && a.handovers >= int(counts.Handovers)
}
