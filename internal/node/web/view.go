package web

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/outlook"
)

// A View is what the live page shows, as one node sees it. Rates are a second's, and span the operators that answer.
type View struct {
	Network   string     `json:"network"`
	Operator  int        `json:"operator"` // whose node this is
	Needed    int        `json:"needed"`   // for a majority
	Shards    int        `json:"shards"`
	Operators []Operator `json:"operators"`
	outlook.Refusals
	Tellers []outlook.Teller `json:"tellers"`

	Saved     float64  `json:"saved_per_s"`
	Paid      float64  `json:"paid_per_s"` // notes that transitions send
	Committed float64  `json:"committed_per_s"`
	AckP50    *float64 `json:"ack_p50_ms"` // null with no traffic
	AckP99    *float64 `json:"ack_p99_ms"`

	// Counted says that the mailboxes were counted in every shard. Otherwise some are missing, or deeper than they seem.
	Counted   bool      `json:"mailboxes_counted"`
	Mailboxes []Mailbox `json:"deepest_mailboxes"` // and all of the viewer's desks that have notes waiting
	Root      *Root     `json:"root,omitempty"`
	RootError string    `json:"root_error,omitempty"`
	// Closes has the encrypted notice on each chain that the viewer named, or null. It is left out unless all could be read.
	Closes [][]byte `json:"closes,omitempty"`

	Unvouched *Unvouched `json:"resumed_from_unproven_disks,omitempty"`
	Without   *Without   `json:"without,omitempty"` // only on the admin port

	ArchiveError string `json:"archive_error,omitempty"` // of this node, and likewise
	Handovers    int    `json:"handovers,omitempty"`     // that it has put into force, and likewise

	WebCertificate *Certificate `json:"web_certificate,omitempty"` // likewise

	MarkAgeMS *int64 `json:"recovery_mark_age_ms,omitempty"` // by the network's time, and likewise; absent if there is no mark
}

// A Certificate is the one that a node shows to browsers.
type Certificate struct {
	Expires time.Time `json:"expires"`
	Warning string    `json:"warning,omitempty"` // if that is near or past
}

// Without is what would be refused after a stop.
type Without struct {
	Node      outlook.Refusals   `json:"this_node"`
	Operators []outlook.Refusals `json:"each_operator"`

	// The shards of which no majority would have a whole copy.
	NodeScarce      int   `json:"scarce_without_this_node"`
	OperatorsScarce []int `json:"scarce_without_each_operator"`
}

// Unvouched says that shards have resumed, since the node started, from more disks that may be old than may be lost.
type Unvouched struct {
	At     time.Time `json:"at"`
	Shards int       `json:"shards"`
	Text   string    `json:"why"`
	Advice string    `json:"what_to_do"`
}

// An Operator is one operator's own word on how it is doing.
type Operator struct {
	Name     string  `json:"name"`
	Answers  bool    `json:"answers"`
	Voting   bool    `json:"voting"`
	Nodes    uint32  `json:"nodes"`
	Shards   uint32  `json:"current_shards"`
	Lag      uint64  `json:"lag"`
	Deepest  uint64  `json:"deepest_mailbox"`
	Estimate bool    `json:"deepest_is_estimate"`
	RootAge  uint64  `json:"root_age_ms"`
	DiskFull bool    `json:"disk_full"`
	Saved    float64 `json:"saved_per_s"`
	Paid     float64 `json:"paid_per_s"`
	WaitsFor string  `json:"waits_for,omitempty"` // why one of its nodes cannot vote by catching up alone
	outlook.Standing
	Storage

	Comparing bool `json:"comparing,omitempty"` // with its peers or its archive, since a guard has asked
	Advancing bool `json:"advancing,omitempty"` // in that comparison
}

// Storage is what an operator's nodes hold.
type Storage struct {
	HotBytes       uint64  `json:"store_bytes"`
	ArchiveBytes   uint64  `json:"archive_bytes"`
	Owed           uint64  `json:"owed_chains"` // of which its archive has lost some history
	ArchiveFailing bool    `json:"archive_failing"`
	SpareBytes     *uint64 `json:"disk_spare_bytes"`       // until the fullest disk declines notes; null if unknown
	DaysLeft       *uint64 `json:"disk_days_left"`         // of the disk that fills first; null if none is known to fill
	TooEarly       bool    `json:"disk_too_early_to_tell"` // a node started too lately to know whether its disk fills

	UnreadBytes uint64 `json:"archive_unread_bytes,omitempty"` // which its last check for a guard only listed
}

// A Mailbox is one in which notes wait.
type Mailbox struct {
	Notes    uint64          `json:"notes"`
	Estimate bool            `json:"estimate,omitempty"` // Notes is rounded, or may count copies
	Address  *format.Address `json:"address,omitempty"`
	Desk     *int            `json:"desk,omitempty"` // its place in the viewer's account
}

// A Root is an account's latest root.
type Root struct {
	Account string      `json:"account"`
	Height  uint64      `json:"height"`
	Hash    format.Hash `json:"hash"`
	Numbers []uint64    `json:"numbers"` // each partition's last transition under it
	Desks   []Desk      `json:"desks"`   // in the same order

	Version  uint64           `json:"version"` // of the account's members
	Auditors []format.Address `json:"auditors"`
}

// A Desk is a partition of the viewer's account.
type Desk struct {
	Address format.Address `json:"address"`
	Left    bool           `json:"left"`
	Teller  bool           `json:"teller,omitempty"`
}

// Redact leaves what the holder of a token may learn of mailboxes outside their own account.
func (v *View) Redact() {
	v.ArchiveError = ""
	for i, operator := range v.Operators {
		v.Operators[i].Deepest = Blur(operator.Deepest)
		v.Operators[i].Estimate = operator.Estimate || Blurs(operator.Deepest)
	}
	for i, box := range v.Mailboxes {
		if box.Desk == nil {
			v.Mailboxes[i] = Mailbox{Notes: Blur(box.Notes), Estimate: box.Estimate || Blurs(box.Notes)}
		}
	}
}

// Blurs reports whether Blur drops any digits, even zeros.
func Blurs(notes uint64) bool { return notes >= 100 }

// Blur keeps a depth's first two digits, so that a sender cannot pick out a deep mailbox by adding a few notes to it.
func Blur(notes uint64) uint64 {
	unit := uint64(1)
	for Blurs(notes / unit) {
		unit *= 10
	}
	return notes / unit * unit
}
