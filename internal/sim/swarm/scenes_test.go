package swarm_test

import (
	"cmp"
	"testing"

	"noterelay.example/noterelay/internal/sim/swarm"
)

func TestScenes(t *testing.T) {
	if testing.Short() {
		t.Skip("each takes some seconds")
	}
	for _, s := range swarm.Scenes() {
		t.Run(s.Name, func(t *testing.T) {
			r := s.Run(nil)
			if err := cmp.Or(r.Err, r.Report.Unrecovered); err != nil {
				t.Fatalf("%v\n%v", err, r.Report)
			}
			if err := s.Goal(r.Report); err != nil {
				t.Errorf("%v\n%v", err, r.Report)
			}
			if s.Aim != nil {
				t.Logf("short of its aim: %v", s.Aim(r.Report))
			}
		})
	}
}

func TestALoadReplaysExactly(t *testing.T) {
	first, second := swarm.Run(swarm.LoadEvery, nil), swarm.Run(swarm.LoadEvery, nil)
	if first.Report.String() != second.Report.String() || first.Time != second.Time {
		t.Errorf("one seed gave two runs:\n%v\n%v", first.Report, second.Report)
	}
}
