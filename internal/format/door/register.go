package door

import "encoding/binary"

// FreshFor is how far a visit's date may be from the door's clock, either way.
const FreshFor Time = 10_000

func fresh(date, now Time) bool { return max(date, now)-min(date, now) <= FreshFor }

// A register remembers each visit for as long as its date could pass. That is at most twice FreshFor after
// it did pass, and an entry outlives one whole turn. One clock decides both, so no other clock matters.
type register struct {
	young, old     map[uint64]struct{}
	turned, latest Time
}

// admit reports whether a visit is fresh and new, and then records it.
func (r *register) admit(enc [32]byte, date, now Time) bool {
	r.latest = max(r.latest, now) // the caller may have read the clock before the last turn
	if r.young == nil || r.latest-r.turned > 2*FreshFor {
		r.young, r.old, r.turned = make(map[uint64]struct{}, len(r.young)), r.young, r.latest
	}
	name := binary.LittleEndian.Uint64(enc[:]) // two visits with one name would only cost the second a retry
	_, inYoung := r.young[name]
	_, inOld := r.old[name]
	if inYoung || inOld || !fresh(date, r.latest) {
		return false
	}
	r.young[name] = struct{}{}
	return true
}
