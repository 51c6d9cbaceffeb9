package folder

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Letter is a stored note, and what is known of it.
type Letter struct {
	Fingerprint format.Hash
	Note        format.Note
	Outcome     api.Outcome
	Receipt     format.Receipt
	Reason      string
	Unrecorded  *api.Payment // while it is set, the note has not left, and another folder's may take its place
	Repeated    *api.Payment // as the caller gave it again, which Retry does not; it is not stored
}

func (l *Letter) Code(c *codec.Coder) {
	l.Fingerprint.Code(c)
	l.Note.Code(c)
	codec.Uint(c, &l.Outcome)
	l.Receipt.Code(c)
	c.Text(&l.Reason, layout.AnyLength)
}
