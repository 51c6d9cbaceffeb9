package chainread

import (
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

func (rd *Reader) Shelf() history.Shelf { return history.Shelf{Client: rd.Client, Key: rd.Key} }

// A Reader fills one key's state folder from its chain. Any goroutine may use it.
type Reader struct {
	Client *remote.Conn
	Key    format.Key
	Book   *folder.Book
	// Advanced is told of each new step, so that whoever waits for the reading does not time out.
	Advanced func()
	// Progress, unless it is nil, is told how many transitions have been read.
	Progress func(done, total uint64)

	retraced retraced
}

// CaughtUpTo reports a step of a catch-up, which gives those who wait for it more time.
func (rd *Reader) CaughtUpTo(done, total uint64) {
	if !rd.retraced.isNew(done, total) {
		return
	}
	rd.Advanced()
	if rd.Progress != nil {
		rd.Progress(done, total)
	}
}
