// Package workload reads benchmark descriptions, and turns them into seeded
// plans of traffic and faults. workloads/README.md lists the keys.
package workload

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/pause"
)

// Seconds is a length of time, or a time since the clock started.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(math.Round(float64(s) * 1e9)) }

// Reach waits until a clock that starts at start shows s. It reports false if ctx ends first.
func (s Seconds) Reach(ctx context.Context, start time.Time) bool {
	return pause.For(ctx, time.Until(start.Add(s.Duration())))
}

// A Workload describes one run: its population, its traffic and its faults.
type Workload struct {
	Name             string  `json:"name"`
	Seed             uint64  `json:"seed"`
	Duration         Seconds `json:"duration_s"`
	Operators        int     `json:"operators"`
	NodesPerOperator int     `json:"nodes_per_operator"`
	Desks            int     `json:"desks"`
	Tellers          int     `json:"tellers,omitempty"` // an opaque run has none, whatever this says
	Wallets          int     `json:"wallets"`
	Shoppers         int     `json:"shoppers,omitempty"`
	UnbackedShare    float64 `json:"unbacked_share,omitempty"`
	Money            *Money  `json:"money,omitempty"`
	Visits           *Visits `json:"visits,omitempty"`

	Rate       []Step    `json:"rate"`
	InFlight   int       `json:"in_flight"`
	Mix        *Mix      `json:"mix"`
	DeskZipf   float64   `json:"desk_zipf"`
	WalletZipf float64   `json:"wallet_zipf"`
	Payloads   []Payload `json:"payload_bytes"`
	Opaque     bool      `json:"opaque"`

	NotesPerRequest       int `json:"notes_per_request"`
	DeskNotesPerRequest   int `json:"desk_notes_per_request"`
	MaxNotesPerTransition int `json:"max_notes_per_transition"`

	Connections        int     `json:"connections"`
	ReconnectsPerS     float64 `json:"reconnects_per_s"`
	PollsPerS          float64 `json:"polls_per_s"`
	WalletCollectShare float64 `json:"wallet_collect_share"`
	WalletCollectAt    Seconds `json:"wallet_collect_at_s"`
	WalletsOnline      int     `json:"wallets_online,omitempty"`
	StalledReaders     int     `json:"stalled_readers"`

	DuplicateShare float64        `json:"duplicate_share"`
	LateDuplicates LateDuplicates `json:"late_duplicates"`
	Retry          *Retry         `json:"retry"`

	Backlog       []Backlog      `json:"backlog"`
	WalletBacklog *WalletBacklog `json:"wallet_backlog,omitempty"`
	History       *History       `json:"history,omitempty"`
	HotWindowS    int            `json:"hot_window_s,omitempty"` // 0 leaves the nodes their default
	OperatorRTT   [][]float64    `json:"operator_rtt_ms"`
	Events        []Event        `json:"events"`
	Soak          *Soak          `json:"soak"`

	// Unsupported lists the keys of the file that nothing here knows.
	Unsupported []string `json:"-"`
}

// A Step sets the rate from its time until the next step's.
type Step struct {
	At        Seconds `json:"at_s"`
	NotesPerS float64 `json:"notes_per_s"`
	HotDesk   int     `json:"hot_desk"` // swaps popularity with desk 0
}

// Mix holds the shares of the kinds of note.
type Mix struct {
	WalletToDesk float64 `json:"wallet_to_desk"`
	DeskToWallet float64 `json:"desk_to_wallet"`
	DeskToDesk   float64 `json:"desk_to_desk"`
	WalletPays   float64 `json:"wallet_pays,omitempty"`
	WalletTakes  float64 `json:"wallet_takes,omitempty"`
}

// Spending is the share of the kinds by which shoppers spend.
func (m *Mix) Spending() float64 { return m.WalletPays + m.WalletTakes }

// A Payload is one size of note, and how often it is drawn.
type Payload struct {
	Bytes  int     `json:"bytes"`
	Weight float64 `json:"weight"`
}

// LateDuplicates says which share of the direct notes is sent again, and when.
type LateDuplicates struct {
	Share float64 `json:"share"`
	After Seconds `json:"after_s"`
}

// Retry makes a sender with no answer resend through the next operator.
type Retry struct {
	AfterMS  float64 `json:"after_ms"`
	Attempts int     `json:"attempts"`
}

// A Backlog is sent to a desk before the clock starts.
type Backlog struct {
	Desk  int `json:"desk"`
	Notes int `json:"notes"`
}

// A WalletBacklog waits for the wallets, evenly, before the clock starts.
type WalletBacklog struct {
	Notes int `json:"notes"`
}

// Money makes the shoppers' balances finite.
type Money struct {
	Desks      int     `json:"desks"` // that pay each backed shopper before the clock starts
	Payout     uint64  `json:"payout"`
	Price      uint64  `json:"price"`
	TwiceShare float64 `json:"twice_share"`
}

