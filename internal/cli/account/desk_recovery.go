package account

import (
	"errors"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

// outwaitRecovery reports whether a recovery has stopped a desk, and then returns once it may start again.
// Reconciling fences a desk that has not noticed, and a folder with lost transitions stops one before it can.
func outwaitRecovery(s *session.Session, cfg *deskd.Config, here client.Presence, stopped error) (again bool, _ error) {
	ctx := s.Cmd.Context()
	if !errors.Is(stopped, client.ErrUnreconciled) {
		if !errors.Is(stopped, client.ErrFenced) && !errors.Is(stopped, client.ErrAstray) {
			return false, stopped
		}
		if state, err := s.Reconciliation(ctx, s.Key); err != nil || !state.Due && !state.Fresh {
			return false, stopped
		}
	}
	cfg.Log.Error("waiting until 'noterelay reconcile' has run with this desk's key", "cause", client.ErrUnreconciled)
	if done, err := s.Reconcile(ctx, s.Key, client.ReconcileOptions{RestateOnly: true}); err != nil {
		cfg.Log.Warn("cannot tell whether the recovery has lost this key's replacement", "error", err)
	} else if done.Restated.Key {
		cfg.Log.Warn("the recovery had lost this key's replacement, so the earlier keys were stopped again")
	}
	before, _ := s.Presence(ctx, s.Key) // if that fails, the desk yields to any that is announced
	if err := s.AwaitReconciled(ctx, s.Key); ctx.Err() != nil {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// A desk that is starting takes over from the one that was announced before. One that ran does not come back.
	now, err := s.Presence(ctx, s.Key)
	if err != nil {
		return false, err
	} else if now.Host != "" && now != here && (now != before || now.Since.After(here.Since)) {
		return false, client.ErrFenced
	}
	aside, err := s.SetAsideIfAstray(ctx, s.Key, cfg.Writer.State)
	if aside != "" {
		cfg.Log.Warn("the state folder had lost transitions, so its history was set aside", "path", aside)
	}
	return err == nil, err
}
