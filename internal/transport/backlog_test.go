package transport

import (
	"bytes"
	"crypto/rand"
	"testing"
)

func TestABacklogKeepsItsOrderAndFreesWhatHasGone(t *testing.T) {
	var b backlog
	var added, sent []byte
	for _, size := range []int{1, 100, 256 << 10, 7, joinBytes, 256 << 10} {
		p := make([]byte, size)
		_, _ = rand.Read(p) // documented never to fail
		added = append(added, p...)
		b.add(p)
		clear(p)
	}
	for b.Len() > 0 {
		room := 5000
		n, err := b.drain(func(p []byte) (int, error) {
			p = p[:min(len(p), room)]
			sent, room = append(sent, p...), room-len(p)
			return len(p), nil
		})
		if err != nil || n != 5000-room || b.Len() != len(added)-len(sent) || b.gone > b.Len() {
			t.Fatalf("after %d bytes it sent %d, has %d, and holds %d that have gone: %v", len(sent), n, b.Len(), b.gone, err)
		}
	}
	if !bytes.Equal(sent, added) || b.pieces != nil {
		t.Error("the bytes changed, or some are still held")
	}
}
