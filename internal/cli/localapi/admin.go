package localapi

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"

	"noterelay.example/noterelay/internal/node/admin"
)

// An Admin is the port on which a service shows other machines its health and metrics, and nothing else.
// It is guarded like a node's admin port.
type Admin struct {
	Health, Metrics http.Handler
	Serving         atomic.Bool // without it, both paths answer 503
}

// Open serves until stop, which returns once the port is free.
func (a *Admin) Open(address string, log *slog.Logger) (stop func(), err error) {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", a.whileServing(a.Health))
	mux.Handle("GET /metrics", a.whileServing(a.Metrics))
	server, err := admin.Listen(address, mux)
	if err != nil {
		return nil, fmt.Errorf("open the admin port: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := server.Serve(ctx); err != nil {
			log.Error("the admin port has closed", "error", err)
		}
	}()
	return func() { cancel(); <-ended }, nil
}

func (a *Admin) whileServing(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !a.Serving.Load() {
			http.Error(w, "starting or stopping", http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	}
}
