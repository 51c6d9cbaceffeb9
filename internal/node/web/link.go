package web

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/files/loopback"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

const (
	ticketPatience = 10 * time.Second
	issuerPatience = 2 * time.Second // for the ticket of the token's own operator, once another's has come
)

// ErrNoPage says that no link can be made.
var ErrNoPage = errors.New("the network file gives no web address that is wss:// or on loopback; an operator's own page is on its admin port")

// pagesOf returns the addresses of an operator's live page that can be reached in private.
func pagesOf(operator format.Operator) (pages []*url.URL) {
	for _, address := range operator.Web {
		relay, err := url.Parse(address)
		if err != nil || loopback.Exposes(address) {
			continue
		}
		page := relay.ResolveReference(&url.URL{Path: "./"})
		page.Scheme = strings.Replace(page.Scheme, "ws", "http", 1)
		pages = append(pages, page)
	}
	return pages
}

// Link returns the address of an operator's live page, or "" if it serves no browsers in private.
// The ticket and the pass, which may be nil, are in the fragment, which stays out of servers' logs.
func Link(operator format.Operator, ticket *Ticket, pass *Pass) string {
	pages := pagesOf(operator)
	if len(pages) == 0 {
		return ""
	}
	page := pages[0]
	page.Fragment = "token=" + ticket.String()
	if pass != nil {
		page.Fragment += "&pass=" + base64.RawURLEncoding.EncodeToString(codec.Encode(pass))
	}
	if pass != nil && len(pass.closes) > 0 {
		page.Fragment += "&closes=" + strings.Join(pass.closes, ",")
	}
	return page.String()
}

// FetchTicket asks every operator for a ticket, and needs no majority. It prefers that of
// the token's own operator, which no handover ends unless it ends the token too.
func FetchTicket(ctx context.Context, net *format.Network, token format.Token, life time.Duration) (*Ticket, error) {
	var pages []*url.URL
	for _, operator := range net.Seats() {
		pages = append(pages, pagesOf(operator)...)
	}
	if len(pages) == 0 {
		return nil, ErrNoPage
	}
	ctx, cancel := context.WithTimeout(ctx, ticketPatience)
	defer cancel()
	tickets, failures := make(chan *Ticket, len(pages)), make(chan error, len(pages))
	for _, page := range pages {
		go func() {
			ticket, err := askTicket(ctx, net, page, token, life)
			if err != nil {
				failures <- err
				return
			}
			tickets <- ticket
		}()
	}
	var all error
	var other *Ticket
	for range pages {
		select {
		case ticket := <-tickets:
			if ticket.Signer == token.Operator {
				return ticket, nil
			}
			if other == nil {
				other = ticket
				time.AfterFunc(issuerPatience, cancel)
			}
		case err := <-failures:
			all = errors.Join(all, err)
		}
	}
	if other != nil {
		return other, nil
	}
	return nil, fmt.Errorf("no operator's live page gave a ticket:\n%w", all)
}

func askTicket(ctx context.Context, net *format.Network, page *url.URL, token format.Token, life time.Duration) (*Ticket, error) {
	address := page.ResolveReference(&url.URL{Path: "ticket", RawQuery: url.Values{"for": {life.String()}}.Encode()})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address.String(), nil)
	if err != nil {
		return nil, err
	}
	text, _ := token.MarshalText() // never fails
	request.Header.Set("Authorization", "Bearer "+string(text))
	// A redirect could lead the token to an address in plain text.
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, 300))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %q", page.Host, strings.TrimSpace(string(body)))
	}
	return parseTicket(net, string(body))
}
