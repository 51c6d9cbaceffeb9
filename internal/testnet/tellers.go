package testnet

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/teller"
)

// StartTellers adds tellers to an account that nobody has joined yet, and has wallets trust it.
// It returns once they have joined, and runs them until the test ends.
func (c *Cluster) StartTellers(t testing.TB, account *client.Account, count int) []*teller.Host {
	keys := NewKeys(count)
	for _, key := range keys {
		account.Partitions = append(account.Partitions, key.Address())
		account.Tellers.Addresses = append(account.Tellers.Addresses, key.Address())
	}
	return c.RunTellers(t, account, keys)
}

// RunTellers is StartTellers for an account that already names these keys as its tellers.
func (c *Cluster) RunTellers(t testing.TB, account *client.Account, keys []client.Key) (hosts []*teller.Host) {
	c.Network.Trust(account.ID(c.Network), account.Tellers.Addresses)
	shared := c.Client(client.Options{Timeout: time.Minute})
	var running, joining sync.WaitGroup
	t.Cleanup(func() { running.Wait(); shared.Close() })
	for _, key := range keys {
		joining.Add(1)
		joined := sync.OnceFunc(joining.Done)
		host := &teller.Host{
			Client: shared, Key: key, OnActive: func(*client.Writer) { joined() },
			Options: client.WriterOptions{Account: account, Recovery: client.GenerateKey().Address()},
		}
		hosts = append(hosts, host)
		running.Go(func() {
			defer joined()
			if err := host.Run(t.Context()); !errors.Is(err, context.Canceled) && !errors.Is(err, client.ErrClosed) {
				t.Errorf("a teller has stopped: %v", err)
			}
		})
	}
	joining.Wait()
	return hosts
}
