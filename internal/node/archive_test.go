package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/protocol/tier"
)

// An oldChain has consumed a note in each of its transitions.
type oldChain struct {
	*rig
	key   format.Key
	notes []format.Note
	last  format.Header
}

func (c *oldChain) grow(transitions int) {
	l := c.first(0).open()
	for range transitions {
		note := c.note(c.key, 8)
		as[*wire.Receipts](c.rig, l.send(note))
		run := as[*wire.Page](c.rig, l.insist(l.login(c.key), &wire.Fetch{})).Runs[0]
		t := &format.Transition{Consumed: []format.NoteID{note.ID}, Sources: []format.Source{{Position: run.Position, Count: 1}}}
		t.Partition, t.Number, t.Checkpoint = c.key.Address(), c.last.Number+1, c.last.Number+1
		t.Change = format.Public{Snapshot: t.Number}.Bytes()
		if t.Number > 1 {
			t.Previous = c.last.Hash(c.net)
		}
		t.Sign(c.net, c.key)
		as[*format.Stretch](c.rig, l.submit(c.key, t))
		c.notes, c.last = append(c.notes, note), t.Header
	}
}

// remembered checks that an operator gives the whole chain, and takes no old note for a new one.
func (c *oldChain) remembered(operator int) {
	c.Helper()
	via, headers := c.connect(client.Options{Timeout: rigPatience, Via: []int{operator}}), 0
	for stretch, err := range via.Headers(c.Context(), c.key, c.key.Address(), 1) {
		c.ok(err)
		headers += len(stretch.Headers)
	}
	if headers != len(c.notes) {
		c.Fatalf("operator %d gives %d headers of %d", operator, headers, len(c.notes))
	}
	as[*wire.Receipts](c.rig, c.first(operator).open().send(c.notes[operator]))
	c.expectInbox(via, c.key)
	if consumed, err := via.Consumed(c.Context(), c.key.Address(), c.notes[0].ID); err != nil || !consumed {
		c.Fatalf("operator %d says of the first note: %v, %v", operator, consumed, err)
	}
}

// needsArchive reports whether a node cannot give the first transition just now.
func (c *oldChain) needsArchive(m *machine) bool {
	l := m.open()
	problem, declined := l.call(l.login(c.key), &wire.ReadChain{Partition: c.key.Address(), From: 1}).(*wire.Problem)
	return declined && strings.Contains(problem.Detail, "that far back")
}

func (m *machine) restartWith(change func(*node.Config)) {
	m.Stop()
	change(&m.Config)
	m.Start()
	m.awaitReady()
}

// callsItselfWhole is what `node ready` asks, before anyone gives up a disk.
func (m *machine) callsItselfWhole() bool {
	holding, err := m.admin().Holding(context.Background())
	return err == nil && holding.Copy == outlook.Whole
}

func shortWindow(c *node.Config) { c.HotWindow = 200 * time.Millisecond }

// tiersItself begins with stores that hold all their history, as an earlier release's do. Each call of place gives a new, empty archive.
func tiersItself(t *testing.T, place func() string) {
	r := newRig(t, oneEach, alone, func(c *node.Config) { c.Archive = place() })
	c := &oldChain{rig: r, key: format.GenerateKey()}
	c.grow(3 * tier.Run)
	for operator := range oneEach {
		r.first(operator).restartWith(shortWindow)
	}
	for range 4 { // each is a pack, which follows the dropping of those before
		before := r.first(0).view().Operators
		c.grow(tier.Run)
		r.await("every node archives", func() bool {
			for i, now := range r.first(0).view().Operators {
				if now.ArchiveBytes <= before[i].ArchiveBytes {
					return false
				}
			}
			return true
		})
	}
	c.remembered(0)

	m := r.first(1)
	own := m.Archive
	m.restartWith(func(c *node.Config) { c.Archive = r.first(2).Archive })
	m.awaitMetric("archive_failing", 1)
	if why := m.view().ArchiveError; !strings.Contains(why, "another operator") || !c.needsArchive(m) {
		t.Fatalf("with another operator's archive the node says %q, or still has its first transition", why)
	}
	if m.callsItselfWhole() {
		t.Fatal("a node that cannot use its archive says that it has all its history")
	}
	m.restartWith(func(c *node.Config) { c.Archive = own })
	r.await("the node has checked its own archive", m.callsItselfWhole)
	c.remembered(1)

	r.first(3).restartWith(func(c *node.Config) { c.Archive = place() })
	r.await("the lost archive is back", func() bool { return !c.needsArchive(r.first(3)) })
	r.first(3).awaitMetric("archive_owed_chains", 0)
	c.remembered(3)

	r.first(4).restartWith(func(c *node.Config) { r.ok(os.RemoveAll(c.Data)) })
	c.remembered(4)

	r.loseAllArchives(place)
	r.first(0).awaitReady()
	r.await("a voter that owes history is no copy, though its archive works", func() bool {
		view := r.first(0).view()
		holding, err := r.first(0).admin().Holding(r.Context())
		counted := func(o web.Operator) bool {
			return o.Writable < view.Shards || o.Unsteady || o.Owed == 0 || o.ArchiveFailing || o.Copy != outlook.Ailing
		}
		return !slices.ContainsFunc(view.Operators, counted) && view.Without.NodeScarce == view.Shards && !view.Counted &&
			err == nil && holding.Owes && !holding.Unchecked && holding.Copy == outlook.Ailing
	})
}

// loseAllArchives leaves debts that nobody can pay.
func (r *rig) loseAllArchives(place func() string) {
	for operator := range oneEach {
		r.first(operator).Stop()
	}
	for operator := range oneEach {
		r.first(operator).Archive = place()
		r.first(operator).Start()
	}
}

func TestAShortChainIsArchivedBehindItsSnapshot(t *testing.T) {
	c := &oldChain{rig: newRig(t, oneEach, alone, shortWindow), key: format.GenerateKey()}
	c.grow(2)
	m := c.first(0)
	c.await("the node archives it", func() bool { return m.view().Operators[0].ArchiveBytes > 0 })
	c.remembered(0)
}

func TestAStoreTiersItselfIntoAFolder(t *testing.T) {
	dir := t.TempDir()
	tiersItself(t, func() string { return filepath.Join(dir, rand.Text()) })
}

func TestAStoreTiersItselfIntoABucket(t *testing.T) {
	server := os.Getenv("NOTERELAY_TEST_S3")
	if server == "" {
		t.Skip("it needs a test server: see TestABucket in internal/archive")
	}
	bucket := "test-" + strings.ToLower(rand.Text())
	s3, err := minio.New(strings.TrimPrefix(server, "http://"), &minio.Options{Creds: credentials.NewEnvAWS()})
	if err == nil {
		err = s3.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{})
	}
	if err != nil {
		t.Fatal(err)
	}
	tiersItself(t, func() string { return fmt.Sprint(server, "/", bucket, "/", rand.Text()) })
}

func TestAnArchiveThatCouldNeverWorkIsABadSetting(t *testing.T) {
	data := t.TempDir()
	file := filepath.Join(data, "file")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for place, want := range map[string]string{
		file: "must be a folder", filepath.Join(data, "store", "old"): "inside the store", "s3://bucket": "not a bucket's address",
	} {
		setting, err := node.Config{Data: data, Runtime: t.TempDir(), Archive: place}.Check()
		if setting != "archive" || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %s: %v", place, setting, err)
		}
	}
}
