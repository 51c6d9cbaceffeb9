package transport

import (
	"cmp"
	"context"
	"net"
	"syscall"
	"time"
)

// headStart is how long one address of a name has before the next is tried as well, as in RFC 8305.
const headStart = 250 * time.Millisecond

// DialTCP connects to whichever address of the host answers first. A net.Dialer tries those of one
// family in turn, so a machine that is off would use up seconds before the next is tried.
func DialTCP(ctx context.Context, addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	hosts, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	if len(hosts) == 1 {
		return (&net.Dialer{ControlContext: showSocket}).DialContext(ctx, "tcp", net.JoinHostPort(hosts[0], port))
	}
	return firstToAnswer(ctx, hosts, func(ctx context.Context, host string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(host, port))
	})
}

type watcherKey struct{}

// WatchSocket returns a context under which DialTCP shows its socket before it connects, if the host has one address.
func WatchSocket(ctx context.Context, watch func(syscall.RawConn)) context.Context {
	return context.WithValue(ctx, watcherKey{}, watch)
}

func showSocket(ctx context.Context, _, _ string, socket syscall.RawConn) error {
	if watch, found := ctx.Value(watcherKey{}).(func(syscall.RawConn)); found {
		watch(socket)
	}
	return nil
}

// firstToAnswer starts each dial once the one before it has failed or had its head start.
// It returns the first connection, or else the first error. There is at least one host.
func firstToAnswer(ctx context.Context, hosts []string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan struct{})
	defer close(ended)
	conns, failures := make(chan net.Conn), make(chan error, len(hosts))
	try := func(host string) {
		conn, err := dial(ctx, host)
		if err != nil {
			failures <- err
			return
		}
		select {
		case conns <- conn:
		case <-ended:
			_ = conn.Close() // another won
		}
	}
	var firstErr error
	for started, failed := 0, 0; failed < len(hosts); {
		var next <-chan time.Time
		if started < len(hosts) {
			go try(hosts[started])
			started++
			next = time.After(headStart)
		}
		select {
		case conn := <-conns:
			return conn, nil
		case err := <-failures:
			firstErr = cmp.Or(firstErr, err)
			failed++
		case <-next:
		}
	}
	return nil, firstErr
}
