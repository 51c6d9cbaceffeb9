package main

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
)

const (
	regulars  = 3
	knockByte = 0xf1 // begins a packet that has a wallet's first requests
	// openingByte begins a datagram that may have them.
	openingByte = 0xc1
	// latestCopy is a little longer than a node takes a knock for.
	latestCopy = 12 * time.Second
)

// A phone is a wallet that makes a new client for each errand, and keeps its cards and passes. Its network copies and delays packets.
type phone struct {
	*run
	load    context.Context
	network *client.Network
	key     client.Key
	memory  client.Memory
	lost    atomic.Bool // its network has lost a knock in this visit
}

func (p *phone) visit(errand func(*client.Client)) {
	p.lost.Store(false)
	options := client.Options{Holder: &p.key, Memory: &p.memory, Dial: p.dialTapped, ReconcileAlone: true}
	if rand.IntN(2) == 0 {
		options.DialUDP = p.dialTappedUDP
	}
	c := must(client.New(p.network, p.token, options))
	defer c.Close()
	errand(c)
}

// sendAsRegular never repeats a note, so a refusal that a copy makes false will show.
func (r *run) sendAsRegular(load context.Context) {
	p := &phone{run: r, load: load, network: r.network, key: client.GenerateKey()}
	every(load, 200*time.Millisecond, func() {
		it, payment := r.newItem(100)
		note := must(client.Seal(r.network, p.key, payment))
		it.Note = tagOf(note.ID)
		answer := r.begin(write{item: it, From: outside, Visit: true, wasLost: p.lost.Load})
		results := make(chan client.Result, 1)
		p.visit(func(c *client.Client) {
			c.Post([]client.Note{note}, func(_ int, result client.Result) { results <- result })
			answer(<-results)
		})
	})
}

func (p *phone) dialTapped(ctx context.Context, _ int, address string) (net.Conn, error) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &tapped{TCPConn: raw.(*net.TCPConn), phone: p}, nil
}

// A tapped connection may have its knock sent again. If that is lost, so is all that follows.
type tapped struct {
	*net.TCPConn
	phone *phone
	first sync.Once
	lost  bool
}

func (t *tapped) Write(packet []byte) (int, error) {
	if packet[0] == knockByte {
		t.first.Do(func() {
			if draw := rand.IntN(20); draw < 7 {
				t.lost = t.phone.loses(draw)
				go t.phone.sendLater(t.RemoteAddr().String(), slices.Clone(packet), t.lost)
			}
		})
	}
	if t.lost {
		return len(packet), nil
	}
	return t.TCPConn.Write(packet)
}

// loses decides whether a knock comes only late.
func (p *phone) loses(draw int) bool {
	p.lost.CompareAndSwap(false, draw < 2)
	return draw < 2
}

// sendLater sends nothing once the load has ended, since the drain must find all that will ever arrive.
func (p *phone) sendLater(address string, packet []byte, lost bool) {
	rest(p.load, rand.N(latestCopy))
	raw, err := new(net.Dialer).DialContext(p.load, "tcp", address)
	if err != nil {
		return
	}
	defer func() { _ = raw.Close() }()
	if _, err := raw.Write(packet); err == nil && p.load.Err() == nil {
		add(p.record, &p.Copies, lost)
	}
	_ = raw.SetReadDeadline(time.Now().Add(time.Second)) // a node may drop the visit of a dialer that has gone
	_, _ = io.Copy(io.Discard, raw)
}

func (p *phone) dialTappedUDP(ctx context.Context, _ int, address string) (net.Conn, error) {
	raw, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	return &tappedUDP{UDPConn: raw.(*net.UDPConn), phone: p}, nil
}

// A tappedUDP socket is as a tapped connection. It stays open for its copy, which must come from the same address.
type tappedUDP struct {
	*net.UDPConn
	phone  *phone
	first  sync.Once
	lost   bool
	copies sync.WaitGroup
}

func (t *tappedUDP) Write(packet []byte) (int, error) {
	if packet[0] == openingByte {
		t.first.Do(func() {
			if draw, kept := rand.IntN(20), slices.Clone(packet); draw < 7 {
				t.lost = t.phone.loses(draw)
				t.copies.Go(func() { t.sendLater(kept) })
			}
		})
	}
	if t.lost {
		return len(packet), nil
	}
	return t.UDPConn.Write(packet)
}

func (t *tappedUDP) sendLater(packet []byte) {
	p := t.phone
	rest(p.load, rand.N(latestCopy))
	if p.load.Err() != nil {
		return
	}
	if _, err := t.UDPConn.Write(packet); err == nil {
		add(p.record, &p.Copies, t.lost)
	}
}

func (t *tappedUDP) Close() error {
	err := t.SetReadDeadline(time.Now())
	go func() {
		t.copies.Wait()
		_ = t.UDPConn.Close()
	}()
	return err
}
