//go:build ignore

package main

import (
	"bufio"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
	"time"
)

// The kinds of entry.
const (
	kindPhase    = "phase"    // the faults changed
	kindStuck    = "stuck"    // something that must end did not
	kindSend     = "send"     // a direct note's Post or Repost
	kindNamed    = "named"    // Outbox.Send under an id
	kindPay      = "pay"      // Writer.Pay
	kindReceive  = "receive"  // Writer.Receive
	kindClaim    = "claim"    // Writer.Claim
	kindSign     = "sign"     // a writer signed a transition
	kindCommit   = "commit"   // a writer learnt of a commit
	kindInbox    = "inbox"    // Client.Inbox
	kindLookup   = "lookup"   // Client.Consumed
	kindBalance  = "balance"  // Client.Balance
	kindRoot     = "root"     // Client.Root
	kindAudit    = "audit"    // Client.Audit
	kindTotal    = "total"    // the desks' disclosures at one root
	kindHoard    = "hoard"    // how many of the hoard's notes were acknowledged (Number), and found (Amount)
	kindHeader   = "header"   // of a final chain, as one operator gives it
	kindLeftOver = "leftover" // a final mailbox, as one operator gives it
)

// The outcomes. A read that succeeds is saved.
const (
	saved   = "saved"
	refused = "refused"
	inDoubt = "in_doubt"
	failed  = "failed"
)

// The phases.
const (
	majority   = "majority"
	noMajority = "none"
	unsure     = "unsure"
)

const anyOperator = -1

// An Entry is one call with its answer, or one thing that a client saw. Times count from the start of the run.
type Entry struct {
	Kind       string
	Start, End time.Duration
	Via        int
	Who        string   `json:",omitempty"` // the key
	Writer     int      `json:",omitempty"` // which opening of its writer
	To         string   `json:",omitempty"`
	Shard      int      `json:",omitempty"`
	ID         string   `json:",omitempty"` // the idempotency key
	Note       string   `json:",omitempty"`
	Amount     uint64   `json:",omitempty"` // or a balance
	Outcome    string   `json:",omitempty"`
	Text       string   `json:",omitempty"` // an error, or a phase's faults
	Flag       bool     `json:",omitempty"` // a lookup's answer; a send's repeat; a commit that was rebuilt
	Operators  []int    `json:",omitempty"` // a receipt's signers, or a phase's healthy operators
	Number     uint64   `json:",omitempty"`
	Hash       string   `json:",omitempty"`
	Previous   string   `json:",omitempty"`
	Consumed   []Item   `json:",omitempty"`
	Paid       []Item   `json:",omitempty"`
	Notes      []string `json:",omitempty"`
	Leaves     []Leaf   `json:",omitempty"`
}

// An Item is a note in a transition.
type Item struct {
	Note     string
	To       string `json:",omitempty"`
	ID       string `json:",omitempty"`
	Amount   uint64 `json:",omitempty"`
	Direct   bool   `json:",omitempty"`
	Credited bool   `json:",omitempty"`
	Relayed  bool   `json:",omitempty"`
	Why      string `json:",omitempty"` // it was not credited
}

// A Leaf is one desk's place in a root.
type Leaf struct {
	Who    string
	Number uint64
	Hash   string
}

// A Record collects entries from any goroutine.
type Record struct {
	began   time.Time
	mu      sync.Mutex
	entries []Entry
}

func (r *Record) now() time.Duration { return time.Since(r.began) }

func (r *Record) add(e Entry) {
	e.End = r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries = append(r.entries, e)
}

func (r *Record) snapshot() []Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.entries[:len(r.entries):len(r.entries)]
}

// short names an id or a hash by its end, since an id begins with its time.
func short(id [32]byte) string {
	if id == [32]byte{} {
		return ""
	}
	return hex.EncodeToString(id[24:])
}

func save(path string, entries []Entry) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	buffered := bufio.NewWriter(zipped)
	out := json.NewEncoder(buffered)
	for i := range entries {
		err = errors.Join(err, out.Encode(&entries[i]))
	}
	return errors.Join(err, buffered.Flush(), zipped.Close(), file.Close())
}

func read(path string) (entries []Entry, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	for in := json.NewDecoder(zipped); ; {
		var e Entry
		if err := in.Decode(&e); err == io.EOF {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
}
