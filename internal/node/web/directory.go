package web

import "net/http"

// WithDirectory adds /directory.json to the pages. With no text, that answers 204.
func WithDirectory(pages http.Handler, directory func() []byte) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", pages)
	mux.HandleFunc("GET /directory.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		text := directory()
		if text == nil {
			w.WriteHeader(http.StatusNoContent)
		}
		_, _ = w.Write(text) // fails only if the caller has gone
	})
	return withHeader("X-Content-Type-Options", "nosniff", mux)
}
