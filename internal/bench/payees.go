package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/bench/figures"
)

// A wallet comes online because it was paid, and only the payer's process knows when that was. So it tells the wallet's
// process, over TCP and past the network that is measured. If desks paid only their own process's wallets, the busiest
// desk's machine would make a quarter of all collections, however many machines there were.

// newsAhead is how many payouts may wait for one connection.
const newsAhead = 1 << 16

// A paidWallet is a desk's payment to a wallet, with its outcome.
type paidWallet struct {
	figures.Timing
	Wallet uint32
	Timed  bool
}

// A door is where a load process hears of payouts. The secret shuts out whatever else finds the port.
type door struct {
	Part    int
	Address string
	Secret  [16]byte
}

// payees are the other load processes, as the hosts of wallets that this one's desks pay.
type payees struct {
	news    []chan paidWallet // by part
	streams sync.WaitGroup
}

// meetPayees connects this process to each of the others, until its clients close.
// Without tellers it does not, since the drain then needs a wallet's payers in its own process.
func (r *run) meetPayees(ctx context.Context) error {
	if r.Parts == 1 || !r.hasTellers() {
		return nil
	}
	listener, err := r.listen()
	if err != nil {
		return fmt.Errorf("listen for the other load processes: %w", err)
	}
	defer func() { _ = listener.Close() }()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	mine := door{Part: r.Part, Address: listener.Addr().String()}
	_, _ = rand.Read(mine.Secret[:]) // never fails
	doors, err := meet(ctx, r, "listening", mine)
	if err != nil || !r.offersLoad() {
		return err
	}
	p, open := &payees{news: make([]chan paidWallet, r.Parts)}, r.connections.open
	for _, theirs := range doors {
		if theirs.Part == r.Part || theirs.Part >= r.Parts {
			continue
		}
		conn, err := net.DialTimeout("tcp", theirs.Address, patience)
		if err == nil {
			context.AfterFunc(open, func() { _ = conn.Close() })
			_, err = conn.Write(theirs.Secret[:])
		}
		if err != nil {
			return fmt.Errorf("reach part %d, which may need --listen: %w", theirs.Part, err)
		}
		news := make(chan paidWallet, newsAhead)
		p.news[theirs.Part] = news
		p.streams.Go(func() { r.streamEnded(tellOfPayouts(open, conn, news)) })
	}
	for range r.Parts - 1 {
		conn, err := admit(listener, mine)
		if err != nil {
			return fmt.Errorf("wait for the other load processes to connect: %w", err)
		}
		context.AfterFunc(open, func() { _ = conn.Close() })
		p.streams.Go(func() { r.streamEnded(r.hearOfPayouts(conn)) })
	}
	r.payees = p
	return nil
}

// listen defaults to a free port, at this machine's address on the way to the network.
func (r *run) listen() (net.Listener, error) {
	if r.Listen != "" {
		return net.Listen("tcp", r.Listen)
	}
	route, err := net.Dial("udp", r.Network.Operators[0].Seeds[0]) // which sends nothing
	if err != nil {
		return nil, err
	}
	defer func() { _ = route.Close() }()
	return net.ListenTCP("tcp", &net.TCPAddr{IP: route.LocalAddr().(*net.UDPAddr).IP})
}

// admit returns the next connection that shows the door's secret.
func admit(listener net.Listener, d door) (net.Conn, error) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return nil, err
		}
		shown := make([]byte, len(d.Secret))
		_ = conn.SetReadDeadline(time.Now().Add(patience)) // it fails only if the read does too
		if _, err := io.ReadFull(conn, shown); err == nil && subtle.ConstantTimeCompare(shown, d.Secret[:]) == 1 {
			return conn, conn.SetReadDeadline(time.Time{})
		}
		_ = conn.Close()
	}
}

func (r *run) streamEnded(err error) {
	if err != nil && r.connections.open.Err() == nil {
		r.trouble.fail(fmt.Errorf("pass payouts between the load processes: %w", err))
	}
}

// tellOfPayouts goes on taking news after an error, so that no desk waits for it.
func tellOfPayouts(ctx context.Context, conn net.Conn, news <-chan paidWallet) (err error) {
	defer func() { _ = conn.Close() }()
	out := bufio.NewWriter(conn)
	for {
		select {
		case <-ctx.Done():
			return err
		case p, more := <-news:
			if !more {
				return cmp.Or(err, out.Flush())
			}
			err = cmp.Or(err, binary.Write(out, binary.LittleEndian, &p))
			if len(news) == 0 {
				err = cmp.Or(err, out.Flush())
				time.Sleep(lookEvery) // for fuller packets
			}
		}
	}
}

func (r *run) hearOfPayouts(conn net.Conn) error {
	for in := bufio.NewReader(conn); ; {
		var p paidWallet
		if err := binary.Read(in, binary.LittleEndian, &p); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		r.paidOut(p)
	}
}

// tellPayee hands a payout to the process that runs its wallet.
func (r *run) tellPayee(p paidWallet) {
	if r.owns(int(p.Wallet)) {
		r.paidOut(p)
		return
	}
	select {
	case r.payees.news[int(p.Wallet)%r.Parts] <- p:
	case <-r.connections.open.Done():
	}
}

// leavePayees is for when every payout here has its outcome. It returns once that is so in each process.
func (r *run) leavePayees() {
	if r.payees == nil {
		return
	}
	for _, news := range r.payees.news {
		if news != nil {
			close(news)
		}
	}
	r.payees.streams.Wait()
}
