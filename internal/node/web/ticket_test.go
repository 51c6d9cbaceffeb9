package web

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A board is a network of five, and its seats' present keys.
type board struct {
	*testing.T
	net  *format.Network
	keys []format.Key
}

func newBoard(t *testing.T) *board {
	b := &board{T: t, keys: make([]format.Key, 5)}
	var keys []format.Key
	var cards []format.Operator
	for i := range b.keys {
		keys = append(keys, format.GenerateKey())
		cards = append(cards, format.Operator{Key: keys[i].Address()})
	}
	b.net = try.Value(format.NewNetwork("board", 1, cards))
	for _, key := range keys {
		b.keys[b.net.OperatorOf(key.Address())] = key
	}
	return b
}

func (b *board) rotate(seat int) {
	key := format.GenerateKey()
	h := format.Handover{Generation: uint32(b.net.Generation() + 1), Seat: uint8(seat), Holder: format.Operator{Name: "new", Key: key.Address()}}
	for i, signer := range b.keys {
		if i != seat {
			h.Sign(b.net, signer)
		}
	}
	try.OK(b.T, b.net.Adopt(h))
	b.keys[seat] = key
}

func (b *board) ticket(signer int, token format.Token) *Ticket {
	return try.Value(NewTicket(b.net, b.keys[signer], token, time.Now().Add(time.Hour)))
}

func (b *board) view(ticket *Ticket) error {
	r := httptest.NewRequest(http.MethodGet, "/live.json", nil)
	r.Header.Set("Authorization", "Bearer "+ticket.String())
	_, err := ViewerOf(r, b.net)
	return err
}

func TestALinkEndsWithTheKeyThatIssuedItsToken(t *testing.T) {
	b := newBoard(t)
	for range 2 { // under the founder's key, and under a later one
		token := format.IssueToken(b.net, b.keys[2], 10)
		tickets := []*Ticket{b.ticket(0, token), b.ticket(2, token)}
		b.rotate(4)
		for _, ticket := range tickets {
			try.OK(t, b.view(ticket))
		}
		b.rotate(2)
		for _, ticket := range tickets {
			if err := b.view(ticket); !errors.Is(err, errReplaced) {
				t.Errorf("operator %d's ticket for a lapsed token gave %v", ticket.Signer, err)
			}
		}
		if _, err := NewTicket(b.net, b.keys[0], token, time.Now()); !errors.Is(err, format.ErrTokenLapsed) {
			t.Errorf("a new ticket for a lapsed token gave %v", err)
		}
	}
}

func TestALinkOutlivesTheKeysOfOtherOperators(t *testing.T) {
	b := newBoard(t)
	token := format.IssueToken(b.net, b.keys[2], 10)
	var servers []*httptest.Server
	for _, seat := range []int{0, 2} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if seat == 2 {
				time.Sleep(50 * time.Millisecond) // so that the other's ticket comes first
			}
			_, _ = w.Write([]byte(b.ticket(seat, token).String()))
		}))
		defer server.Close()
		servers = append(servers, server)
		card := b.net.Seat(seat)
		card.Web = []string{strings.Replace(server.URL, "http", "ws", 1) + "/relay"}
		try.OK(t, b.net.Readdress(seat, card))
	}
	own := try.Value(FetchTicket(t.Context(), b.net, token, time.Hour))
	servers[1].Close()
	other := try.Value(FetchTicket(t.Context(), b.net, token, time.Hour))
	try.OK(t, b.view(other))
	b.rotate(0)
	try.OK(t, b.view(own))
	if err := b.view(other); !errors.Is(err, errReplaced) {
		t.Errorf("a ticket that a replaced key signed gave %v", err)
	}
}
