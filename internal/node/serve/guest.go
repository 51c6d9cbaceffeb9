package serve

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/node/parcel"
	"noterelay.example/noterelay/internal/transport"
)

// A guest is the line to a client of a gateway.
//
// The loop can make replies faster than a link carries them. They then wait here, where
// the guests take turns, and where one that asks for too much can be dropped alone.
type guest struct {
	gateway *gateway
	number  uint64
	client  *client
	waiting []parcel.Parcel
	held    int // bytes of those
}

func (v *guest) Write(frame []byte) bool {
	v.send(parcel.Frame, frame)
	return v.client.attached
}

func (v *guest) Finish() { v.send(parcel.Finish, nil) }

// Spend does nothing, since the gateway has counted that.
func (*guest) Spend(int) {}

func (v *guest) send(kind parcel.Kind, data []byte) {
	g := v.gateway
	switch {
	case !v.client.attached:
		return
	case len(v.waiting) > 0:
	case g.HasRoom():
		g.Put(kind, v.number, data)
		return
	default:
		g.waiting = append(g.waiting, v)
	}
	v.waiting = append(v.waiting, parcel.Parcel{Kind: kind, Data: slices.Clone(data)})
	v.hold(len(data))
	for int64(g.held) > min(transport.MaxUnsent, g.station.server.QueueBytes) {
		heaviest := slices.MaxFunc(g.waiting, func(a, b *guest) int { return cmp.Compare(a.held, b.held) })
		heaviest.end()
		g.Put(parcel.End, heaviest.number, nil)
	}
}

func (v *guest) hold(bytes int) {
	v.held += bytes
	v.gateway.held += bytes
}

func (v *guest) end() {
	g := v.gateway
	delete(g.guests, v.number)
	if len(v.waiting) > 0 {
		g.waiting = slices.DeleteFunc(g.waiting, func(other *guest) bool { return other == v })
		v.waiting = nil
		v.hold(-v.held)
	}
	v.client.End()
}

// Drained implements transport.Handler.
func (g *gateway) Drained() {
	for len(g.waiting) > 0 && g.HasRoom() {
		v := g.waiting[0]
		next := v.waiting[0]
		g.waiting, v.waiting = g.waiting[1:], slices.Delete(v.waiting, 0, 1)
		if len(v.waiting) > 0 {
			g.waiting = append(g.waiting, v)
		}
		v.hold(-len(next.Data))
		g.Put(next.Kind, v.number, next.Data)
	}
}
