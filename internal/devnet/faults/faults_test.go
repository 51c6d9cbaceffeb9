package faults

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/internal/testnet/try"
)

func machine(t *testing.T, c Conditions) *Machine {
	m, err := Open(filepath.Join(t.TempDir(), "conditions"))
	try.OK(t, err)
	m.Set(c)
	return m
}

func TestOnlySyncedWritesReachTheRealDisk(t *testing.T) {
	fs, path := machine(t, Conditions{}).Disk(), filepath.Join(t.TempDir(), "log")
	f, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	try.OK(t, err)
	_, first := io.WriteString(f, "kept")
	try.OK(t, first, f.Sync())
	_, second := io.WriteString(f, " lost")
	try.OK(t, second, f.Close(), fs.Rename(path+".new", path))

	if text, _ := os.ReadFile(path); string(text) != "kept" {
		t.Errorf("a power cut would leave %q", text)
	}
	f, err = fs.Open(path)
	try.OK(t, err)
	if text, _ := io.ReadAll(f); string(text) != "kept lost" {
		t.Errorf("the running program reads %q", text)
	}
	try.OK(t, f.Close())
}

// echo returns a connection from m to a server that repeats what it is sent.
func echo(t *testing.T, m *Machine) net.Conn {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	try.OK(t, err)
	go func() {
		if conn, err := l.Accept(); err == nil {
			_, _ = io.Copy(conn, conn)
			_ = conn.Close()
		}
	}()
	conn, err := m.Dial(t.Context(), 0, l.Addr().String())
	try.OK(t, err)
	t.Cleanup(func() { try.OK(t, conn.Close(), l.Close()) })
	return conn
}

func roundTrip(conn net.Conn) error {
	if _, err := conn.Write([]byte{1}); err != nil {
		return err
	}
	_, err := conn.Read([]byte{0})
	return err
}

func TestAnIsolatedMachineIsSilentUntilHealed(t *testing.T) {
	m := machine(t, Conditions{Isolated: true})
	conn := echo(t, m)
	try.OK(t, conn.SetDeadline(time.Now().Add(50*time.Millisecond)))
	if err := roundTrip(conn); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("got %v, want a timeout", err)
	}
	m.Set(Conditions{})
	try.OK(t, conn.SetDeadline(time.Time{}), roundTrip(conn))
}

func TestARoundTripTakesAtLeastItsTime(t *testing.T) {
	m := machine(t, Conditions{})
	m.RoundTripMS = []float64{40}
	conn := echo(t, m)
	began := time.Now()
	try.OK(t, roundTrip(conn))
	if took := time.Since(began); took < 40*time.Millisecond {
		t.Errorf("took %v", took)
	}
}
