package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"noterelay.example/noterelay/internal/files/loopback"
)

// ProfilesPath is where `go tool pprof` expects a program's profiles.
const ProfilesPath = "/debug/pprof/"

const maxProfile = 64 << 20

// Profiles serves Go's profiles to this machine alone. They cost CPU, and
// the port may be open to a whole network for its metrics.
func Profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc(ProfilesPath, pprof.Index)
	mux.HandleFunc(ProfilesPath+"profile", pprof.Profile)
	mux.HandleFunc(ProfilesPath+"trace", pprof.Trace)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !loopback.Is(r.RemoteAddr) {
			http.Error(w, "profiles are served only over loopback: ask from the node's own machine", http.StatusForbidden)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// CPUProfile profiles the node for about this long, in whole seconds.
func (c Client) CPUProfile(ctx context.Context, length time.Duration) ([]byte, error) {
	path := fmt.Sprintf("%sprofile?seconds=%.0f", ProfilesPath, max(1, length.Seconds()))
	return c.exchange(ctx, http.MethodGet, path, nil, maxProfile)
}

// HeapProfile returns what the node holds, and all that it has allocated.
func (c Client) HeapProfile(ctx context.Context) ([]byte, error) {
	return c.exchange(ctx, http.MethodGet, ProfilesPath+"heap", nil, maxProfile)
}
