package movement

import (
	"crypto/sha256"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
)

var now = time.UnixMilli(1_800_000_000_000)

func address(name string, i int) format.Address { return sha256.Sum256(fmt.Append(nil, name, i)) }

var desks = func() (all []format.Address) {
	for i := range 60 {
		all = append(all, address("desk", i))
	}
	return all
}()

// Each shape makes the i-th movement of a kind of traffic.
var shapes = map[string]func(i int) Movement{
	"desk pays desk": func(i int) Movement {
		return Movement{Kind: Paid, Party: desks[i%60], ID: keyed.DrawPayID()}
	},
	"desk pays desk, own id": func(i int) Movement {
		return Movement{Kind: Paid, Party: desks[i%60], ID: fmt.Sprintf("trade-%08d", i)}
	},
	"desk receives from desk": func(i int) Movement {
		return Movement{Kind: Received, Party: desks[i%60], Place: &Place{Number: 100_000_000, Index: uint16(i % 100)}}
	},
	"pays a stranger": func(i int) Movement {
		return Movement{Kind: Paid, Party: address("wallet", i), ID: keyed.DrawPayID()}
	},
	"receives from a stranger": func(i int) Movement { return Movement{Kind: Received, Party: address("wallet", i)} },
	"wallet receives from one desk": func(int) Movement {
		return Movement{Kind: Received, Party: address("other desk", 0)}
	},
	"desk passes on": func(i int) Movement {
		return Movement{Kind: PassedOn, Party: address("wallet", i), Payee: desks[i%60]}
	},
}

func recordOf(shape string, count int) *Record {
	r := &Record{Time: now}
	for i := range count {
		m := shapes[shape](i)
		m.Asset, m.Amount = "USD", uint64(1250+i)
		r.Movements = append(r.Movements, m)
	}
	return r
}

func TestARecordReadsBackWithALaterAccount(t *testing.T) {
	for shape := range shapes {
		record := recordOf(shape, 300)
		got, err := Decode(record.Encode(desks[:30]), desks)
		if err != nil || !reflect.DeepEqual(got, record) {
			t.Errorf("%s: got another record, and error %v", shape, err)
		}
	}
}

func TestTwoDesksRecordANoteInUnder64Bytes(t *testing.T) {
	const count = 4
	if size := len(recordOf("desk pays desk", count).Encode(desks)) + len(recordOf("desk receives from desk", count).Encode(desks)); size > 64*count {
		t.Errorf("%d notes take %d bytes", count, size)
	}
}

func TestARecordsLengthHidesItsAmounts(t *testing.T) {
	record := recordOf("pays a stranger", 1)
	want := len(record.Encode(nil))
	for _, amount := range []uint64{0, 127, 128, 1 << 20, 1<<39 - 1} {
		record.Movements[0].Amount = amount
		if got := len(record.Encode(nil)); got != want {
			t.Errorf("with an amount of %d it has %d bytes, and not %d", amount, got, want)
		}
	}
}

func TestNoMovementPassesMaxBytes(t *testing.T) {
	record := &Record{Time: now}
	bound := len(record.Encode(nil))
	for i := range maxMovements {
		m := Movement{Party: address("a", i), Via: address("b", i), Asset: fmt.Sprintf("%032d", i), Amount: math.MaxUint64, ID: fmt.Sprintf("%0256d", i)}
		record.Movements, bound = append(record.Movements, m), bound+MaxBytes+len(m.Asset)+len(m.ID)
	}
	encoded := record.Encode(nil)
	if _, err := Decode(encoded, nil); err != nil || len(encoded) > bound {
		t.Errorf("it has %d bytes, at most %d, and error %v", len(encoded), bound, err)
	}
}

func TestAMemoThatWasCutInsideALetterIsStillText(t *testing.T) {
	long := Movement{Kind: Received, Asset: "USD", Amount: 1, Memo: "a" + strings.Repeat("ä", MaxMemo)}
	read, err := Decode((&Record{Time: now, Movements: []Movement{long}}).Encode(desks), desks)
	if err != nil || read.Movements[0].Memo != long.Memo[:MaxMemo-1] || !read.Movements[0].MemoCut {
		t.Errorf("got %+v, %v", read, err)
	}
}

func FuzzDecode(f *testing.F) {
	for shape := range shapes {
		f.Add(recordOf(shape, 3).Encode(desks))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		record, err := Decode(data, desks)
		if err != nil {
			return
		}
		if again, err := Decode(record.Encode(desks), desks); err != nil || !reflect.DeepEqual(again, record) {
			t.Errorf("%x reads as another record once it is written again, with error %v", data, err)
		}
	})
}

func BenchmarkEncode(b *testing.B) {
	for shape := range shapes {
		for _, count := range []int{1, 16, 1000} {
			b.Run(fmt.Sprint(strings.ReplaceAll(shape, " ", "-"), "/", count), func(b *testing.B) {
				record, size := recordOf(shape, count), 0
				for b.Loop() {
					size = len(record.Encode(desks))
				}
				b.ReportMetric(float64(size)/float64(count), "bytes/movement")
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/movement")
			})
		}
	}
}
