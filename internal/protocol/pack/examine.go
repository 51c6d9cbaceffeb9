package pack

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
)

// An Unread is the failure of a read of a pack. Alone it does not tell a pack that is lost from an archive that is down.
type Unread struct {
	Pack ID
	Err  error
}

func (u *Unread) Error() string { return fmt.Sprintf("read pack %x: %v", u.Pack, u.Err) }

func (u *Unread) Unwrap() error { return u.Err }

// read returns part of a pack, or a Fault if that is missing, or an Unread.
func (a *Archive) read(id ID, offset, size uint64) ([]byte, error) {
	data, err := a.bucket.Read(a.Name(id), offset, size)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, &Fault{id}
	} else if err != nil {
		return nil, &Unread{id, err}
	}
	return data, nil
}

// errRange is of an archive that gives whole files rightly, and so would pass any hash, but no history.
var errRange = errors.New("the archive gives wrong bytes for a range of a file")

// whole reads a pack, and compares its hash. It then reads the end alone, as a reader of history would.
func (a *Archive) whole(p Pack) ([]byte, error) {
	data, err := a.read(p.ID, 0, p.Size)
	if err != nil {
		return nil, err
	}
	if idOf(data) != p.ID {
		return nil, &Fault{p.ID}
	}
	from := p.Size - uint64(len(magic))
	end, err := a.read(p.ID, from, p.Size-from)
	if err == nil && !bytes.Equal(end, data[from:]) {
		err = &Unread{p.ID, errRange}
	}
	if err != nil {
		return nil, err
	}
	return data, nil
}

// Examine reads a whole pack. A flaw is the pack's own failure: it came both before and after the archive worked.
// Any other failure is err. Where a read gives no bytes to judge, the archive must give back an empty pack, which the nonce names.
func (a *Archive) Examine(p Pack, nonce uint64) (data []byte, flaw, err error) {
	data, flaw = a.whole(p)
	if flaw == nil {
		return data, nil, nil
	}
	if _, fault := errors.AsType[*Fault](flaw); fault {
		err = a.Claim()
	} else {
		_, _, err = a.Write(nil, nonce)
	}
	if err != nil {
		return nil, nil, err
	}
	data, flaw = a.whole(p)
	return data, flaw, nil
}
