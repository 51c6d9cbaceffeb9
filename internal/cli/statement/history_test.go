package statement

import (
	"errors"
	"fmt"
	"iter"
	"testing"

	"noterelay.example/noterelay/internal/cli/deskd"
)

func TestAReaderGoesOnPastEventsThatAreDeletedUnderIt(t *testing.T) {
	trimmed := uint64(1)
	log := liveLog{trimmed: func() uint64 { return trimmed }}
	log.events = func(after uint64) iter.Seq2[*deskd.Event, error] {
		return func(yield func(*deskd.Event, error) bool) {
			for ; after >= trimmed && after < 6; after++ {
				yield(&deskd.Event{State: deskd.State{Number: after + 1}}, nil)
			}
			yield(nil, errors.New("broken"))
		}
	}
	got := ""
	for event, err := range log.after(0) {
		if err != nil {
			got += err.Error()
			continue
		}
		got += fmt.Sprintln(event.Number, event.Deleted)
		if event.Number == 2 {
			trimmed = 5
		}
	}
	if want := "1 true\n2 false\n5 true\n6 false\nbroken"; got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}
