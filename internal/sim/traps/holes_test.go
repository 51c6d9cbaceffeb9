package traps

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// readable returns the transitions that any of some nodes gives.
func (p past) readable(nodes ...*sim.Node) (numbers []uint64) {
	for number := uint64(1); number <= p.owner.Last.Number; number++ {
		if slices.ContainsFunc(nodes, func(n *sim.Node) bool {
			_, given := p.Await(p.readChain(n, number)).(*wire.History)
			return given
		}) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// find returns the pack that has a transition, and how far through it.
func (p past) find(f sim.Files, number uint64) (pack string, part float64) {
	signature := p.Oracle.Committed(p.owner.Address, number).Signature
	for _, name := range f.Packs() {
		if at := bytes.Index(f[name], signature[:]); at >= 0 {
			return name, float64(at+1) / float64(len(f[name]))
		}
	}
	p.t.Fatalf("no pack has transition %d", number)
	return "", 0
}

func TestNewDisksGetTheHistoryAroundABlockThatIsLostEverywhere(t *testing.T) {
	for name, spoil := range map[string]func(sim.Files, string, float64){
		"missing": func(f sim.Files, pack string, _ float64) { delete(f, pack) },
		"damaged": sim.Files.Damage,
	} {
		t.Run(name, func(t *testing.T) {
			p, n := withPast(t, sim.Config{})
			archivesDown(true, n...) // so that one pack has several blocks
			p.Run(3 * hotWindow)
			for range 150 {
				p.Commit(n[0], p.owner, p.owner.Next(nil))
			}
			archivesDown(false, n...)
			p.grow(p.owner, 4)
			p.Run(ages)
			backup := maps.Clone(n[4].Archive.Files)
			mend := p.owe(n[2:4]...) // whose packs hold one block each
			for _, node := range []*sim.Node{n[0], n[1], n[4]} {
				pack, part := p.find(node.Archive.Files, 30)
				spoil(node.Archive.Files, pack, part)
			}
			mend()
			p.Run(6 * ages)
			left := p.readable(n...)
			p.want(len(left) < int(p.owner.Last.Number), "some history is lost everywhere")

			for _, node := range n[:4] {
				p.owe(node)()
				p.Run(3 * ages)
				p.want(slices.Equal(p.readable(node), left), "a new disk has all that is left")
				p.want(owes(node), "it still owes the rest")
			}

			maps.Copy(n[4].Archive.Files, backup)
			p.Run(6 * ages)
			p.untilOwing(false, n...)
			each(p.remembers, n...)
			p.Converge()
		})
	}
}
