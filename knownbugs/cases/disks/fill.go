//go:build ignore

// Fill sends COUNT notes of SIZE bytes to 256 mailboxes, and prints how many were saved.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strconv"

	"noterelay.example/noterelay/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	count, size := must(strconv.Atoi(os.Args[1])), must(strconv.Atoi(os.Args[2]))
	c := must(client.New(must(client.LoadNetwork(os.Getenv("NOTERELAY_NETWORK"))), must(client.LoadToken(os.Getenv("NOTERELAY_TOKEN"))), client.Options{}))
	from, saved, memo := client.GenerateKey(), 0, make([]byte, size)
	var last error
	for n := 0; n < count; {
		var notes []client.Note
		for ; len(notes) < 64 && n < count; n++ {
			rand.Read(memo)
			notes = append(notes, must(client.Seal(c.Network(), from, client.Payment{To: client.KeyFromSeed([32]byte{byte(n), 1}).Address(), Asset: "USD", Memo: memo})))
		}
		for _, r := range c.SendNotes(context.Background(), notes...) {
			if r.Err == nil {
				saved++
			} else {
				last, n = r.Err, count
			}
		}
	}
	fmt.Println(saved, last)
}
