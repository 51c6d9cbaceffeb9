package history

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
)

// sample has a row in every table, with no field zero.
func sample() *Record {
	r := New(5)
	r.Opaque, r.Skew = true, time.Millisecond
	note := NoteOf(format.NoteID{31: 1}, format.Address{2}, ContentOf([]byte("memo")), "USD", 3)
	step, sums := Step{note.To, 4, Hash{5}}, Sums{{note.Asset, 6, 7}}
	r.Sends.Add(Send{note, 8, 9, Saved})
	r.Deliveries.Add(Delivery{note.ID, note.Content, note.To})
	r.Fetches.Add(Fetch{note.To, 10, 11, []ID{note.ID}})
	r.Drained.Add(note.To)
	r.Signed.Add(Transition{step, 12, []ID{{13}}, []ID{{14}}, []Note{note}, sums, append(sums, Sum{AssetOf("a long name"), 1, 2})})
	r.Verdicts.Add(Verdict{step, 15, Refused})
	r.Commits.Add(Commit{step, Hash{16}, Hash{17}, []uint64{18}, true})
	r.Starts.Add(ChainStart{note.To, 19, sums})
	r.Ends.Add(ChainEnd{note.To, 20})
	r.Roots.Add(RootRead{1, 21, 22, Hash{23}, []Leaf{{step, Hash{24}}}})
	r.Faults.Add(Fault{1, Span{25, Never}, Span{26, 27}})
	r.Tries.Add(Try{28, 29, Party{30}, note.To, 31, Saved})
	r.Bookings.Add(Booking{step, Recalled, 32, RefOf("id"), note.To, 33, 34})
	return r
}

func dump(r *Record) string {
	return fmt.Sprintf("%#v", []any{r.Operators, r.Opaque, r.Skew, r.Sends.Chunks(), r.Deliveries.Chunks(), r.Fetches.Chunks(),
		r.Drained.Chunks(), r.Signed.Chunks(), r.Verdicts.Chunks(), r.Commits.Chunks(), r.Starts.Chunks(), r.Ends.Chunks(),
		r.Roots.Chunks(), r.Faults.Chunks(), r.Tries.Chunks(), r.Bookings.Chunks()})
}

func encode(t testing.TB, r *Record) []byte {
	var file bytes.Buffer
	if err := r.Write(&file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestARecordSurvivesAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	if err := sample().Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := dump(loaded), dump(sample()); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestADamagedFileIsRefused(t *testing.T) {
	file := encode(t, sample())
	for i := range file {
		flipped := slices.Clone(file)
		flipped[i] ^= 1
		if _, err := Read(bytes.NewReader(flipped)); err == nil {
			t.Errorf("a flipped bit in byte %d went unnoticed", i)
		}
		if _, err := Read(bytes.NewReader(file[:i])); err == nil {
			t.Errorf("a file cut to %d bytes went unnoticed", i)
		}
	}
	if _, err := Read(bytes.NewReader(append(file, file...))); err == nil {
		t.Error("a second record after the first went unnoticed")
	}
	if _, err := Read(strings.NewReader(magicName + "2\n")); err == nil || !strings.Contains(err.Error(), `version "2"`) {
		t.Errorf("a newer version: %v", err)
	}
}

func TestGoroutinesLoseNoRows(t *testing.T) {
	const writers, each = 8, 20_000
	r := New(5)
	var wg sync.WaitGroup
	for w := range uint64(writers) {
		wg.Go(func() {
			for i := range uint64(each) {
				r.Sends.Add(Send{Note: Note{Amount: w*each + i}})
			}
		})
	}
	wg.Wait()
	loaded, err := Read(bytes.NewReader(encode(t, r)))
	if err != nil {
		t.Fatal(err)
	}
	seen := map[uint64]bool{}
	for s := range loaded.Sends.All() {
		seen[s.Amount] = true
	}
	if len(seen) != writers*each || loaded.Sends.Len() != len(seen) {
		t.Errorf("%d rows, %d distinct", loaded.Sends.Len(), len(seen))
	}
}

func TestMergeKeepsRowsAndTellsReadersApart(t *testing.T) {
	r := sample()
	if err := r.Merge(sample(), 40*time.Millisecond); err != nil {
		t.Fatal(err)
	}
	reads := slices.Collect(r.Roots.All())
	if r.Sends.Len() != 2 || r.Faults.Len() != 2 || r.Skew != 40*time.Millisecond || reads[0].Reader == reads[1].Reader {
		t.Errorf("got %s", dump(r))
	}
	if r.Merge(New(3), 0) == nil {
		t.Error("merged the record of another network")
	}
}

func TestSumsCarryPast64Bits(t *testing.T) {
	var s Sums
	s.Credit(AssetOf("USD"), 1<<63)
	s.Credit(AssetOf("EUR"), 0)
	s.Credit(AssetOf("USD"), 1<<63)
	if want := (Sums{{Asset: AssetOf("USD"), High: 1}}); !s.Equal(want) || s.Equal(nil) {
		t.Errorf("got %v, want %v", s, want)
	}
	s.Sub(Sum{AssetOf("USD"), 1, 3})
	if got := s.String(); got != `[-3 "USD", 0 "EUR"]` {
		t.Errorf("got %s", got)
	}
}

func TestCommitOfKnowsAnEmptyTransition(t *testing.T) {
	key := format.GenerateKey()
	net, err := format.NewNetwork("test", 1, []format.Operator{{Key: key.Address()}})
	if err != nil {
		t.Fatal(err)
	}
	for i, transition := range []format.Transition{{}, {Consumed: []format.NoteID{{}}}, {Outputs: []format.Note{{}}}} {
		transition.Sign(net, key)
		if got := CommitOf(net, &transition.Header).Empty; got != (i == 0) {
			t.Errorf("transition %d: Empty is %v", i, got)
		}
	}
}

func TestShortNamesArePartOfTheFullOnes(t *testing.T) {
	address := format.GenerateKey().Address()
	if short := strings.Trim(PartyOf(address).String(), "…"); !strings.HasPrefix(address.String(), short) {
		t.Errorf("%v does not start with %s", address, short)
	}
	id := format.NoteID(address)
	if short := strings.Trim(IDOf(id).String(), "…"); !strings.HasSuffix(id.String(), short) {
		t.Errorf("%v does not end with %s", id, short)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(encode(f, sample()))
	f.Fuzz(func(t *testing.T, file []byte) {
		r, err := Read(bytes.NewReader(file))
		if err != nil {
			return
		}
		if _, err := Read(bytes.NewReader(encode(t, r))); err != nil {
			t.Error(err)
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	r := New(5)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			r.Sends.Add(Send{End: Now()})
		}
	})
}
