package main

import (
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// A moment is Unix microseconds, by the clock of the machine that runs the load.
type moment int64

const second = moment(time.Second / time.Microsecond)

func (m moment) String() string { return time.UnixMicro(int64(m)).UTC().Format("15:04:05.000") }

// The clock is monotonic, so a step of the wall clock cannot reorder the record.
var epoch = time.Now()

func now() moment { return moment(epoch.UnixMicro() + time.Since(epoch).Microseconds()) }

// A span is when a call began and ended.
type span struct{ Start, End moment }

// A tag is the last 64 bits of a hash or a note id, which keeps records small.
type tag uint64

func tagOf(hash [32]byte) tag {
	return tag(binary.BigEndian.Uint64(hash[24:]) ^ binary.BigEndian.Uint64(hash[8:])) // an order's id ends in zeros
}

const (
	saved   = "saved"
	refused = "refused"
	inDoubt = "in_doubt"
	outside = -1 // the payer of a direct note
)

// An item is a payment. Its serial number is unique, and travels in the memo.
type item struct {
	Serial uint64
	Note   tag
	To     int
	Amount uint64
}

// A write is one try at sending or paying an item, and its answer.
type write struct {
	span
	item
	From    int
	Repeat  bool `json:",omitempty"`
	Visit   bool `json:",omitempty"` // a new client made it, in a sealed visit
	Lost    bool `json:",omitempty"` // this program kept back a knock of that visit, after the node had answered its ask
	wasLost func() bool
	Outcome string
	Killed  bool   `json:",omitempty"` // this program closed the writer before it had an answer
	Number  uint64 `json:",omitempty"` // of a saved payment's transition
	PaidAs  tag    `json:",omitempty"` // a saved payment's note
	Err     string `json:",omitempty"`

	Unreachable bool `json:",omitempty"` // the error said that no operator answered
}

// A step is a transition as its writer signed it. It may never commit.
type step struct {
	At             moment
	Partition      int
	Hash           tag
	Received, Paid []item
	Writer         int     // counts the writers that the partition has had
	Stamps         []stamp `json:",omitempty"` // of the received notes that have one
}

// A stamp is the transition that a note says paid it.
type stamp struct {
	Serial uint64
	Payer  int
	Number uint64
}

// A holding is a balance after a transition, as some client was told it.
type holding struct {
	By              string
	Partition       int
	Number, Balance uint64
}

// A fateRead is an answer to whether a note was consumed.
type fateRead struct {
	span
	Operator int
	Serial   uint64
	Consumed bool
}

// A link is a place in a chain.
type link struct {
	Number                  uint64
	Hash, Previous, SubRoot tag
}

// A sighting is a transition that some client was told is committed.
type sighting struct {
	At        moment
	By        string
	Partition int
	Number    uint64
	Hash      tag
}

type rootRead struct {
	span
	Operator int
	Leaves   []link
}

type inboxRead struct {
	span
	Operator, Partition int
	Serials             []uint64
}

// An ending is what one operator says about a partition after the drain.
type ending struct {
	Operator, Partition int
	Head                link
	Balance             uint64
	Waiting             int
}

// A fault is what the local mode did to the network.
type fault struct {
	span
	What string
}

// A record is all that the clients of one run sent and got back.
// Partitions are numbered: first the desks, in the account's order, then the vaults.
type record struct {
	Operators, Desks, Vaults int
	Contested                []int // desks with rival writers
	Plain                    []int // desks with one writer at a time, which does not set PrivateIDs
	Untimed                  bool  // the run waited for writes to go on, so their stalls are not judged
	Load                     span
	Outages                  []span // when there was certainly no majority
	Partial                  []span // when there was certainly none in some shards
	Faults                   []fault
	Bare                     []fault // when only three or four operators were up, and one had lately come back
	Writes                   []write
	Steps                    []step
	Sightings                []sighting
	Roots                    []rootRead
	Inboxes                  []inboxRead
	Holdings                 []holding
	Fates                    []fateRead
	EventLogs                map[int][]tag // of the partitions that kept one state folder
	Audits                   int
	BadReceipts, BadAudits   []string
	Unfinished               []string // what the drain could not do
	Chains                   [][]link // read after the drain
	Endings                  []ending
	Market                   marketRecord
	IDs                      idRecord
	Crossed                  [crossers]idRecord
	Careers                  []career
	Successions              []succession
	Rivals                   rivalRecord
	Copies                   []bool // of knocks that were sent later: whether the network had lost the original
	Gifts                    []gift
	Ring                     []ringWallet
	Veteran                  veteranRecord
	Hoard                    hoardRecord
	Burst                    *burstRecord

	mu sync.Mutex
}

// sharesIDs says whether a desk's writers allow that another state folder has their idempotency keys.
func (r *record) sharesIDs(desk int) bool {
	return slices.Contains(r.Contested, desk) || slices.Contains(r.Plain, desk)
}

func add[T any](r *record, list *[]T, entry T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, entry)
}

func (r *record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

func loadRecord(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	r := new(record)
	packed, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(packed).Decode(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a record: %w", path, err)
	}
	return r, nil
}
