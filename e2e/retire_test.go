package e2e

import (
	"path/filepath"
	"testing"
)

func TestTheLastSeedThatStaysDoesNotRetire(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "3", "--shards", "16")
	seeds := len(n.library().Network().Seat(0).Seeds)
	retire := func(index int) result { return n.run("node", "retire", "--config", n.nodeConfig(0, index)) }
	for index := range seeds - 1 {
		retire(index).exits(0)
	}
	retire(seeds-1).exits(1, "no other seed", "it retires too")
	for index := range seeds - 1 {
		n.killNode(0, index)
	}
	retire(seeds-1).exits(1, "no other seed")
	n.run("node", "ready", "--config", n.nodeConfig(0, seeds-1)).exits(0)
}
