package mailbox

import (
	"sync"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// codeRun names the mailbox once, since at full speed the disk is the limit. It ends each note with rest.
func codeRun(c *codec.Coder, r *format.Run, rest func(*codec.Coder, *format.Note)) {
	r.Position.Code(c)
	var to *format.Address
	codec.Each(c, &r.Notes, format.MaxRun, func(c *codec.Coder, n *format.Note) {
		if to == nil {
			to = &n.To
			to.Code(c)
		} else if c.Decoding() {
			n.To = *to
		}
		n.ID.Code(c)
		codec.Option(c, &n.Stamp)
		rest(c, n)
	})
}

func codeSealed(c *codec.Coder, n *format.Note) { c.Bytes(&n.Sealed, format.MaxSealed) }

// A head is the part of a run's record that a transition's check needs: all but the sealed bytes.
type head struct {
	format.Run
	size uint64 // of the whole run
}

func headOf(r *format.Run) head { return head{*r, uint64(r.Size())} }

func (h *head) ref(arrival uint64) Ref { return Ref{h.Position, arrival, uint64(len(h.Notes)), h.size} }

func (h *head) Code(c *codec.Coder) {
	codeRun(c, &h.Run, func(*codec.Coder, *format.Note) {})
	codec.Uint(c, &h.size)
}

// A body is the rest: the sealed bytes of the head's notes.
type body []format.Note

func (b body) Code(c *codec.Coder) {
	for i := range b {
		codeSealed(c, &b[i])
	}
}

// A recordCoder saves the allocations of coding one record.
type recordCoder struct {
	coder codec.Coder
	head  head
	body  body
}

var recordCoders = sync.Pool{New: func() any { return new(recordCoder) }}

func (r *recordCoder) release() {
	*r = recordCoder{}
	recordCoders.Put(r)
}

// recorder encodes runs, by their slots, for a segment.
func recorder(runs []format.Run) kv.Recorder {
	return func(buf []byte, slot int, part kv.Part) []byte {
		r := recordCoders.Get().(*recordCoder)
		defer r.release()
		if part == kv.Head {
			r.head = headOf(&runs[slot])
			return r.coder.Append(buf, &r.head)
		}
		r.body = runs[slot].Notes
		return r.coder.Append(buf, &r.body)
	}
}

func decodeRecord(record kv.Record, last kv.Part) head {
	r := recordCoders.Get().(*recordCoder)
	defer r.release()
	host.MustDecode(record[kv.Head], &r.head)
	if last == kv.Body {
		r.body = r.head.Notes
		host.MustDecode(record[kv.Body], &r.body)
	}
	return r.head
}
