package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"strings"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A desk's writer now and then archives its chain, on side chains. It works from the committed chain alone,
// so an archive is right whoever wrote it, and a writer that is fenced or killed half way spoils nothing.
//
// An archive is due once the transitions after the last one weigh twice its live records.
// That bounds both what a takeover reads, and what archives add to the operators' disks.
const (
	LeastTail    = 64 << 20
	HeaderWeight = 1 << 10 // reading a transition takes as long as this many more bytes of its change
)

func WeightOf(change []byte) uint64 { return uint64(len(change)) + HeaderWeight }

func TailAfter(m *archive.Manifest) uint64 {
	return max(LeastTail, 2*m.Records.Pages*archive.RecordPageBytes)
}

var errNoPage = errors.New("a page of the chain's archive is missing")

// A Shelf is an archive.Shelf with a side chain for each page.
type Shelf struct {
	Client *remote.Conn
	Key    format.Key
}

func (s Shelf) Side(name string) format.Key { return keyed.SideKey(s.Client.Net, s.Key, name) }

// Put implements archive.Shelf. Nobody else has the name, so no other value can get there first.
func (s Shelf) Put(ctx context.Context, name string, page codec.Value) error {
	_, err := s.Client.AppendSide(ctx, s.Side(name), &format.Header{}, page)
	return err
}

// Get implements archive.Shelf. It takes the first value, which a replaced key can no longer change.
func (s Shelf) Get(ctx context.Context, name string, page codec.Value) error {
	return s.valueAt(ctx, name, 1, page)
}

// valueAt reads one transition of a side chain.
func (s Shelf) valueAt(ctx context.Context, name string, number uint64, value codec.Value) error {
	side := s.Side(name)
	page, err := s.Client.ReadChain(ctx, side, wire.ReadChain{Partition: side.Address(), From: number, Changes: true}, 0)
	if err != nil || len(page.Changes) == 0 {
		return cmp.Or(err, errNoPage)
	}
	return keyed.Open(s.Client.Net, side, &page.Stretch.Headers[0], page.Changes[0], value)
}

// Manifests is the name of the side chain that lists the archives.
const Manifests = "archives"

// Latest returns the last archive, and its header on the side chain.
func (s Shelf) Latest(ctx context.Context) (*archive.Manifest, *format.Header, error) {
	m := new(archive.Manifest)
	header, err := s.Client.ReadSide(ctx, s.Side(Manifests), m)
	return m, header, err
}

// UpTo returns the last archive that covers no transition past a number. It is the zero one if there is none.
func (s Shelf) UpTo(ctx context.Context, number uint64) (*archive.Manifest, error) {
	m, listed, err := s.Latest(ctx)
	if err != nil || m.Number <= number {
		return m, err
	}
	found := new(archive.Manifest)
	for fits, past := uint64(0), listed.Number; fits+1 < past; {
		at, m := fits+(past-fits)/2, new(archive.Manifest)
		switch err := s.valueAt(ctx, Manifests, at, m); {
		case err != nil:
			return m, err
		case m.Number <= number:
			fits, found = at, m
		default:
			past = at
		}
	}
	return found, nil
}

// hashOf returns a lasting record's hash in the index, given its key in the store.
// It is secret, so that whoever chooses ids cannot crowd one page.
func (s Shelf) hashOf(storeKey string) uint64 {
	seed := s.Key.Seed()
	digest := s.Client.Net.Digest("archive index", func(c *codec.Coder) {
		c.Fixed(seed[:])
		c.Text(&storeKey, len(storeKey))
	})
	return binary.BigEndian.Uint64(digest[:])
}

// lasting reports whether a key of the store is of a record that is written once, and kept for ever.
func lasting(storeKey string) bool {
	key, inRegister := strings.CutPrefix(storeKey, layout.RecordPrefix)
	return !inRegister || lastingRecord(key)
}

func lastingRecord(key string) bool { return ledger.Lasting(key) || money.Lasting(key) }

// ReadTail reads the transitions after an archive, until they have a weight or the chain ends.
func (s Shelf) ReadTail(ctx context.Context, last *archive.Manifest, enough uint64) (tail *archive.Tail, weight uint64, err error) {
	tail = &archive.Tail{Number: last.Number, Records: map[string][]byte{}, Horizon: last.Horizon}
	horizon := max(slip.Time(last.Horizon), slip.At(s.Client.Now()), 1)
	for page, err := range s.Client.Walk(ctx, s.Key, wire.ReadChain{Partition: s.Key.Address(), From: last.Number + 1, Changes: true}, 0) {
		if err != nil {
			return nil, 0, err
		}
		for i, change := range page.Changes {
			var l ChainSummary
			if err := l.AddChange(s.Client.Net, s.Key, &page.Stretch.Headers[i], change); err != nil {
				return nil, 0, err
			}
			s.extend(tail, &l, horizon)
			weight += l.Weight
		}
		if weight >= enough {
			break
		}
	}
	return tail, weight, nil
}

// extend adds the summary of one transition to a tail.
func (s Shelf) extend(tail *archive.Tail, summary *ChainSummary, horizon slip.Time) {
	tail.Number = summary.To
	expired := [2]string{money.VerdictTable, money.VerdictsFrom(horizon)}
	for _, e := range summary.Entries {
		key, inRegister := strings.CutPrefix(e.Key, layout.RecordPrefix)
		live := !lasting(e.Key)
		if !live {
			tail.Lasting = append(tail.Lasting, archive.Entry{Hash: s.hashOf(e.Key), Number: summary.To})
		}
		if inRegister && money.Ages(key) {
			tail.Horizon, tail.Expired, live = uint64(horizon), expired, money.IsVerdictFrom(key, horizon)
		}
		if live {
			tail.Records[key] = append([]byte(nil), e.Value...) // or it would keep its whole change in memory
		}
	}
}

// Publish writes the archive that follows from a tail. It is listed last, and only if no rival's was first.
func (s Shelf) Publish(ctx context.Context, last *archive.Manifest, listed *format.Header, tail *archive.Tail) error {
	next, err := last.Next(ctx, s, tail)
	if err == nil {
		_, err = s.Client.AppendSide(ctx, s.Side(Manifests), listed, next)
	}
	return err
}

// ArchiveDue writes all the archives that are due, given a guess at the weight after the last one, and how far earlier keys' archives reached.
// It returns a better guess, and the weight at which the next is due.
func (s Shelf) ArchiveDue(ctx context.Context, guess, reached uint64) (weight, due uint64, err error) {
	for first := true; ; first = false {
		last, listed, err := s.Latest(ctx)
		due = TailAfter(last)
		if err != nil || first && guess < due && last.Number >= reached {
			return guess, due, err
		}
		tail, weight, err := s.ReadTail(ctx, last, due)
		if err != nil || weight < due {
			return weight, due, err
		}
		if err := s.Publish(ctx, last, listed, tail); err != nil {
			return 0, 0, err
		}
	}
}

// Archiving is the loop's state of a writer's archives.
type Archiving struct {
	Due     uint64 // the weight at which to look again
	Running bool
}
