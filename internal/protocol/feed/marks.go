package feed

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	// atEnd is set in the epoch of a mark whose reader had come to the feed's end.
	atEnd format.Epoch = 1 << 63
	// maxLives is how many epochs a peer may sleep through. A catch-up takes three.
	maxLives = 32
)

// lives lists the epochs in which this disk's feed was used, the present one
// last. Each of the others has the head at which this disk left it.
type lives []wire.FeedMark

func (l *lives) Code(c *codec.Coder) { codec.List(c, (*[]wire.FeedMark)(l), maxLives) }

func livesKey(s *host.Replica) host.Key { return host.TableFeedHead.Key(s.ID).Uint(0) }

// enter must come before the feed grows or is read, in case the epoch has changed.
func (f *Feeds) enter(s *host.Replica, fd *feed) {
	if last := len(fd.lives) - 1; last >= 0 {
		if fd.lives[last].Epoch == s.Last() {
			return
		}
		fd.lives[last].Seq = uint64(fd.head)
	}
	fd.lives = append(fd.lives[max(0, len(fd.lives)+1-maxLives):], wire.FeedMark{Epoch: s.Last()})
	f.h.Disk.Save(livesKey(s), &fd.lives)
}

// End returns the mark of another operator that has read the whole feed.
func (f *Feeds) End(s *host.Replica) wire.FeedMark {
	return wire.FeedMark{Epoch: s.Last() | atEnd, Seq: f.Head(s)}
}

// place returns where the holder of a mark reads on.
//
// The disk may have been rolled back when an epoch ended. A reader that had come
// to the end then has all that the disk kept, or newer. One that stopped midway
// may have missed an item that had moved on and is now back, so it starts again.
func (l lives) place(mark wire.FeedMark) uint64 {
	for i, life := range l {
		switch present := i == len(l)-1; {
		case present && (mark.Epoch == life.Epoch || mark.Epoch == life.Epoch|atEnd):
			return mark.Seq
		case mark.Epoch == life.Epoch|atEnd:
			return min(mark.Seq, life.Seq)
		}
	}
	return 0
}
