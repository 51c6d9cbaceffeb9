package wire

import (
	"errors"
	"math"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Ping asks for a Pong, which a node sends at once unless its disk is stuck.
type Ping struct{}

// Code implements codec.Value.
func (*Ping) Code(*codec.Coder) {}

// Pong answers a Ping.
type Pong struct {
	Voting bool // the node is caught up in all its shards
	// Time is the network's, in Unix milliseconds: the median of the operators' clocks.
	// It is 0 until the node has heard a majority of those.
	Time uint64
}

// Code implements codec.Value.
func (m *Pong) Code(c *codec.Coder) {
	c.Bool(&m.Voting)
	codec.Uint(c, &m.Time)
}

// Send offers direct notes. Each is answered by Receipts or by a Problem that lists it.
type Send struct {
	Notes []format.Note
	// Guessed says that a clock which no node has confirmed dated the notes and their contents.
	// They are all declined as WrongTime, unless each date is within GuessWithin of the network's time.
	Guessed bool
	// Awaited says that the sender waits for the recipient's answer, as a wallet does for an order's.
	// They are declined as Behind while the recipient is running, and has more than it can soon finish.
	// Other notes are only if that is a teller, and their token has sent it many.
	Awaited bool
}

// GuessWithin is as near as a client's own clock must be for it to be preferred to the time that it is told.
const GuessWithin = 5 * time.Second

// Code implements codec.Value.
func (m *Send) Code(c *codec.Coder) {
	codec.List(c, &m.Notes, MaxSendNotes)
	codeFlags(c, &m.Guessed, &m.Awaited)
}

// IsMisdated reports whether some note's date is too far from the network's time, in Unix milliseconds. With 0 any is.
func (m *Send) IsMisdated(now uint64) bool {
	return slices.ContainsFunc(m.Notes, func(n format.Note) bool {
		return now == 0 || n.ID.Time().Sub(time.UnixMilli(int64(now))).Abs() >= GuessWithin
	})
}

// Check refuses a note with a wrong id, or with a stamp, which only a commit gives.
func (m *Send) Check(net *format.Network) error {
	if len(m.Notes) == 0 {
		return errors.New("a send needs a note")
	}
	for i := range m.Notes {
		if m.Notes[i].Stamp != nil {
			return errors.New("a direct note cannot carry a stamp")
		}
	}
	return format.CheckNotes(net, m.Notes)
}

// Receipts holds the receipts of notes that were saved in one batch.
type Receipts struct {
	Proof format.Proof
	Notes []Saved
}

// Saved is one note's part of Receipts.
type Saved struct {
	ID   format.NoteID
	Path format.Path
}

// Code implements codec.Value.
func (m *Receipts) Code(c *codec.Coder) {
	m.Proof.Code(c)
	codec.Each(c, &m.Notes, MaxSendNotes, func(c *codec.Coder, s *Saved) {
		s.ID.Code(c)
		s.Path.Code(c)
	})
}

// A Cursor is a place in one replica's view of a mailbox. It is good only while
// that process runs: any other starts again from the front. So it can repeat
// notes but never skip one.
type Cursor struct{ Session, Next, End uint64 }

// Code implements codec.Value.
func (k *Cursor) Code(c *codec.Coder) {
	codec.Uint(c, &k.Session)
	codec.Uint(c, &k.Next)
	codec.Uint(c, &k.End)
}

// Glance is the MaxBytes of a Fetch that wants just one run, and passes over the notes that the archive has yet to judge.
// If there are any, its pages never cease to say More, so stop once a cursor's Next has reached its End.
const Glance = 1<<32 - 2

// Fetch asks for a Page of the mailbox of the request's Key. Pages from a zero
// cursor up to the first without More hold every unconsumed note that was
// acknowledged before the first Fetch. Going on from there yields newer notes.
type Fetch struct {
	Cursor   Cursor
	MaxBytes uint32 // 0, or too much, means MaxPageBytes
	Wait     bool   // hold an empty page for up to FetchWait
	Seen     *Seen  // counts only without Wait
}

// Code implements codec.Value.
func (m *Fetch) Code(c *codec.Coder) {
	m.Cursor.Code(c)
	codec.Uint(c, &m.MaxBytes)
	seen := m.Seen != nil
	codeFlags(c, &m.Wait, &seen)
	if seen {
		codec.Ref(c, &m.Seen)
	}
}

// MaxSeen is the most marks in a Seen, so that a number has a bit for each.
const MaxSeen = 64

// Seen lists the waiting notes that a reader has already, and would need again only if its chain has moved.
// A wallet lets advices wait until it has enough for one transition, and each is in another part of the disk.
type Seen struct {
	Number uint64 // of the chain
	Marks  []format.NoteMark
}

// Code implements codec.Value.
func (m *Seen) Code(c *codec.Coder) {
	codec.Uint(c, &m.Number)
	codec.List(c, &m.Marks, MaxSeen)
}

// Skipped returns the marks of the notes that a page has left out.
func (m *Seen) Skipped(page *Page) (marks []format.NoteMark) {
	for i := 0; m != nil && i < len(m.Marks); i++ {
		if page.Skipped>>i&1 != 0 {
			marks = append(marks, m.Marks[i])
		}
	}
	return marks
}

// A Page holds waiting notes, oldest first. A note may come more than once, in
// different runs. None was consumed by transition Number or an earlier one.
// Only if it has notes is Number as fresh as a majority's.
type Page struct {
	Runs   []format.Run
	Cursor Cursor
	More   bool
	Number uint64

	// Skipped has a bit for each of the Fetch's marks whose note is in the mailbox, and is left out.
	// Those count as the page's notes, except that one may be consumed and not yet deleted.
	Skipped uint64

	// A fetch's page spares its reader an AskStanding.
	Crowded   bool   // an output has lately waited for room in the mailbox, so Standing.Blocked may be set
	Recovered uint64 // as in a Standing

	// Mixed tells a follower that its replica is being repaired.
	// So this pass may lack a note that was saved before one of this page's was sent.
	Mixed bool
}

// MaxPageRuns is the most runs in a Page.
const MaxPageRuns = 4096

// Code implements codec.Value.
func (m *Page) Code(c *codec.Coder) {
	codec.List(c, &m.Runs, MaxPageRuns)
	m.Cursor.Code(c)
	recovered, skipped := m.Recovered > 0, m.Skipped > 0
	codeFlags(c, &m.More, &m.Crowded, &recovered, &skipped, &m.Mixed)
	codec.Uint(c, &m.Number)
	codeFlaggedNumber(c, recovered, &m.Recovered)
	codeFlaggedNumber(c, skipped, &m.Skipped)
}

// HasNotes counts those that are skipped too.
func (m *Page) HasNotes() bool { return len(m.Runs) > 0 || m.Skipped != 0 }

// Claim makes the caller the only writer of the chain of the request's Key.
// It is answered by Claimed, or by Fenced with the claim to outrank. Repeating it is safe.
type Claim struct {
	Claim   format.Claim
	Control bool // as in a Submit, so that a desk can begin its chain
}

// Code implements codec.Value.
func (m *Claim) Code(c *codec.Coder) {
	m.Claim.Code(c)
	c.Bool(&m.Control)
}

// Claimed says that a majority holds the claim, and that nothing an earlier
// writer proposed can commit past Head.
type Claimed struct {
	Head    format.Stretch  // the last header alone; an empty chain has none, and a certificate of number 0
	Account *format.Account // that the chain is bound to

	Recovered uint64 // RecoveryMark.Fence, as that majority has it
}

// Code implements codec.Value.
func (m *Claimed) Code(c *codec.Coder) {
	m.Head.Code(c)
	codec.Option(c, &m.Account)
	codec.Uint(c, &m.Recovered)
}

// MaxPipeline is how many transitions a writer may have uncommitted at once.
const MaxPipeline = 32

// Submit proposes the next transition of the chain of the request's Key. It is
// answered by a format.Stretch that starts with the header committed at its
// number: its own, or else the one that beat it. Repeating it is safe.
type Submit struct {
	Claim      format.Claim
	Transition *format.Transition
	// Control lets a transition that moves no note use the room that low disks keep for such writes. A token has little of that.
	Control bool
	// Heeds has a new transition declined as Fenced if the network's RecoveryMark.Fence is past Recovered.
	// So a writer that runs through a recovery, or skips its claim, must claim and be told of it.
	Heeds     bool
	Recovered uint64 // as in the writer's last Claimed
}

// Code implements codec.Value.
func (m *Submit) Code(c *codec.Coder) {
	m.Claim.Code(c)
	codec.Ref(c, &m.Transition)
	c.Bool(&m.Control)
	c.Bool(&m.Heeds)
	codec.Uint(c, &m.Recovered)
}

// Check checks the transition.
func (m *Submit) Check(net *format.Network) error { return m.Transition.Check(net) }

// ReadChain asks for a History. The request's Key must be the partition's, or
// that of a member or an auditor of the account that the chain is bound to.
type ReadChain struct {
	Partition format.Address
	From      uint64 // 0 asks for the last transition alone; see also FromSnapshot
	Changes   bool   // only the partition's key gets them
}

// FromSnapshot is the From with which a wallet asks for its chain from the last snapshot on, or else from its start.
// The operator asks no other, so the page may be stale. For any other chain it is a number past the end.
const FromSnapshot = math.MaxUint64

// Code implements codec.Value.
func (m *ReadChain) Code(c *codec.Coder) {
	m.Partition.Code(c)
	codec.Uint(c, &m.From)
	c.Bool(&m.Changes)
}

// History is a page of a chain. It has no headers if the chain ends before From.
type History struct {
	Stretch format.Stretch
	Changes [][]byte // if asked for: those of the first headers, at least one
	Head    uint64   // at least the last number committed before the read began
	Account *format.Account
}

// Code implements codec.Value.
func (m *History) Code(c *codec.Coder) {
	m.Stretch.Code(c)
	codec.Each(c, &m.Changes, format.MaxHeaders, func(c *codec.Coder, b *[]byte) { c.Bytes(b, format.MaxChange) })
	codec.Uint(c, &m.Head)
	codec.Option(c, &m.Account)
}

// ReadRoot asks for the latest format.Root, for a member or an auditor.
type ReadRoot struct{ Account format.Account }

// Code implements codec.Value.
func (m *ReadRoot) Code(c *codec.Coder) { m.Account.Code(c) }

// Check checks the account.
func (m *ReadRoot) Check(net *format.Network) error { return m.Account.Verify(net) }

// Lookup asks for a note's Fate. It needs no key: only the two parties know the id.
type Lookup struct {
	Mailbox format.Address
	Note    format.NoteID
}

// Code implements codec.Value.
func (m *Lookup) Code(c *codec.Coder) {
	m.Mailbox.Code(c)
	m.Note.Code(c)
}

// Fate answers a Lookup.
type Fate struct{ Consumed bool }

// Code implements codec.Value.
func (m *Fate) Code(c *codec.Coder) { c.Bool(&m.Consumed) }

// Status asks for the Health of the node's operator.
type Status struct{}

// Code implements codec.Value.
func (*Status) Code(*codec.Coder) {}

// Health answers a Status.
type Health struct {
	Nodes    uint32 // that hold a shard
	Shards   uint32 // that are current; the operator votes fully if that is all of them
	Lag      uint64 // lane entries that peers are known to hold, and this operator lacks
	Deepest  uint64 // notes waiting in the fullest mailbox lately seen
	RootAge  uint64 // milliseconds that the oldest commit not yet in a root has waited
	DiskFull bool

	Estimate bool     // Deepest is rounded, or may count a note once for each operator that it was sent through
	Stalled  ShardSet // in which it takes no write: it does not vote there, or reaches too few other voters
	Stance   *Stance
	Tellers  TellerWaits

	// Each of these holds for some node of the operator.
	VolatileCounter bool // its write counter would not outlast a power cut
	ArchiveInData   bool // its archive is inside its data folder
	ArchiveAiling   bool // its archive fails, or history is owed
}

// Code implements codec.Value.
func (m *Health) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nodes)
	codec.Uint(c, &m.Shards)
	codec.Uint(c, &m.Lag)
	codec.Uint(c, &m.Deepest)
	codec.Uint(c, &m.RootAge)
	stalled, stance, tellers := len(m.Stalled) > 0, m.Stance != nil, len(m.Tellers) > 0
	codeFlags(c, &m.DiskFull, &m.Estimate, &stalled, &stance,
		&m.VolatileCounter, &m.ArchiveInData, &m.ArchiveAiling, &tellers)
	if stalled {
		m.Stalled.Code(c)
	}
	if stance {
		codec.Ref(c, &m.Stance)
	}
	if tellers {
		m.Tellers.Code(c)
	}
	if stalled != (len(m.Stalled) > 0) || tellers != (len(m.Tellers) > 0) {
		c.Fail(errors.New("a health report has flags that it does not use"))
	}
}

// Check runs the checks of a message body that need no state. They are the
// costly ones, so nodes run them outside the protocol loop, which relies on them.
func Check(net *format.Network, body codec.Value) error {
	if m, ok := body.(interface{ Check(*format.Network) error }); ok {
		return m.Check(net)
	}
	return nil
}
