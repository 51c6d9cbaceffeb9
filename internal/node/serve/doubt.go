package serve

import (
	"context"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Revocations and handovers end tokens, and are kept in files beside the store. The store counts what those hold.
// If one is damaged or holds less, the node is in doubt: its lists count for nobody until it has learnt them again.
// Nor do they count while the store itself may be old.

// Judge compares the files with the counts in the store, and has each save update those until ctx ends.
// Call it before the loop runs, so that the doubt is saved in the same round as the verdict on the disk.
func (r *Revocations) Judge(ctx context.Context, handoversDamaged bool) {
	l := r.server.Loop
	was := l.BesideAtStart()
	now := host.Beside{Revocations: uint32(r.Len()), Handovers: uint32(r.server.Network.Generation())}
	short := now.Revocations < was.Revocations || now.Handovers < was.Handovers
	if short {
		r.server.Log.Warn("the data folder has lost revoked tokens or handovers; fetching them from the peers before serving")
	}
	now.Doubted = was.Doubted || short || handoversDamaged || r.doubted.Load()
	r.doubted.Store(now.Doubted)
	r.unproven.Store(true)
	l.Post(r.noteStore)
	judged, saveFile := l.EditBeside(func(b *host.Beside) { *b = now }), r.save
	r.save = func() error {
		if err := await(ctx, judged); err != nil { // or a whole file could replace the only sign of damage
			return err
		}
		count, learnt := uint32(r.Len()), r.learnt // first, since the file must hold no less
		if err := saveFile(); err != nil {
			return err
		}
		if learnt && handoversDamaged {
			r.server.Peers.RewriteHandovers()
			handoversDamaged = false
		}
		return await(ctx, l.EditBeside(func(b *host.Beside) { b.Revocations, b.Doubted = count, b.Doubted && !learnt }))
	}
}

// noteStore finds out whether the store may be an old copy, which it may if none of its replicas is current.
func (r *Revocations) noteStore(core *protocol.Core) {
	replicas := slices.Collect(core.Shards)
	r.unproven.Store(len(replicas) > 0 && !slices.ContainsFunc(replicas, (*host.Replica).Current))
}

func (r *Revocations) inDoubt() bool {
	return r.doubted.Load() || r.unproven.Load() && r.server.Unsure() != nil
}

func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// endDoubt says that the node has learnt the lists. They count again once they are saved.
func (r *Revocations) endDoubt() {
	if !r.doubted.Load() {
		return
	}
	r.saving.Lock()
	defer r.saving.Unlock()
	r.learnt = true
	if err := r.flush(); err != nil {
		r.server.Log.Warn("cannot save the revoked tokens", "error", err)
	}
}

// answerIf makes the answer to a topic that is only for nodes in doubt, or only for the others.
// So a peer of an earlier release, which counts any answer that it gets, gets none from a node in doubt.
func (r *Revocations) answerIf(doubted bool) func(context.Context, wire.NodeID, []byte) codec.Value {
	return func(ctx context.Context, from wire.NodeID, question []byte) codec.Value {
		fits := r.inDoubt() == doubted // first, since the answer must be no older
		if answer := r.answerOffer(ctx, from, question); fits {
			return answer
		}
		return nil
	}
}