// Visits has wallets connect anew for each thing that they do.
type Visits struct {
	KeyOnlyShare float64 `json:"key_only_share"`
	DropShare    float64 `json:"drop_share"`
}

// History is what the network has been through before the clock starts.
type History struct {
	Payments    int     `json:"payments"`
	Age         Seconds `json:"age_s"`
	RepeatShare float64 `json:"repeat_share"`
}

// An Action is what an Event does.
type Action string

// The actions on nodes, on desks, and on tellers.
const (
	Kill     Action = "kill"
	Pause    Action = "pause"
	Isolate  Action = "isolate"
	Wipe     Action = "wipe"
	Rollback Action = "rollback"
	Slow     Action = "slow"
	Churn    Action = "churn"

	DeskOffline Action = "desk_offline"
	DeskCrash   Action = "desk_crash"
	DeskWipe    Action = "desk_wipe"
	DeskTwin    Action = "desk_twin"

	TellerCrash Action = "teller_crash"
)

// An Event is a fault that begins at one time, and is undone after another.
type Event struct {
	At  Seconds  `json:"at_s"`
	Do  Action   `json:"do"`
	For *Seconds `json:"for_s,omitempty"` // nil lasts until the clock stops

	Operator     *int    `json:"operator,omitempty"`
	Node         *int    `json:"node,omitempty"` // nil means all the operator's nodes
	LoseUnsynced bool    `json:"lose_unsynced,omitempty"`
	DiskAge      Seconds `json:"disk_age_s,omitempty"`
	DiskMiBPerS  float64 `json:"disk_mib_s,omitempty"`
	LossPercent  float64 `json:"loss_percent,omitempty"`
	NodesPerS    float64 `json:"nodes_per_s,omitempty"`
	Desk         *int    `json:"desk,omitempty"`
	Teller       *int    `json:"teller,omitempty"`

	// Drawn marks an event that a Soak chose. One that loses data must wait
	// while that would leave more than a minority of operators without theirs.
	Drawn bool `json:"-"`
}

// OnNodes reports whether the event hits the operators, and not their clients.
func (e Event) OnNodes() bool { return e.Desk == nil && e.Teller == nil }

func (e Event) String() string {
	text := string(e.Do)
	if e.LoseUnsynced {
		text += " (power cut)"
	}
	if e.Operator != nil {
		text += fmt.Sprint(" operator ", *e.Operator)
	}
	if e.Node != nil {
		text += fmt.Sprint(" node ", *e.Node)
	}
	if !e.OnNodes() {
		text += fmt.Sprint(" ", *cmp.Or(e.Desk, e.Teller))
	}
	return text
}

// Rand returns one of the streams of random numbers that the workload's seed fixes.
func (w *Workload) Rand(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(w.Seed, stream)) }

// End is when e is undone, which is when the clock stops at the latest.
func (w *Workload) End(e Event) Seconds {
	if e.For == nil {
		return w.Duration
	}
	return min(e.At+*e.For, w.Duration)
}

// Unbacked is how many shoppers make their money up. They come first.
func (w *Workload) Unbacked() int { return int(math.Ceil(w.UnbackedShare * float64(w.Shoppers))) }

// Offered is about how many notes the rate steps offer. It is 0 for a closed loop.
func (w *Workload) Offered() (notes float64) {
	end := w.Duration
	for _, step := range slices.Backward(w.Rate) {
		if step.At < end {
			notes += float64(end-step.At) * step.NotesPerS
			end = step.At
		}
	}
	return notes
}

// WalletWritesPerNote is about how many payments and collections of wallets there are for each note offered.
func (w *Workload) WalletWritesPerNote() float64 {
	m := w.Mix
	return (m.Spending() + m.DeskToWallet*w.WalletCollectShare) / (m.WalletToDesk + m.DeskToWallet + m.DeskToDesk + m.Spending())
}

// HighestRate is that of the busiest step. It is 0 for a closed loop.
func (w *Workload) HighestRate() (highest float64) {
	for _, step := range w.Rate {
		highest = max(highest, step.NotesPerS)
	}
	return highest
}

// Hold replaces the rate steps with one steady rate. Polls and reconnects
// keep the proportion to the notes that they had at the highest step.
func (w *Workload) Hold(notesPerS float64) {
	if highest := w.HighestRate(); highest > 0 {
		w.PollsPerS *= notesPerS / highest
		w.ReconnectsPerS *= notesPerS / highest
	}
	w.InFlight = 0
	w.Rate = []Step{{NotesPerS: notesPerS}}
}

// NeedsMachine reports whether the nodes need a faulty network or disk under them.
func (w *Workload) NeedsMachine() bool {
	for _, e := range w.Events {
		if e.Do == Isolate || e.Do == Slow || e.LoseUnsynced {
			return true
		}
	}
	return w.OperatorRTT != nil
}
