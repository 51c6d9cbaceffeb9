package gateway

import (
	"bufio"
	"bytes"
	"net/http"
	"net/http/httputil"
	"slices"

	"noterelay.example/noterelay/internal/node/parcel"
	"noterelay.example/noterelay/internal/node/web"
)

const mostPages = 256 // that one link may wait for

// Pages serves the pages that a node does. It asks one for the live figures, tickets and the directory.
func (g *Gateway) Pages() http.Handler {
	fromNode := &httputil.ReverseProxy{
		Transport: g,
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.Body, r.Out.ContentLength = nil, 0 },
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			w.Header().Del(web.OwnAnswer)
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
	mux := http.NewServeMux()
	mux.Handle("/", web.Handler(g.Network, fromNode))
	mux.Handle("GET /directory.json", fromNode)
	return mux
}

// RoundTrip implements http.RoundTripper, over a link.
func (g *Gateway) RoundTrip(r *http.Request) (*http.Response, error) {
	var request bytes.Buffer
	if err := r.Write(&request); err != nil {
		return nil, err
	}
	l, answer := g.pick(), make(chan []byte, 1)
	if l == nil || !l.counter.Post(func() { l.askPage(request.Bytes(), answer) }) {
		return nil, errNoNode
	}
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case response, answered := <-answer:
		if !answered {
			return nil, errNoNode
		}
		return http.ReadResponse(bufio.NewReader(bytes.NewReader(response)), r)
	}
}

func (l *link) askPage(request []byte, answer chan<- []byte) {
	if !l.HasRoom() || len(l.pages) >= mostPages {
		close(answer)
		return
	}
	l.last++
	l.pages[l.last] = answer
	l.Put(parcel.Page, l.last, request)
}

func (l *link) takePage(p parcel.Parcel) {
	if answer := l.pages[p.Session]; answer != nil {
		delete(l.pages, p.Session)
		answer <- slices.Clone(p.Data)
	}
}
