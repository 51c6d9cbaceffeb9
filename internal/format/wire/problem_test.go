package wire

import (
	"bytes"
	"math"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
)

func TestBusyCarriesItsWait(t *testing.T) {
	encoded := codec.Encode(Busy(300*time.Millisecond, "x"))
	if want := []byte{4, 1, 'x', 0, 0, 0, 0xac, 0x02}; !bytes.Equal(encoded, want) {
		t.Fatalf("encoded as %x, not %x", encoded, want)
	}
	var decoded Problem
	if err := codec.Decode(encoded, &decoded); err != nil || decoded.RetryAfter() != 300*time.Millisecond {
		t.Fatalf("decoded a wait of %v, with error %v", decoded.RetryAfter(), err)
	}
	decoded.WaitMs = math.MaxUint32
	if decoded.RetryAfter() != MaxRetryAfter {
		t.Fatalf("an operator made its client wait for %v", decoded.RetryAfter())
	}
}
