package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/outlook"
)

func (m *machine) awaitReady() {
	m.rig.Helper()
	m.rig.await("the node is ready", func() bool { return m.admin().Ready(m.rig.Context()) == nil })
}

func (m *machine) awaitUnready(why string) {
	m.rig.Helper()
	m.rig.await("/readyz says "+why, func() bool { return strings.Contains(fmt.Sprint(m.admin().Ready(m.rig.Context())), why) })
}

func (m *machine) healthy() bool {
	response, err := http.Get("http://" + m.Admin + "/healthz")
	m.rig.ok(err)
	m.rig.ok(response.Body.Close())
	return response.StatusCode == http.StatusOK
}

func (m *machine) view() web.View {
	view, err := m.admin().View(m.rig.Context())
	m.rig.ok(err)
	return view
}

func (m *machine) awaitMetric(name string, value int) {
	m.rig.Helper()
	line := fmt.Sprintf("\nnoterelay_%s %d\n", name, value)
	m.rig.await("the metrics have"+line, func() bool {
		metrics, err := m.admin().Metrics(m.rig.Context())
		return err == nil && strings.Contains(string(metrics), line)
	})
}

// awaitRefusals returns once the admin port and a client both tell of these, and of those that the node's stop would cause.
func (m *machine) awaitRefusals(now, without outlook.Refusals) {
	r := m.rig
	r.Helper()
	r.await(fmt.Sprintf("%+v are refused, and %+v would be", now, without), func() bool {
		view, status := m.view(), r.client.Status(r.Context())
		return view.Refusals == now && view.Without.Node == without && status.Stalled == now.NoMajority && status.NoRoom == now.NoRoom
	})
}

var (
	nothing    = outlook.Refusals{}
	noMajority = outlook.Refusals{NoMajority: rigShards}
	noRoom     = outlook.Refusals{NoRoom: rigShards}
)

func TestANodeWithoutAMajorityIsHealthyAndNotReady(t *testing.T) {
	r := newRig(t, oneEach, alone)
	m := r.first(0)
	m.awaitReady()
	r.Stop(2, 3, 4)
	m.awaitUnready("reaches no majority")
	if !m.healthy() {
		t.Error("it asks for a restart, which cannot help")
	}
	r.Restart(2)
	m.awaitReady()
	m.awaitMetric("shards_without_spare", rigShards)
}

func TestAHungDiskCountsAsDown(t *testing.T) {
	r := newRig(t, oneEach, alone)
	well := r.first(3)
	r.first(0).hangInSync()
	r.Stop(4)
	r.first(0).awaitUnready("the disk does not answer")
	r.first(0).awaitMetric("disk_hung", 1)
	well.awaitRefusals(nothing, noMajority)
	well.awaitMetric(`operator_voting{name="operator 0",operator="0"}`, 0)

	r.Restart(4)
	r.awaitVoting(4)
	r.first(1).hangInSync()
	r.Stop(4)
	well.awaitRefusals(noMajority, noMajority)
	well.awaitMetric("shards_writable", 0)
	r.await("/healthz fails", func() bool { return !r.first(0).healthy() })
	if o := well.view().Operators[0]; o.Voting || !o.DiskHung {
		t.Errorf("the operator is shown as %+v", o)
	}
}

func TestANodeThatDeclinesNotesForItsDiskIsNotReady(t *testing.T) {
	r := newRig(t, oneEach, alone)
	m := r.first(0)
	m.awaitReady()
	l := m.open()
	m.hangInSync()
	r.await("a note is declined for the disk", func() bool {
		problem, declined := l.call(nil, &wire.Send{Notes: []format.Note{r.note(format.GenerateKey(), 8)}}).(*wire.Problem)
		return declined && problem.Detail == saysStalled
	})
	if m.admin().Ready(r.Context()) == nil {
		t.Error("it is ready")
	}
}

func TestStatusTellsLowDisksFromFullOnes(t *testing.T) {
	r := newRig(t, oneEach, alone)
	roomy := r.first(0)
	setFree := func(bytes uint64, operators ...int) {
		for _, operator := range operators {
			r.first(operator).disk.free.Store(bytes)
			r.first(operator).awaitUnready("the disk is nearly full")
		}
	}
	setFree(3*gib/2, 2, 3, 4)
	roomy.awaitRefusals(nothing, nothing)
	as[*wire.Receipts](r, roomy.open().send(r.note(format.GenerateKey(), 8)))

	setFree(gib/2, 3, 4)
	roomy.awaitRefusals(nothing, noRoom)
	roomy.awaitReady()

	setFree(gib/2, 2)
	roomy.awaitRefusals(noRoom, noRoom)
	roomy.awaitUnready("too many disks are full")
	roomy.awaitMetric("shards_taking_notes", 0)
	r.refused(roomy.open().send(r.note(format.GenerateKey(), 8)), wire.DiskFull, "full")
}

func TestNoRestartIsSafeOnTheWordOfANodeThatHasJustFrozen(t *testing.T) {
	r := newRig(t, []int{1, 2, 1, 1, 1})
	r.Stop(4)
	m := r.first(0)
	m.awaitRefusals(nothing, nothing)
	r.machines[1][1].Freeze()
	if m.view().Without.Node.NoMajority == 0 {
		t.Error("its first look calls a restart safe")
	}
}

func TestANodeIsNotReadyWithShardsThatItHasYetToClaim(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1}, shortGrace)
	m := r.first(0)
	m.awaitReady()
	r.Stop(3, 4) // so that the sibling's shards, which fall to it after the grace, cannot be claimed
	r.machines[0][1].Stop()
	m.awaitUnready(fmt.Sprintf("of %d shards are current", rigShards))
	r.Restart(3)
	m.awaitReady()
	m.awaitMetric("shards_current", rigShards)
}

func TestTheMetricsTellOfADiskThatIsTooFullToOpen(t *testing.T) {
	r := newRig(t, oneEach, alone)
	m := r.first(0)
	m.Stop()
	m.disk.free.Store(0)
	m.Start()
	m.awaitMetric("disk_full", 1)
	m.awaitMetric("disk_free_bytes", 0)
}

func TestTheMetricsTellOfADiskThatIsFullWithBytesToSpare(t *testing.T) {
	m := newRig(t, oneEach, alone).first(0)
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT} {
		m.Stop()
		m.disk.noNewFiles.Store(&errno)
		m.Start()
		m.awaitMetric("disk_full", 1)
		m.disk.noNewFiles.Store(nil)
		m.awaitMetric("disk_full", 0)
		m.awaitMetric("operators_voting", 5)
		m.awaitMetric("operators", 5)
	}
}

func TestADiskThatHangsAtTheStartIsUnhealthy(t *testing.T) {
	r := newRig(t, oneEach, alone)
	m := r.first(0)
	m.Stop()
	resume := m.disk.stall()
	defer resume()
	m.Start()
	r.await("the metric says so", func() bool {
		metrics, _ := m.admin().Metrics(t.Context())
		return strings.Contains(string(metrics), "noterelay_disk_hung 1")
	})
	r.await("/healthz fails", func() bool { return !m.healthy() })
	resume()
	r.awaitVoting(0)
	r.await("/healthz passes", m.healthy)
}
