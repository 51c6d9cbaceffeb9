package figures

import (
	"strings"
	"testing"
)

func TestACurveRunsInOrderOfTheOfferedLoad(t *testing.T) {
	var svg strings.Builder
	err := PlotCurves(&svg, []Curve{{Name: "a <mix>", Loads: []Load{{2e6, 1e5}, {5e3, 0}, {1e5, 1e5}}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`points="70,340 425,190 780,190 "`, "a &lt;mix&gt;"} {
		if !strings.Contains(svg.String(), want) {
			t.Errorf("the plot lacks %s:\n%s", want, &svg)
		}
	}
}
