package admin

import (
	"context"
	"io"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Checks each return why a process fails them, or nil.
type Checks struct{ Alive, Ready, Routable func(context.Context) error }

// Routes returns those that every admin port has: metrics, profiles and checks.
func Routes(metrics prometheus.Gatherer, checks Checks) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	mux.Handle("GET "+ProfilesPath, Profiles())
	mux.HandleFunc("GET /healthz", check(checks.Alive))
	mux.HandleFunc("GET /readyz", check(checks.Ready))
	mux.HandleFunc("GET /routez", check(checks.Routable))
	return mux
}

func check(test func(context.Context) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := test(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	}
}
