package admin

import (
	"context"
	"net"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

// leastStay is how long a connection to an admin port is safe from newer ones, so that a flood cannot push a probe out before its answer.
const leastStay = 100 * time.Millisecond

// MostStrangers is how many connections that have shown no secret an admin port holds, in a process that may open this many files.
func MostStrangers(files int) int { return min(files/16, 1024) }

type vouchKey struct{}

// BoundStrangers keeps a server's connections from using up the process's files. Of those that nothing has
// vouched for, the one that has been quiet longest gives way to a new one, once it has had its stay.
func BoundStrangers(server *http.Server, most int, stay time.Duration) {
	most = max(most, 1)
	heard, _ := lru.New[net.Conn, time.Time](most) // fails only for a size below 1
	// Only the accepting goroutine adds, so the cache never drops a connection that is open.
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		for heard.Len() >= most {
			if oldest, came, found := heard.GetOldest(); found && time.Since(came) >= stay && heard.Remove(oldest) {
				_ = oldest.Close()
			} else {
				time.Sleep(time.Millisecond)
			}
		}
		heard.Add(c, time.Now())
		return context.WithValue(ctx, vouchKey{}, func() { heard.Remove(c) })
	}
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			heard.Remove(c)
		} else {
			heard.Get(c)
		}
	}
}

// Vouch says that a request has shown the secret, so that its connection gives way to no other.
func Vouch(r *http.Request) {
	if vouch, bounded := r.Context().Value(vouchKey{}).(func()); bounded {
		vouch()
	}
}
