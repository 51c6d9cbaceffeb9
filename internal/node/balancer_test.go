package node_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// passes reports whether the admin port answers this path with 200.
func (m *machine) passes(path string) bool {
	response, err := http.Get("http://" + m.Admin + path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func TestNodesBehindBalancersResumeAfterASharedOutage(t *testing.T) {
	r := newRig(t, oneEach, alone)
	var checked atomic.Pointer[string]
	checked.Store(new("/readyz"))
	balance := func(ctx context.Context, operator int, address string) (net.Conn, error) {
		if !r.first(operator).passes(*checked.Load()) {
			return nil, errors.New("the balancer has no node")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	r.Stop(0, 1, 2, 3, 4)
	for _, operator := range r.machines {
		operator[0].Dial = balance
	}
	r.Restart(0, 1, 2, 3, 4)
	r.first(0).awaitUnready("have it check /routez")

	checked.Store(new("/routez"))
	for _, operator := range r.machines {
		operator[0].awaitReady()
	}
	note := try.Value(client.Seal(r.net, client.GenerateKey(), client.Payment{To: client.GenerateKey().Address(), Asset: "USD", Amount: 1}))
	r.ok(r.client.SendNotes(t.Context(), note)[0].Err)
}

func TestABalancerIsToldToSpareARetiredNode(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1})
	m := r.machines[0][1]
	r.await("/routez passes", func() bool { return m.passes("/routez") })
	m.retire()
	r.await("/routez fails", func() bool { return !m.passes("/routez") })
	if !m.healthy() {
		t.Error("a retired node would be restarted")
	}
}
