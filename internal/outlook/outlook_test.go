package outlook_test

import (
	"fmt"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/testnet/try"
)

const shards = 4

// A scene is what ails five operators, in every shard.
type scene struct {
	down, low, full, shaky []int
	hung                   []int
	unheard                []int // they answer their peers, and not the asker
	cut                    [][2]int
}

func (s scene) reaches(a, b int) bool {
	return !slices.Contains(s.down, b) && !slices.Contains(s.cut, [2]int{a, b}) && !slices.Contains(s.cut, [2]int{b, a})
}

func (s scene) health(net *format.Network, self int) *wire.Health {
	if slices.Contains(s.down, self) || slices.Contains(s.unheard, self) {
		return nil
	}
	allIf := func(holds bool) wire.ShardSet {
		if holds {
			return wire.ShardSet{}.Others(net)
		}
		return nil
	}
	h := &wire.Health{DiskFull: slices.Contains(s.low, self) || slices.Contains(s.full, self)}
	stance := &wire.Stance{Admits: allIf(!h.DiskFull), Shaky: allIf(slices.Contains(s.shaky, self))}
	for other := range net.Operators {
		reached := s.reaches(self, other) && !slices.Contains(s.hung, other)
		stance.Support = append(stance.Support, wire.Support{Votes: allIf(reached), Stores: allIf(reached && !slices.Contains(s.full, other))})
	}
	if slices.Contains(s.hung, self) {
		stance = &wire.Stance{Hung: allIf(true)}
	}
	h.Stance = stance
	return h
}

func (s scene) judge() (outlook.Network, *format.Network) {
	var cards []format.Operator
	for i := range 5 {
		cards = append(cards, format.Operator{Name: fmt.Sprint(i), Key: format.GenerateKey().Address()})
	}
	net := try.Value(format.NewNetwork("test", shards, cards))
	var health []*wire.Health
	for operator := range cards {
		health = append(health, s.health(net, operator))
	}
	return outlook.Gather(net, health), net
}

func TestWhatIsRefusedNowAndWithoutOperatorZero(t *testing.T) {
	var none outlook.Refusals
	noMajority, noRoom := outlook.Refusals{NoMajority: shards}, outlook.Refusals{NoRoom: shards}
	for name, c := range map[string]struct {
		scene
		now, without outlook.Refusals
	}{
		"all is well":                 {scene{}, none, none},
		"one is down":                 {scene{down: []int{4}}, none, none},
		"two are down":                {scene{down: []int{3, 4}}, none, noMajority},
		"three are down":              {scene{down: []int{2, 3, 4}}, noMajority, noMajority},
		"only it reaches one":         {scene{down: []int{4}, cut: [][2]int{{3, 1}, {3, 2}}}, none, noMajority},
		"another reaches both":        {scene{down: []int{4}, cut: [][2]int{{3, 1}}}, none, none},
		"three disks are low":         {scene{low: []int{2, 3, 4}}, none, none},
		"only it is not low":          {scene{low: []int{1, 2, 3, 4}}, none, noRoom},
		"two disks are full":          {scene{full: []int{3, 4}}, none, noRoom},
		"three disks are full":        {scene{full: []int{2, 3, 4}}, noRoom, noRoom},
		"a needed one lags":           {scene{down: []int{4}, shaky: []int{3}}, none, noMajority},
		"two have just frozen":        {scene{unheard: []int{3, 4}}, none, noMajority},
		"two disks hang, one is down": {scene{hung: []int{1, 2}, down: []int{4}}, noMajority, noMajority},
		"one hangs, and two are full": {scene{hung: []int{3}, full: []int{1, 2}}, noRoom, noRoom},
	} {
		judged, net := c.judge()
		now, without := judged.Refusals(), judged.Without(0, wire.ShardSet{}.Others(net)).Refusals()
		if now != c.now || without != c.without {
			t.Errorf("%s: %+v now and %+v without it, want %+v and %+v", name, now, without, c.now, c.without)
		}
	}
}

func TestANodeIsMissedOnlyInItsOwnShards(t *testing.T) {
	judged, _ := scene{down: []int{3, 4}}.judge()
	var held wire.ShardSet
	held.Add(2)
	if got := judged.Without(0, held).Refusals(); got != (outlook.Refusals{NoMajority: 1}) {
		t.Errorf("got %+v", got)
	}
}

func TestAnOperatorThatLacksWhatItMissedIsUnsteady(t *testing.T) {
	judged, _ := scene{shaky: []int{1}}.judge()
	if !judged.Operator(1).Unsteady || judged.Operator(0).Unsteady {
		t.Errorf("got %+v and %+v", judged.Operator(0), judged.Operator(1))
	}
}
