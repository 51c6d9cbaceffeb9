// Package tellerd is the process behind `teller run`: the hosts of several tellers, with one log and one admin port.
package tellerd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/teller"
)

// A Config says what to run. Run sets the hosts' callbacks.
type Config struct {
	Hosts        []*teller.Host
	Admin        string // host:port, or ""
	TokenExpires format.Expiry
	Log          *slog.Logger
}

// Run returns nil when ctx ends, and an error once no teller is left. One that ends, say with a replaced key, stops no other.
func Run(ctx context.Context, config Config) error {
	m := newMonitor(config)
	if config.Admin != "" {
		stop, err := m.admin.Open(config.Admin, config.Log)
		if err != nil {
			return err
		}
		defer stop()
	}
	var running sync.WaitGroup
	failures := make([]error, len(config.Hosts))
	for i, host := range config.Hosts {
		log, counts := config.Log.With("teller", host.Key.Address()), m.add(host)
		host.Options.OnCommit = counts.commit
		host.OnActive = func(w *client.Writer) {
			counts.takeovers.Inc()
			log.Info("active", "transition", w.State().Number)
		}
		host.OnRestated = func(r client.Restated) {
			log.Warn("restated what a recovery had lost", "key", r.Key, "controls", r.Controls, "words", r.Words)
		}
		host.OnStandby = func(cause error) {
			switch {
			case cause == nil:
				log.Info("standing by")
			case errors.Is(cause, client.ErrUnreconciled):
				log.Error("waiting until 'noterelay reconcile' has run with this teller's key", "cause", cause)
			default:
				log.Warn("standing by", "cause", cause)
			}
		}
		running.Go(func() {
			if err := host.Run(ctx); ctx.Err() == nil {
				log.Error("this host has given the teller up", "error", err)
				failures[i] = fmt.Errorf("teller %v: %w", host.Key.Address(), err)
			}
		})
	}
	m.admin.Serving.Store(true)
	running.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return errors.Join(failures...)
}
