package swarm_test

import (
	"cmp"
	"flag"
	"fmt"
	"testing"

	"noterelay.example/noterelay/internal/sim/swarm"
	"noterelay.example/noterelay/internal/testnet/try"
)

var sceneSeeds = flag.Uint64("scene-seeds", 1, "run each scene on the seeds from 1 to this")

func TestScenes(t *testing.T) {
	try.Long(t)
	for _, s := range swarm.Scenes() {
		for seed := uint64(1); seed <= *sceneSeeds; seed++ {
			t.Run(fmt.Sprint(s.Name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := s
				s.Seed = seed
				r := s.Run(nil)
				if err := cmp.Or(r.Err, r.Report.Unrecovered); err != nil {
					t.Fatalf("%v\n%v", err, r.Report)
				}
				judge(t, fmt.Sprint(s.Name, "/", seed, " goal"), s.Goal(r.Report))
				if s.Aim != nil {
					judge(t, fmt.Sprint(s.Name, "/", seed, " aim"), s.Aim(r.Report))
				}
				if t.Failed() {
					t.Log(r.Report)
				}
			})
		}
	}
}

func TestALoadReplaysExactly(t *testing.T) {
	first, second := swarm.Run(swarm.LoadEvery, nil), swarm.Run(swarm.LoadEvery, nil)
	if first.Report.String() != second.Report.String() || first.Time != second.Time {
		t.Errorf("one seed gave two runs:\n%v\n%v", first.Report, second.Report)
	}
}
