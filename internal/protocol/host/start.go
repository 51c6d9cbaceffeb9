package host

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/replica"
)

// A diskRecord says whose disk this is, and how many rounds it has saved.
type diskRecord struct {
	Version  uint8
	Network  format.Hash
	Node     wire.NodeID
	Stamp    wire.DiskStamp
	Previous uint64 // the write counter's disk id, only in the round that drew Stamp.Disk
}

func (r *diskRecord) Code(c *codec.Coder) {
	codec.Uint(c, &r.Version)
	r.Network.Code(c)
	r.Node.Code(c)
	r.Stamp.Code(c)
	codec.Uint(c, &r.Previous)
}

// Found makes an empty disk one of an operator's first, current in these shards.
func (h *Host) Found(shards []format.Shard) error {
	if h.Disk.Get(tableNode.Key(0)) != nil {
		return errors.New("this disk is already in use")
	}
	h.record = diskRecord{Version: format.Version, Network: h.Net.ID, Node: h.Self}
	h.record.Stamp.Disk = wire.FirstDiskID(h.Rand.Uint64())
	h.Disk.wrote = true
	for _, id := range shards {
		h.AddShard(id).Found()
	}
	return nil
}

// ErrOthersDisk begins the error of a start on the disk of another node.
var ErrOthersDisk = errors.New("the data folder belongs")

// Start loads the disk, and judges it by the write counter: the stamp that the
// machine last saw it save, or nil if that is gone. It returns the verdict.
func (h *Host) Start(counter *wire.DiskStamp) (wire.Kind, error) {
	want := diskRecord{Version: format.Version, Network: h.Net.ID, Node: h.Self}
	h.record, h.firstGeneration = want, h.Net.Generation()
	data := h.Disk.Get(tableNode.Key(0))
	if data != nil && data[0] != format.Version {
		return 0, fmt.Errorf("the data folder has format version %d, and this program reads version %d", data[0], format.Version)
	}
	found := h.Disk.Load(tableNode.Key(0), &h.record)
	if r := h.record; r.Network != want.Network || r.Node != want.Node {
		return 0, fmt.Errorf("%w to %s of operator %d in network %.8s, not to %s of operator %d in network %.8s",
			ErrOthersDisk, wire.LoopName(r.Node.Index), r.Node.Operator, r.Network, wire.LoopName(want.Node.Index), want.Node.Operator, want.Network)
	}
	h.loadShards()
	previous := h.record.Previous
	h.boot, h.record.Previous = h.record.Stamp, 0
	// A disk may be a round ahead of the write counter, which must then hear of it before anyone else does.
	h.Disk.wrote = counter == nil || *counter != h.boot
	h.loadLanes()
	h.loadDepartures()
	stamp := h.boot
	h.recallDoubtedStamp()
	verdict := wire.Bad
	switch {
	case !found:
	case counter == nil:
		verdict = wire.Unproven
	case counter.Disk == stamp.Disk && counter.Counter <= stamp.Counter:
		return wire.Current, nil
	case counter.Disk == previous && previous != 0:
		// The last round distrusted its shards, and the node died before it told the write counter or anyone else.
		h.record.Previous = previous
		return wire.Current, nil
	}
	h.Distrust(verdict)
	h.record.Previous = 0
	if counter != nil {
		h.record.Previous = counter.Disk
	}
	return verdict, nil
}

// Withhold stops the current replicas' votes until their peers have been asked. The disk
// may have been restored with its counter, so peers may also hold more of its lanes than it does.
func (h *Host) Withhold() {
	for s := range h.Shards {
		if s.Current() {
			s.Withhold()
		}
	}
	h.takeNewLanes()
}

func (h *Host) loadShards() {
	h.Disk.Scan(tableShard.Key(0), (tableShard + 1).Key(0), func(key, value []byte) bool {
		s := replica.Blank(h.holder(), format.Shard(key[1])<<8|format.Shard(key[2]))
		MustDecode(value, s)
		h.shards[s.ID] = s
		if s.Erased() {
			h.eraseFrom(s, firstShardTable.Key(s.ID))
		}
		return true
	})
}

// Distrust lowers every replica that rests on the disk to kind, and gives the disk a new id. The kinds
// and the id are saved in one round, so a second restart cannot launder the disk.
func (h *Host) Distrust(kind wire.Kind) {
	for s := range h.Shards {
		if !s.Renewed() || h.Trusted && !s.Settled(h.mark.Last) {
			s.Distrust(kind)
		}
	}
	if kind == wire.Bad {
		h.boot = wire.DiskStamp{}
	}
	h.Disk.Save(doubtedKey(), &h.boot)
	h.record.Previous = h.record.Stamp.Disk
	h.record.Stamp.Disk = wire.LaterDiskID(h.Rand.Uint64())
	h.Disk.wrote = true
}
