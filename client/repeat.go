package client

import (
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/client/internal/api"
)

// RepeatAfter returns how long a wallet should wait before it repeats a payment that has ended busy or in doubt so many times.
// That is a second, and three times as long each time, up to a minute. Up to half is added at random.
// Wallets that came back sooner, or all together, would keep an overload going.
func RepeatAfter(tries int) time.Duration {
	wait := time.Second
	for ; tries > 1 && wait < time.Minute; tries-- {
		wait = min(3*wait, time.Minute)
	}
	return wait + rand.N(wait/2)
}

// A NotOrderedError is ErrNotOrdered, with what kept the order from leaving.
type NotOrderedError = api.NotOrderedError
