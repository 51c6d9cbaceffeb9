package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
)

// A farLine brings each answer late.
type farLine struct {
	net.Conn
	late *io.PipeReader
}

func (l farLine) Read(p []byte) (int, error) { return l.late.Read(p) }

func (l farLine) Close() error { return errors.Join(l.late.Close(), l.Conn.Close()) }

func dialFar(ctx context.Context, _ int, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	late, arrivals := io.Pipe()
	go func() {
		turn := make(chan struct{})
		close(turn)
		for chunk := make([]byte, 16<<10); ; chunk = make([]byte, 16<<10) {
			n, err := conn.Read(chunk)
			mine, next := turn, make(chan struct{})
			time.AfterFunc(1200*time.Millisecond, func() {
				defer close(next)
				<-mine
				if err != nil {
					arrivals.CloseWithError(err)
				}
				_, _ = arrivals.Write(chunk[:n]) // which fails once the line is closed
			})
			if err != nil {
				return
			}
			turn = next
		}
	}()
	return farLine{conn, late}, nil
}

func TestADeskThatStartsOnASlowLineKnowsOfANewBank(t *testing.T) {
	tr := newBareTreasury(newWorld(t), 2)
	bank := client.GenerateKey()
	tr.nameBank(bank)
	desk := tr.open(tr.connect(client.Options{Timeout: time.Minute, Dial: dialFar}), tr.desks[0], client.WriterOptions{})
	expect(t, result(desk.Pay(t.Context(), "", usd(bank, 5))), client.Saved)
}
