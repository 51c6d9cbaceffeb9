package pack

import (
	"bytes"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

type changeAfter struct{ change, last []byte }

func (ch *changeAfter) Code(c *codec.Coder) { codeChange(c, &ch.change, ch.last) }

func publicPart(number uint8) []byte {
	return format.Public{Keep: &format.Keep{After: uint64(number), Bookmark: uint64(number)}, Snapshot: 1 << 60, Salt: format.Salt{number}}.Bytes()
}

func TestAPublicPartTakesOnlyWhatHasChanged(t *testing.T) {
	if size := len(codec.Encode(&changeAfter{publicPart(2), publicPart(1)})); size > 12 {
		t.Errorf("three new bytes of %d take %d", len(publicPart(2)), size)
	}
}

func FuzzAChangeReadsBackAfterAnyOther(f *testing.F) {
	f.Add(publicPart(2), publicPart(1))
	f.Add([]byte{}, publicPart(1))
	f.Add(publicPart(1), []byte{})
	f.Add(make([]byte, 300), make([]byte, 200))
	f.Add([]byte{0, 9, 0, 0}, []byte{1})
	f.Fuzz(func(t *testing.T, change, last []byte) {
		got := changeAfter{last: last}
		if err := codec.Decode(codec.Encode(&changeAfter{change, last}), &got); err != nil || !bytes.Equal(got.change, change) {
			t.Errorf("it reads as %x, with error %v", got.change, err)
		}
		_ = codec.Decode(change, &changeAfter{last: last}) // any bytes may fail, but not panic
	})
}
