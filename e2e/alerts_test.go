package e2e

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestNoAlertNamesALabelThatAScrapeCanRename(t *testing.T) {
	ofTheTarget := []string{"job", "instance", "desk", "tellers", "namespace", "release", "pod"}
	lists := regexp.MustCompile(`\w\{([^{}]*)\}|\b(?:by|without|on|ignoring) ?\(([^)]*)\)`).FindAllStringSubmatch(readText(t, "../deploy/alerts.yml"), -1)
	equal(t, "some labels are found", len(lists) > 0, true)
	for _, list := range lists {
		for label := range strings.SplitSeq(list[1]+list[2], ",") {
			equal(t, list[0]+" names only labels of the target", slices.Contains(ofTheTarget, regexp.MustCompile(`\w+`).FindString(label)), true)
		}
	}
}

func TestTheAlertsFireWhenTheyShould(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool, which comes with Prometheus, is not on the PATH")
	}
	for _, args := range [][]string{{"check", "rules", "../deploy/alerts.yml"}, {"test", "rules", "../deploy/alerts_test.yml"}} {
		if said, err := exec.CommandContext(t.Context(), promtool, args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, said)
		}
	}
}
