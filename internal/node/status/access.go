package status

import (
	"fmt"
	"io"
	"net/http"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/web"
)

// WebRoutes serves the live page's figures to the holder of a token or a ticket, and tickets to the holder of a token.
func (n *Node) WebRoutes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(web.ViewRoute, n.admit(web.ViewerOf, n.serveView))
	mux.Handle(web.TicketRoute, n.admit(web.TokenOf, n.serveTicket))
	return mux
}

// admit passes on the requests whose token is good, has not lapsed and is within its rate.
// A node with no majority cannot learn of every revocation. It still shows its health, which is needed most then.
func (n *Node) admit(
	tokenOf func(*http.Request, *format.Network) (*format.Token, error),
	next func(http.ResponseWriter, *http.Request, *format.Token),
) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		token, err := tokenOf(r, n.Network)
		if err != nil {
			http.Error(w, err.Error(), http.StatusUnauthorized)
			return
		}
		n.Server.AwaitLists()
		learning := n.Server.Learning() // first, since the last list may revoke the token
		switch lapsed := n.Server.Lapsed(token); {
		case lapsed != nil:
			http.Error(w, lapsed.Error(), http.StatusUnauthorized)
		case learning:
			http.Error(w, "this node is catching up: fetching the revoked tokens", http.StatusServiceUnavailable)
		case !n.Server.Allow(token):
			http.Error(w, "the access token is over its rate", http.StatusTooManyRequests)
		default:
			next(w, r, token)
		}
	}
}

func (n *Node) serveView(w http.ResponseWriter, r *http.Request, token *format.Token) {
	view, _ := n.view(wish{})
	if err := n.addRoot(r, token, view); err != nil {
		view.RootError = plainly(err)
	}
	view.Redact()
	web.WriteJSON(w, view)
}

func (n *Node) serveTicket(w http.ResponseWriter, r *http.Request, token *format.Token) {
	life, err := time.ParseDuration(r.URL.Query().Get("for"))
	if err != nil || life <= 0 || life > web.MaxTicketLife {
		http.Error(w, fmt.Sprintf("ask for a time of at most %v, as in ?for=1h", web.MaxTicketLife), http.StatusBadRequest)
		return
	}
	ticket, err := web.NewTicket(n.Network, n.Key, *token, time.Now().Add(life))
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnauthorized)
		return
	}
	_, _ = io.WriteString(w, ticket.String())
}
