package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/pause"
)

// meetingLimit is how long a load process waits for the others.
const meetingLimit = 30 * time.Minute

// failedStage is where a load process says that it has failed.
const failedStage = "failed"

// meet hands a value to the run's other load processes, through a mailbox on the
// network itself. It returns all their values, once each has come to this stage.
func meet[T any](ctx context.Context, r *run, stage string, mine T) ([]T, error) {
	if r.processes() == 1 {
		return []T{mine}, nil
	}
	r.options.Log("Waiting for the other load processes to be %s", stage)
	ctx, cancel := context.WithTimeout(ctx, meetingLimit)
	defer cancel()
	c, place := r.newClient(), r.key(stage, 0)
	defer c.Close()
	memo, err := json.Marshal(mine)
	if err != nil {
		return nil, err
	}
	if err := r.tell(ctx, c, place, memo); err != nil {
		return nil, fmt.Errorf("tell the other load processes: %w", err)
	}
	for look := 1; pause.For(ctx, 50*time.Millisecond); look++ {
		if all, err := attendance[T](ctx, c, place); err != nil || len(all) == r.processes() {
			return all, err
		}
		if look%20 != 0 {
			continue
		}
		if failed, _ := attendance[string](ctx, c, r.key(failedStage, 0)); len(failed) > 0 { // the stage itself shows a name that was used before
			return nil, errors.New(failed[0])
		}
	}
	return nil, fmt.Errorf("wait for the other load processes: %w", ctx.Err())
}

// giveUp tells the other load processes why this one will come to no further meeting.
func (r *run) giveUp(ctx context.Context, why error) {
	if r.processes() == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, err := client.New(r.Network, r.Token, client.Options{}) // which may be what failed
	if err != nil {
		return
	}
	defer c.Close()
	memo, _ := json.Marshal(fmt.Sprintf("part %d failed: %.1000v", r.Part, why)) // a string always encodes
	r.trouble.warn("tell the other load processes", r.tell(ctx, c, r.key(failedStage, 0), memo))
}

func attendance[T any](ctx context.Context, c *client.Client, place client.Key) (all []T, _ error) {
	present := map[client.Address]bool{}
	for note, err := range c.Inbox(ctx, place) {
		if err != nil {
			return nil, nil // ask again
		}
		var theirs T
		if present[note.From] || json.Unmarshal(note.Memo, &theirs) != nil {
			return nil, errors.New("this part of this run has been here before: give each run a new name")
		}
		present[note.From], all = true, append(all, theirs)
	}
	return all, nil
}

// tell sends a memo to a meeting place, and tries until it is saved.
func (r *run) tell(ctx context.Context, c *client.Client, place client.Key, memo []byte) error {
	note, err := client.Seal(r.Network, r.key("part", r.Part), client.Payment{To: place.Address(), Memo: memo})
	if err != nil {
		return err
	}
	return pause.Until(ctx, 100*time.Millisecond, func() (bool, error) { return c.SendNotes(ctx, note)[0].Outcome == client.Saved, nil })
}

// swap is meet for more than a note holds. It hands each process its rows, which have a fixed size, and returns those for this one.
func swap[T any](ctx context.Context, r *run, stage string, byPart [][]T) (mine []T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, meetingLimit)
	defer cancel()
	c, size := r.newClient(), binary.Size(*new(T))
	defer c.Close()
	for part, rows := range byPart {
		for some := range slices.Chunk(rows, client.MaxMemo/size) {
			memo, err := binary.Append(nil, binary.LittleEndian, some)
			if err := cmp.Or(err, r.tell(ctx, c, r.key(stage+", for one part", part), memo)); err != nil {
				return nil, err
			}
		}
	}
	if _, err := meet(ctx, r, stage, true); err != nil {
		return nil, err
	}
	err := insist(ctx, func(ctx context.Context) error {
		mine = nil
		for note, err := range c.Inbox(ctx, r.key(stage+", for one part", r.Part)) {
			some := make([]T, len(note.Memo)/size)
			if _, bad := binary.Decode(note.Memo, binary.LittleEndian, some); err != nil || bad != nil {
				return cmp.Or(err, bad)
			}
			mine = append(mine, some...)
		}
		return nil
	})
	return mine, err
}
