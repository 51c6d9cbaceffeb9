package web

import (
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format"
)

const (
	pageHeadStart = time.Second // before the next page is asked too
	pagesPatience = 4 * time.Second
	pageGoodFor   = 5 * time.Second
)

// WalletPages finds a wallet page that is up, for a shop's links. Any goroutine may use the zero value.
type WalletPages struct {
	mu     sync.Mutex
	page   string
	looked time.Time
}

// Up returns the first of the operators' pages that answers promptly, or the first of all if none does.
// It is "" if they have none.
func (w *WalletPages) Up(ctx context.Context, network *format.Network) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.looked) < pageGoodFor {
		return w.page
	}
	var pages []string
	for _, operator := range network.Seats() {
		for _, page := range pagesOf(operator) {
			pages = append(pages, page.ResolveReference(&url.URL{Path: "wallet/"}).String())
		}
	}
	if len(pages) > 0 {
		w.page, w.looked = firstUp(ctx, pages), time.Now()
	}
	return w.page
}

func firstUp(ctx context.Context, pages []string) string {
	ctx, cancel := context.WithTimeout(ctx, pagesPatience)
	defer cancel()
	answers := make(chan string, len(pages))
	for asked, open := 0, 0; len(pages) > 1 && (asked < len(pages) || open > 0); {
		var next <-chan time.Time
		if asked < len(pages) {
			go func(page string) { answers <- ifUp(ctx, page) }(pages[asked])
			asked, open, next = asked+1, open+1, time.After(pageHeadStart)
		}
		select {
		case page := <-answers:
			if page != "" {
				return page
			}
			open--
		case <-next:
		}
	}
	return pages[0]
}

// ifUp returns a page if a node serves it, and "" if nothing does, or a proxy answers in the node's place.
func ifUp(ctx context.Context, page string) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, page, nil)
	if err != nil {
		return ""
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return ""
	}
	_ = response.Body.Close()
	if response.StatusCode != http.StatusOK || response.Header.Get(OwnAnswer) == "" {
		return ""
	}
	return page
}
