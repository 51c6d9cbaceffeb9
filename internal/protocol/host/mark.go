package host

import (
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A recovery from too many old disks can keep a payment's note and lose the transition that made it, so payers and
// wallets must learn of the last one, however much later they ask. Every envelope that vouches for anything carries
// its sender's mark, and the receiver saves that before it acts on the mail. So whatever a majority answers, and
// whatever a replica catches up from, brings the mark with it. journal/recovery-mark.md has the argument.

func lastRecoveryKey() Key { return tableNode.Key(9) } // which earlier releases wrote too
func fenceKey() Key        { return tableNode.Key(10) }

// LoadMark reads the saved mark.
func (h *Host) LoadMark() {
	h.Disk.Load(lastRecoveryKey(), (*Count)(&h.mark.Last))
	h.Disk.Load(fenceKey(), (*Count)(&h.mark.Fence))
}

// Mark returns the mark of the last recovery that this node knows.
func (h *Host) Mark() wire.RecoveryMark { return h.mark }

// NextMark returns the present, and in any case a time past the last mark.
func (h *Host) NextMark() uint64 {
	now, _ := h.NetworkTime()
	return max(now, h.mark.Last+1)
}

// MarkRecovery raises the mark to that, or to least if that is later.
func (h *Host) MarkRecovery(least uint64) {
	at := max(h.NextMark(), least)
	h.LearnMark(wire.RecoveryMark{Last: at, Fence: at})
}

// LearnMark saves whatever is new in a mark.
func (h *Host) LearnMark(told wire.RecoveryMark) {
	joined := h.mark.Join(told)
	if joined == h.mark {
		return
	}
	h.mark = joined
	h.Disk.Save(lastRecoveryKey(), new(Count(joined.Last)))
	h.Disk.Save(fenceKey(), new(Count(joined.Fence)))
	if h.OnMark != nil {
		h.OnMark()
	}
}

// LastMissed returns the last mark that this process heard of only afterwards.
func (h *Host) LastMissed() uint64 { return h.missed }

// HearMark takes the mark of a peer's process, and the last that this has missed. A mark that was missed is passed
// on as such. Otherwise, of two nodes that come back together, the second would take itself for a witness.
func (h *Host) HearMark(from wire.NodeID, session uint64, mark wire.RecoveryMark, missed uint64) {
	if p := h.peer(from); session != p.session {
		missed = mark.Last
	} else if missed > p.meeting.mark {
		p.meeting = meeting{mark: missed}
	}
	if missed > h.mark.Last {
		h.missed = missed
	}
	h.LearnMark(mark)
}

// Era returns the era of a replica's epochs.
func (h *Host) Era(s *Replica) uint64 { return s.Era(h.mark.Last) }

func (h *Host) about(s *Replica, body codec.Value) wire.Message {
	return wire.Message{Shard: s.ID, Epochs: s.Epochs(), Era: h.Era(s), Body: body}
}

// A meeting is what this process has learnt of marks from one process of a peer.
type meeting struct {
	mark   uint64        // on its first envelope, or the last that it has missed
	judged wire.ShardSet // where it has since told what mark this operator has voted under
}

// Unjudged reports whether a replica is from before a mark that a peer had when they met, and lacks its verdict.
// It was away for that recovery, and may be a disk that it gave up, with an epoch that nothing outranks.
func (h *Host) Unjudged(s *Replica, by wire.NodeID) bool {
	return s.Before(h.mark.Last) && h.Others(by.Operator) && h.peer(by).meeting.leavesUnjudged(s)
}

func (m *meeting) leavesUnjudged(s *Replica) bool {
	return s.Mine() != 0 && s.Before(m.mark) && !m.judged.Has(s.ID)
}

// MissedMark reports whether a replica is from before such a mark, whatever the verdict.
func (h *Host) MissedMark(s *Replica, of wire.NodeID) bool { return s.Before(h.peer(of).meeting.mark) }

// NoteJudged follows that verdict.
func (h *Host) NoteJudged(s *Replica, by wire.NodeID) { h.peer(by).meeting.judged.Add(s.ID) }
