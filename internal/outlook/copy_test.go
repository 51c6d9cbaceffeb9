package outlook_test

import (
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/outlook"
)

func TestADiskThatStoresNoNotesIsNoWholeCopy(t *testing.T) {
	network, net := scene{full: []int{3, 4}}.judge()
	if got := network.Operator(4).Copy; got != outlook.Behind || network.Scarce(0, wire.ShardSet{}.Others(net)) != shards {
		t.Errorf("it is %s, or is counted", got)
	}
}

func TestNoCopyIsWholeByItsOwnWord(t *testing.T) {
	network, _ := scene{}.judge()
	if got := network.Operator(0).Copy; got != outlook.Unchecked {
		t.Errorf("it is %s", got)
	}
}

func TestOnlyAnOperatorThatKnowsItHasAllCountsAsACopy(t *testing.T) {
	_, net := scene{}.judge()
	for want, s := range map[outlook.Copy]scene{
		outlook.Whole:   {low: []int{3, 4}},
		outlook.Unknown: {unheard: []int{3, 4}},
		outlook.Partial: {hung: []int{3, 4}},
		outlook.Behind:  {shaky: []int{3, 4}},
		outlook.Ailing:  {},
	} {
		var health []*wire.Health
		for operator := range 5 {
			health = append(health, s.health(net, operator))
		}
		if want == outlook.Ailing {
			health[3].ArchiveAiling, health[4].ArchiveAiling = true, true
		}
		network, all := outlook.Gather(net, health).Checked(), wire.ShardSet{}.Others(net)
		if got := network.Operator(4).Copy; got != want {
			t.Errorf("a copy that is %s passes for %s", want, got)
		}
		if scarce := network.Scarce(0, all); (scarce == 0) != (want == outlook.Whole) {
			t.Errorf("with two copies that are %s, a third leaves %d shards scarce", want, scarce)
		}
		if network.Scarce(4, all)+network.Scarce(0, nil) > 0 {
			t.Errorf("a copy that is %s, or a node with no shard, is missed", want)
		}
	}
}
