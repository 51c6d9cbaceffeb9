package seal

import (
	"noterelay.example/noterelay/internal/format/codec"
)

// A wallet's program runs for one payment, so it saves its lines for the next. They open notes, and a state folder
// has no key, so they are encrypted.

// maxSaved is how many are saved in each direction: those of the homes, and of a few shops and payers.
const maxSaved = 8

// SaveLines returns the lines that one key's sealer and opener have used last. It is nil if they have found no new one.
func SaveLines(s *Sealer, o *Opener) []byte {
	if !s.lines.hasAdded() && !o.lines.hasAdded() {
		return nil
	}
	return SealOwn(s.net, s.key, linesPurpose, savedLines{s, o}.Code)
}

// RestoreLines gives a new sealer and opener what SaveLines returned. It ignores anything else.
func RestoreLines(s *Sealer, o *Opener, saved []byte) {
	OpenOwn(s.net, s.key, linesPurpose, saved, savedLines{s, o}.Code)
}

const linesPurpose = "saved lines"

type savedLines struct {
	sealer *Sealer
	opener *Opener
}

func (s savedLines) Code(c *codec.Coder) {
	s.sealer.lines.code(c, func(name *lineName, l *line) {
		name.to.Code(c)
		c.Bool(&name.outputs)
		c.Fixed(l.enc[:])
		c.Fixed(l.keys[:])
	})
	s.opener.lines.code(c, func(enc *[encBytes]byte, keys *exporter) {
		c.Fixed(enc[:])
		c.Fixed(keys[:])
	})
}

func (r *recent[K, V]) hasAdded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.added
}

// code codes the latest entries, in order. So those that a run has not used give way.
func (r *recent[K, V]) code(c *codec.Coder, each func(*K, *V)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	codec.Each(c, &r.latest, maxSaved, func(_ *codec.Coder, e *entry[K, V]) { each(&e.key, &e.value) })
}
