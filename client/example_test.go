package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// connect stands in for client.Load("network.toml", "token", client.Options{}),
// with a throwaway network and state folder.
func connect() (c *client.Client, state string, cleanUp func()) {
	cluster := testnet.Start(5)
	c, state = cluster.Client(patient), try.Value(os.MkdirTemp("", "state"))
	return c, state, func() {
		c.Close()
		cluster.Close()
		_ = os.RemoveAll(state)
	}
}

// Alice sends a note to a desk, which consumes it and pays Bob.
func Example() {
	c, state, cleanUp := connect()
	defer cleanUp()
	ctx := context.Background()
	alice, deskKey, bob := client.GenerateKey(), client.GenerateKey(), client.GenerateKey()

	outbox := try.Value(c.OpenOutbox(ctx, alice, state))
	sent, err := outbox.Send(ctx, "deposit-1", client.Payment{To: deskKey.Address(), Asset: "USD", Amount: 125})
	fmt.Println(sent.Outcome, err)

	credit := &client.Policy{Senders: []client.Address{alice.Address()}}
	desk := try.Value(c.OpenWriter(ctx, deskKey, client.WriterOptions{State: state, Credit: credit}))
	if err := desk.Receive(ctx); err != nil {
		log.Fatal(err)
	}
	paid, err := desk.Pay(ctx, "payout-1", client.Payment{To: bob.Address(), Asset: "USD", Amount: 100})
	fmt.Println(paid.Outcome, err, desk.State().Balances.Of("USD"))

	_, err = desk.Pay(ctx, "payout-2", client.Payment{To: bob.Address(), Asset: "USD", Amount: 100})
	fmt.Println(err)
	fmt.Println(errors.Join(outbox.Close(), desk.Close()))
	// Output:
	// saved <nil>
	// saved <nil> 25
	// refused: the balance is too low: it is 25 USD, and the payment is 100 (paying from the key's own balance)
	// <nil>
}

// A desk follows its mailbox, and handles each committed note once, across restarts.
func ExampleWriter_Watch() {
	c, state, cleanUp := connect()
	defer cleanUp()
	ctx := context.Background()
	key := client.GenerateKey()
	c.SendNotes(ctx, try.Value(client.Seal(c.Network(), client.GenerateKey(), client.Payment{To: key.Address(), Memo: []byte("buy 10")})))

	desk := try.Value(c.OpenWriter(ctx, key, client.WriterOptions{State: state, Credit: &client.Policy{}}))
	go func() { _ = desk.Follow(ctx) }() // Watch reports why the writer stopped

	// An application with a database saves the number there, in the same transaction as its work.
	for event, err := range desk.Watch(ctx, try.Value(desk.Bookmark())) {
		if err != nil {
			log.Fatal(err)
		}
		for _, note := range event.Received {
			fmt.Printf("transition %d: %q, direct: %v\n", event.Number, note.Memo, note.Direct())
		}
		fmt.Println(errors.Join(desk.SetBookmark(event.Number), desk.Close()))
		break
	}
	// Output:
	// transition 1: "buy 10", direct: true
	// <nil>
}

// An auditor checks an account, and then one desk's disclosed balances.
func ExampleClient_Audit() {
	c, _, cleanUp := connect()
	defer cleanUp()
	ctx := context.Background()
	deskKey, auditor := client.GenerateKey(), client.GenerateKey()
	account := &client.Account{Name: "treasury", Partitions: []client.Address{deskKey.Address()}, Auditors: []client.Address{auditor.Address()}}
	recovery := client.NewRecoveryKey(deskKey) // a real desk first saves it with SaveRecoveryKey, and keeps it offline
	desk := try.Value(c.OpenWriter(ctx, deskKey, client.WriterOptions{Account: account, Recovery: recovery.Secret.Address()}))
	if err := errors.Join(desk.Claim(ctx), desk.Close()); err != nil {
		log.Fatal(err)
	}

	root := try.Value(c.Audit(ctx, auditor, account, nil, nil)) // pass this root to the next audit
	disclosure := try.Value(c.Disclose(ctx, deskKey, root))
	fmt.Println(disclosure.Verify(c.Network(), account, root), disclosure.Balances.Of("USD"))
	// Output: <nil> 0
}
