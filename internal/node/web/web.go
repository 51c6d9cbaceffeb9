// Package web is what a node shows to browsers, apart from the client protocol:
// the live page, which is served as it is written, and the wallet.
package web

import (
	"embed"
	"encoding/hex"
	"encoding/json"
	"io/fs"
	"net/http"
	"slices"

	"noterelay.example/noterelay/internal/files/loopback"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/ts"
)

//go:embed page
var page embed.FS

// livePolicy lets the live page load only its own files. The wallet states its own.
const livePolicy = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'"

// OwnAnswer is the header by which a node's answers are told from those of a proxy whose node is gone.
const OwnAnswer = "Noterelay-Node"

// The routes that a running node answers.
const (
	ViewRoute   = "GET /live.json"
	TicketRoute = "POST /ticket"
)

// An operatorCard is a seat's present name and URLs, and its founder's key, which the network's id covers.
type operatorCard struct {
	Name string         `json:"name"`
	Key  format.Address `json:"key"`
	Web  []string       `json:"web"`
}

// Handler serves the pages of one node. It leaves the live page's View, and tickets for it, to figures.
func Handler(network *format.Network, figures http.Handler) http.Handler {
	live, _ := fs.Sub(page, "page") // fails only for a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /", withHeader("Content-Security-Policy", livePolicy, fileServer(live)))
	mux.Handle("GET /wallet/", withHeader(OwnAnswer, "1", fileServer(ts.Wallet)))
	mux.Handle(ViewRoute, withHeader(OwnAnswer, "1", figures))
	mux.Handle(TicketRoute, figures)
	mux.HandleFunc("GET /network.json", func(w http.ResponseWriter, _ *http.Request) {
		var cards []operatorCard
		handovers := network.Handovers()
		for seat, o := range network.Seats() {
			cards = append(cards, operatorCard{o.Name, network.Operators[seat].Key, slices.DeleteFunc(append([]string{}, o.Web...), loopback.Exposes)})
		}
		w.Header().Set("Access-Control-Allow-Origin", "*")
		description := map[string]any{
			"id": network.ID, "name": network.Name, "shards": network.Shards, "operators": cards,
			"trusted_accounts": append([]format.Hash{}, network.Trusted...),
			"handovers":        hex.EncodeToString(codec.Encode(&handovers)),
		}
		if len(network.Tellers) > 0 {
			description["tellers"] = network.Tellers
		}
		WriteJSON(w, description)
	})
	return withHeader("X-Frame-Options", "DENY", withHeader("X-Content-Type-Options", "nosniff", mux))
}

func withHeader(name, value string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(name, value)
		next.ServeHTTP(w, r)
	})
}

// WriteJSON answers a request with value.
func WriteJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(value) // fails only if the caller has gone
}
