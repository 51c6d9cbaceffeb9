package books

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// shown is how many items of each list a Summary has.
const shown = 16

// News is what the live page shows of one auditor's closes.
type News struct {
	*Summary          // of the last that has ended, or nil
	Open     *Summary `json:"open,omitempty"` // a later one that has not
}

// A Summary is the start of a verdict, with all that qualifies it.
type Summary struct {
	Time   time.Time       `json:"time"`
	Height uint64          `json:"height"`
	Totals json.RawMessage `json:"totals"`
	Faults []Fault         `json:"faults"`
	Whole  bool            `json:"whole"` // neither list is cut
	// Caveats is nil in the notice of an earlier release.
	Caveats *Caveats `json:"caveats,omitempty"`
}

// Caveats are what a close has not shown.
type Caveats struct {
	Version    uint64           `json:"version"`  // of the account, whose later auditors may know better
	Expected   bool             `json:"expected"` // its totals were compared with the banks' figures
	Abandoned  int              `json:"abandoned"`
	Accepted   int              `json:"accepted"`
	Losses     int              `json:"losses,omitempty"`
	CannotTell bool             `json:"cannot_tell"`
	Doubts     []string         `json:"doubts,omitempty"` // the first of what a close that has not ended cannot confirm
	Waits      int              `json:"waits"`
	WaitsFor   []format.Address `json:"waits_for"` // the first of those
}

// Add takes in a verdict on a call. One that has not ended leaves the last that has, and keeps
// the faults of those that were given up since. So it hides no fault.
func (n *News) Add(call *Call, v *Verdict, expected bool) (err error) {
	faults := slices.Clone(v.Faults)
	if n.Open != nil && !v.IsClosed() {
		for _, earlier := range n.Open.Faults {
			if !slices.ContainsFunc(faults, func(f Fault) bool { return f.Text == earlier.Text }) {
				faults = append(faults, earlier)
			}
		}
	}
	s := &Summary{Time: v.Time, Height: v.Height, Faults: firstOf(faults), Whole: max(len(v.Totals), len(faults)) <= shown}
	s.Caveats = &Caveats{
		Version: call.Account.Version(), Expected: expected, Abandoned: len(v.Abandoned), Accepted: len(v.Accepted),
		Losses: len(v.Losses), CannotTell: len(v.Doubts) > 0 && v.IsAnswered(), Waits: len(v.Waits), WaitsFor: []format.Address{},
	}
	for _, wait := range firstOf(v.Waits) {
		s.Caveats.WaitsFor = append(s.Caveats.WaitsFor, wait.Member)
	}
	for _, doubt := range firstOf(v.Doubts) {
		s.Caveats.Doubts = append(s.Caveats.Doubts, doubt.Text)
	}
	for i := range s.Faults {
		s.Faults[i].Members = nil
	}
	totals := firstOf(v.Totals)
	for i := range totals {
		totals[i].Sources = nil
	}
	s.Totals, err = json.Marshal(totals)
	if v.IsClosed() {
		*n = News{Summary: s}
	} else if n.Summary == nil || !n.Time.Equal(s.Time) { // another machine may just have ended this very close
		n.Open = s
	}
	return err
}

func firstOf[T any](list []T) []T { return slices.Clone(list[:min(len(list), shown)]) }

// A Notice is News as JSON, behind its nonce, under AES-256-GCM.
type Notice []byte

// Code implements codec.Value.
func (n *Notice) Code(c *codec.Coder) { c.Bytes((*[]byte)(n), 128<<10) }

func (l *Link) noticeBox() (cipher.AEAD, error) {
	block, _ := aes.NewCipher(l.NoticeSecret[:]) // fails only for another length
	return cipher.NewGCMWithRandomNonce(block)
}

// Seal encrypts news for the link's reader.
func (l *Link) Seal(news *News) (Notice, error) {
	text, err := json.Marshal(news)
	if err != nil {
		return nil, err
	}
	box, err := l.noticeBox()
	if err != nil {
		return nil, err
	}
	return box.Seal(nil, nil, text, nil), nil
}

// Open undoes Seal.
func (l *Link) Open(notice Notice, news *News) error {
	box, err := l.noticeBox()
	if err != nil {
		return err
	}
	text, err := box.Open(nil, nil, notice, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, news)
}
