package wire

import (
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

const (
	maxLanes = 1 << 21 // in one shard: as many as a frame has room for
	maxSeq   = 1 << 62 // so that no lane's numbers wrap round
)

// Append holds the next entries of the sender's own lanes, in any shards, or else repeats.
type Append struct {
	ID      uint64
	Salt    uint64 // what the lanes' names add to the sender's epochs
	Runs    []format.Run
	Repeats []Repeat
	Root    format.Hash // of the notes' ids; not sent, but set by Check
}

// Code implements codec.Value.
func (m *Append) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.Salt)
	codec.List(c, &m.Runs, MaxSendNotes)
	codec.List(c, &m.Repeats, MaxSendNotes)
}

// A Repeat is a note that was sent again, and the entry that already holds it.
type Repeat struct {
	format.Position
	Mailbox format.Address
	ID      format.NoteID
}

// Code implements codec.Value.
func (m *Repeat) Code(c *codec.Coder) {
	m.Position.Code(c)
	m.Mailbox.Code(c)
	m.ID.Code(c)
}

// EpochOf returns the epoch in which the sender wrote a run.
func (m *Append) EpochOf(r *format.Run) format.Epoch { return r.Lane.Epoch - format.Epoch(m.Salt) }

// Tree returns the tree of the notes' ids, in order.
func (m *Append) Tree() format.Tree { return format.NewTree(m.ids()) }

func (m *Append) ids() []format.Hash {
	count := len(m.Repeats)
	for i := range m.Runs {
		count += len(m.Runs[i].Notes)
	}
	ids := make([]format.Hash, 0, count)
	for _, r := range m.Runs {
		for i := range r.Notes {
			ids = append(ids, format.Hash(r.Notes[i].ID))
		}
	}
	for i := range m.Repeats {
		ids = append(ids, format.Hash(m.Repeats[i].ID))
	}
	return ids
}

// Check checks the notes, and sets Root.
func (m *Append) Check(net *format.Network) error {
	if (len(m.Runs) == 0) == (len(m.Repeats) == 0) {
		return errors.New("an append is empty, or has both runs and repeats")
	}
	m.Root = format.Hash{}
	err := checkRuns(net, m.Runs)
	if err == nil {
		m.Root = format.RootOf(m.ids())
	}
	return err
}

func checkRuns(net *format.Network, runs []format.Run) error {
	for i := range runs {
		if err := runs[i].Check(net); err != nil {
			return err
		}
	}
	return nil
}

// Held answers an Append once all its runs are on disk.
type Held struct {
	ID          uint64
	Root        format.Hash
	Epochs      []format.Epochs // of each run's or repeat's shard
	Attestation format.Attestation
}

// Code implements codec.Value.
func (m *Held) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	m.Root.Code(c)
	codec.List(c, &m.Epochs, MaxSendNotes)
	m.Attestation.Code(c)
}

func (m *Held) attested() *format.Attestation { return &m.Attestation }

// Check checks the attestation.
func (m *Held) Check(net *format.Network) error {
	for _, e := range m.Epochs {
		if len(e) != len(net.Operators) {
			return errors.New("an acknowledgment lacks its epochs")
		}
	}
	return m.Attestation.Verify(net, format.HeldStatement(net, m.Root))
}

// Stored tells a node that listens that the sender has an Append's entries on disk.
type Stored struct {
	Batch format.Hash // of those entries, and of the epochs that the sender knows in their shards
}

// Code implements codec.Value.
func (m *Stored) Code(c *codec.Coder) { m.Batch.Code(c) }

// Lengths says how much of some of a shard's lanes the sender holds, in the order of their names.
// An answer has those that the Survey named, and all in which its sender may be behind.
type Lengths struct {
	Nonce uint64 // of the Survey that this answers
	Lanes []format.Position
}

// Code implements codec.Value.
func (m *Lengths) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.List(c, &m.Lanes, maxLanes)
}

// A Survey gives the sender's Lengths where the receiver's may differ, and asks for those.
type Survey struct{ Lengths }

// A LastSurvey is a Survey that a replica answers only once it has committed so much of a leaving desk's chain.
type LastSurvey struct {
	OfChain
	Committed uint64
	Survey    Survey
}

// Code implements codec.Value.
func (m *LastSurvey) Code(c *codec.Coder) {
	m.Partition.Code(c)
	codec.Uint(c, &m.Committed)
	m.Survey.Code(c)
}

// AskRuns asks for the entries of a lane that follow a position.
type AskRuns struct {
	After   format.Position
	Through uint64 // the last that is needed, or 0 for all
	Further uint8  // pages that may follow the first unasked
}

// Code implements codec.Value.
func (m *AskRuns) Code(c *codec.Coder) {
	m.After.Code(c)
	codec.Uint(c, &m.Through)
	codec.Uint(c, &m.Further)
}

// Runs holds a lane's entries from After to Through. Those left out are wholly consumed.
type Runs struct {
	After   format.Position
	Through uint64
	Runs    []format.Run
	More    bool // the next page follows unasked
}

// Code implements codec.Value.
func (m *Runs) Code(c *codec.Coder) {
	m.After.Code(c)
	codec.Uint(c, &m.Through)
	codec.List(c, &m.Runs, MaxPageRuns)
	c.Bool(&m.More)
}

// Check checks the notes, and that the runs are in order and in range.
func (m *Runs) Check(net *format.Network) error {
	if m.Through > maxSeq {
		return errors.New("a lane cannot be that long")
	}
	last := m.After.Seq
	for _, r := range m.Runs {
		if r.Lane != m.After.Lane || r.Seq <= last || r.Seq > m.Through {
			return errors.New("runs are out of their range")
		}
		last = r.Seq
	}
	return checkRuns(net, m.Runs)
}
