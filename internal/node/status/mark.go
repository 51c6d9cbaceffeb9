package status

import "noterelay.example/noterelay/internal/protocol"

// markAge is how many milliseconds ago the last recovery was marked. It is nil if none was, or the network's time is not known.
func markAge(core *protocol.Core) *int64 {
	now, marked := core.NetworkTime(), core.Mark().Fence
	if now == 0 || marked == 0 {
		return nil
	}
	return new(int64(now) - int64(marked))
}
