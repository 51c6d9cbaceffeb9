package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/outlook"
)

func TestEachQuestionOfAGuardHasEveryOperatorCompareAgain(t *testing.T) {
	r := newRig(t, []int{2, 2, 1, 1, 1})
	m := r.first(0)
	all := func(view web.View, match func(web.Operator) bool) bool {
		return !slices.ContainsFunc(view.Operators, func(o web.Operator) bool { return !match(o) })
	}
	guarded := func(asked time.Time) web.View {
		view, err := m.admin().GuardedView(t.Context(), asked)
		r.ok(err)
		return view
	}
	whole := func(o web.Operator) bool { return o.Copy == outlook.Whole && !o.Comparing }
	unchecked := func(o web.Operator) bool { return o.Copy == outlook.Unchecked && !o.Comparing }
	tellsAnAge := func() bool {
		metrics, err := m.admin().Metrics(t.Context())
		r.ok(err)
		return strings.Contains(string(metrics), "\nnoterelay_copy_check_age_seconds ")
	}
	m.awaitMetric("copy_lacking", 0)
	if tellsAnAge() {
		t.Error("the metrics tell of a check before the first")
	}
	asked := time.Now()
	r.await("a question that is repeated gets its yes", func() bool { return all(guarded(asked), whole) })
	r.await("the metrics tell of it", tellsAnAge)
	r.await("a new one counts nobody at first, and other viewers notice nothing", func() bool {
		view := guarded(time.Now())
		return all(view, func(o web.Operator) bool { return o.Comparing && o.Advancing && o.Copy != outlook.Whole }) &&
			view.Without.NodeScarce > 0 && all(m.view(), unchecked)
	})
	r.await("one request is enough for `node ready`", m.callsItselfWhole)
}
