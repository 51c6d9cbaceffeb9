package status

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
)

// A node can miss a write or lose a pack, and not notice. So its copy is called whole only to a guard,
// once it has compared its replicas with a majority, and listed and read its archive, all after the guard asked.

// check has that done in one loop, and adds to its report what is left of it.
// The question's age is taken before the wait for the loop, whose clock may lag.
func (r *report) check(core *protocol.Core, age time.Duration) {
	r.uncompared = core.Uncompared(age)
	r.unlisted, r.advancing = core.Unlisted(age)
	r.advancing = r.advancing || r.uncompared.Len() > 0 && core.Advancing(age)
}

// noteCheck records when a guard asked, if this node's report shows that its copy has passed.
func (n *Node) noteCheck(r *report, asked time.Time) {
	if last := n.checked.Load(); n.judge(r.guarded(), r.wanted.Len()) == outlook.Unchecked && (last == nil || asked.After(*last)) {
		n.checked.Store(&asked)
	}
}

// checking reports whether some of a guard's check is left.
func (r *report) checking() bool { return r.uncompared.Len() > 0 || r.unlisted }

// guarded is the health that a guard goes by. Reports are shared with other viewers, so they stay as they are.
func (r *report) guarded() *wire.Health {
	health := r.Health
	health.Stance, health.ArchiveAiling = r.Stance.With(&wire.Stance{Shaky: r.uncompared}), r.ArchiveAiling || r.unlisted
	return &health
}

// judge is for this operator, or a node of it, that should hold so many shards.
func (n *Node) judge(h *wire.Health, shards int) outlook.Copy {
	return outlook.CopyOf(n.Network, int(n.Self.Operator), h, shards)
}

// judgeCopy gives the operator's nodes a moment for their checks.
// It also reports whether the copy lacks only a check that is getting on, and what the nodes hold.
func (n *Node) judgeCopy(ctx context.Context, asked time.Time) (judged outlook.Copy, advancing bool, held storage) {
	ctx, cancel := context.WithTimeout(ctx, majorityPatience)
	defer cancel()
	judged = outlook.Unknown
	_, going := loop.GetAll(ctx, n.Loops, func(*protocol.Core) bool { return true }) // since one may be stuck
	for ; going; going = pause.For(ctx, majorityPatience/100) {
		r := n.operatorReport(n.life, wish{guards: true, asked: asked})
		byItsWord := n.judge(&r.Health, n.Network.Shards)
		judged, advancing = n.judge(r.guarded(), n.Network.Shards).Checked(), r.advancing && byItsWord == outlook.Unchecked
		held = r.storage
		looking := judged == outlook.Ailing && r.storage.owed == 0 && !r.storage.failing
		if comparing := byItsWord == outlook.Unchecked && r.checking(); !looking && !comparing {
			break
		}
	}
	return judged, advancing, held
}
