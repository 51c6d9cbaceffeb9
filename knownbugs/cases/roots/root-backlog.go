//go:build ignore

// Root-backlog is the clients' side of root-backlog-stops-the-network.sh. It uses only the public client library.
// It prints a word when it needs the script to act, and goes on when it reads a line.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

var (
	members = flag.Int("members", 1024, "desks in the treasury")
	active  = flag.Int("active", 220, "of which so many trade")
	each    = flag.Int("each", 300, "transitions of each of those")
	lead    = flag.Int("lead", 2000, "transitions of the busiest desk")
	ctx     = context.Background()
	input   = bufio.NewReader(os.Stdin)
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T { check(err); return v }

func ask(word string) { fmt.Println(word); must(input.ReadString('\n')) }

// pay makes so many transitions, each with one message.
func pay(w *client.Writer, to client.Address, count int) {
	for ; count > 0; count -= 8 {
		var open sync.WaitGroup
		for range min(count, 8) {
			open.Add(1)
			w.PayAsync("", client.Payment{To: to, Memo: []byte("quote")}, func(r client.Result) { check(r.Err); open.Done() })
		}
		open.Wait()
	}
}

func all(writers []*client.Writer, do func(*client.Writer)) {
	var wg sync.WaitGroup
	room := make(chan bool, 24)
	for _, w := range writers {
		room <- true
		wg.Go(func() { do(w); <-room })
	}
	wg.Wait()
}

func main() {
	flag.Parse()
	load := func() *client.Client {
		return must(client.Load(os.Getenv("NOTERELAY_NETWORK"), os.Getenv("NOTERELAY_TOKEN"), client.Options{Timeout: 30 * time.Second}))
	}
	c := load()
	net := c.Network()

	// Find out which shards the three nodes take with them.
	ask("down")
	time.Sleep(7 * time.Second) // a broken link shows in about 5 s
	var lost func([32]byte) bool
	for tries := 0; lost == nil; tries++ {
		time.Sleep(time.Second)
		o := c.Status(ctx).Operators[4]
		if set := o.Health.Stalled; o.Err == nil && set.Len() > 0 && set.Len() < net.Shards {
			log.Printf("%d of %d shards have no majority", set.Len(), net.Shards)
			lost = func(name [32]byte) bool { return set.Has(net.ShardOf(name)) }
		} else if tries > 20 {
			log.Fatal("no shard lost its majority")
		}
	}
	ask("up")

	var keys []client.Key
	account := &client.Account{Threshold: 1}
	for len(keys) <= *members {
		if key := client.GenerateKey(); !lost(key.Address()) {
			keys, account.Partitions = append(keys, key), append(account.Partitions, key.Address())
		}
	}
	shop := keys[*members].Address()
	account.Partitions = account.Partitions[:*members]
	for n := 0; n == 0 || !lost(account.ID(net)); n++ {
		account.Name = fmt.Sprint("treasury ", n)
	}
	var desks []*client.Writer
	for _, key := range keys[:*active] {
		desks = append(desks, must(load().OpenWriter(ctx, key, client.WriterOptions{Account: account, Accept: client.AcceptAll, MaxNotes: 1})))
	}
	all(desks, func(w *client.Writer) { check(w.Claim(ctx)); pay(w, shop, 1) })
	height := func() (sum uint64) {
		for _, w := range desks {
			sum += w.State().Number
		}
		return sum
	}
	await := func(d time.Duration) (shown uint64, err error) {
		for end := time.Now().Add(d); shown < height() && time.Now().Before(end); time.Sleep(time.Second) {
			short, cancel := context.WithTimeout(ctx, 5*time.Second)
			var root *client.Root
			root, err = c.Root(short, keys[0], account)
			if err == nil {
				shown = root.Height()
			}
			cancel()
		}
		return shown, err
	}
	if shown, err := await(30 * time.Second); shown != height() {
		log.Fatal("the first root did not come: ", err)
	}

	ask("outage")
	began, busiest, others := time.Now(), desks[0], desks[1:]
	pay(busiest, shop, *lead)
	all(others, func(w *client.Writer) { pay(w, shop, 1) })
	for _, key := range keys[1:*active] {
		pay(busiest, key.Address(), 1)
	}
	time.Sleep(time.Second)
	all(others, func(w *client.Writer) { check(w.Receive(ctx)); pay(w, shop, *each) })
	log.Printf("the desks traded for %.0f s, up to height %d", time.Since(began).Seconds(), height())
	total := height()
	for _, w := range desks { // so that the nodes have no load from now on
		w.Crash()
	}
	height = func() uint64 { return total }
	ask("up")

	for {
		began = time.Now()
		shown, err := await(45 * time.Second)
		if shown == height() {
			ask(fmt.Sprintf("folded all %d transitions, after %.0f s", shown, time.Since(began).Seconds()))
		} else {
			ask(fmt.Sprintf("stuck at height %d of %d after 45 s (last read's error: %v)", shown, height(), err))
		}
	}
}
