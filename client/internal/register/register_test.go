package register

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client/internal/statestore"
)

func TestARecordIsSeenBeforeDuringAndAfterItsWrite(t *testing.T) {
	store := statestore.InMemory()
	r, err := Open(store, 1)
	if err != nil || r.Used() {
		t.Fatalf("an empty register: %v, used: %v", err, r.Used())
	}
	expect := func(when, want string) {
		t.Helper()
		value, getErr := r.Get("a")
		first, nextErr := r.NextKey("", "z")
		if err := errors.Join(getErr, nextErr); err != nil || string(value) != want || (first == "a") != (want != "") {
			t.Errorf("%s: got %q, first key %q, %v; want %q", when, value, first, err, want)
		}
	}
	r.Learn(2, Edits{"a": []byte("two"), "b": []byte("b")})
	r.Learn(1, Edits{"a": []byte("one")})
	expect("after an old transition came again", "two")

	full := errors.New("the disk is full")
	if err := r.Flush(func(Edits, uint64) error {
		expect("during a write", "two")
		r.Learn(3, Edits{"a": []byte("three")})
		return full
	}); !errors.Is(err, full) {
		t.Fatal(err)
	}
	expect("after a failed write", "three")

	if err := r.Flush(func(edits Edits, known uint64) error {
		if known != 3 || len(edits) != 2 {
			t.Errorf("the write has %d edits, up to transition %d", len(edits), known)
		}
		return store.Apply([]statestore.Edit{{Key: "a", Value: edits["a"]}})
	}); err != nil {
		t.Fatal(err)
	}
	expect("once stored", "three")
	r.Learn(4, Edits{"a": nil})
	expect("once deleted", "")
}
