package status

import (
	"errors"
	"net/http"
	"strconv"

	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/protocol"
)

// markAge is how many milliseconds ago the last recovery was marked, by the loop that knows the latest.
// It is nil if none was, or the network's time is not known.
func (n *Node) markAge() (least *int64) {
	ages, _ := loop.GetAll(n.life, n.Loops, func(core *protocol.Core) *int64 { // a node that is stopping gives none
		now, marked := core.NetworkTime(), core.Mark().Fence
		if now == 0 || marked == 0 {
			return nil
		}
		return new(int64(now) - int64(marked))
	})
	for _, age := range ages {
		if age != nil && (least == nil || *age < *least) {
			least = age
		}
	}
	return least
}

func (n *Node) serveMark(r *http.Request) (any, error) {
	wanted, err := strconv.ParseUint(r.URL.Query().Get("wanted"), 10, 64)
	if err != nil {
		return nil, errors.New("the command is of another release than the node")
	}
	marking, err := n.Server.AgreeToMark(r.Context(), wanted)
	if err == nil && wanted == 0 {
		n.Log.Warn("the administrator agrees to mark a recovery")
	}
	return marking, err
}

func (n *Node) serveSpreadMark(r *http.Request) (any, error) { return n.Server.SpreadMark(r.Context()) }
