package host

// Fit returns a limit on memory, in bytes, lowered to a tenth of what the node may use if that is less.
func (h *Host) Fit(bytes int) int {
	if h.Memory == 0 {
		return bytes
	}
	return min(bytes, h.Memory/10)
}

// The caches are sized for plenty of memory, and shrink no further than to suit the least that a working loop has.
// With less, what a loop needs however small its caches are would be most of its share.
const (
	plentyOfMemory = 1 << 30
	LeastMemory    = 32 << 20
)

// Scale returns the size of a cache, lowered in proportion if the loop plans with less than plenty.
// A queue goes by Fit instead, since it is empty except in an overload.
func (h *Host) Scale(size int) int {
	if h.OwnMemory == 0 || h.OwnMemory >= plentyOfMemory {
		return size
	}
	return size * max(h.OwnMemory, LeastMemory) / plentyOfMemory
}

// MajorityHasRoom reports whether a note could get a receipt, as far as the operators' disks go.
// If not, each attempt would only leave another copy on the disks that still have room.
func (h *Host) MajorityHasRoom(s *Replica) bool {
	full, able := 0, 1
	if h.Full {
		full, able = 1, 0
	}
	for operator := range h.Operators() {
		switch home := h.Home(operator, s.ID); {
		case !h.Others(operator):
		case h.peer(home).full:
			full++
		case !h.Silent(home) && h.Votes(home, s.ID):
			able++
		}
	}
	return full == 0 || able >= h.Net.Majority()
}

// TurnedDownKey holds when the node last had no room to begin one of some chains.
func TurnedDownKey(slot uint64) Key { return tableNode.Key(20).Uint(slot) }
