package client

import (
	"context"
	"iter"

	"noterelay.example/noterelay/client/internal/folder"
)

// Lacks reports whether key's chain lacks a transition that was committed, given its number and hash. Only operators
// that resumed from old disks lose one. A state folder that has such a transition is then no guide to what was paid.
func (c *Client) Lacks(ctx context.Context, key Key, committed Leaf) (bool, error) {
	return folder.Lacks(ctx, c.conn, key, committed)
}

// DropStaleState deletes a teller's part of a state folder if that is older than the chain's last archive, which is
// quicker to start from than to catch up with. It holds nothing that the chain lacks. For any other key this does nothing.
func (c *Client) DropStaleState(ctx context.Context, key Key, state string) error {
	return folder.DropStaleState(ctx, c.conn, key, state)
}

// SetStateAside renames the part of a state folder that key's Writer uses, and returns its new path. No Writer may have it open.
func (c *Client) SetStateAside(key Key, state string) (string, error) {
	return folder.SetStateAside(c.conn, key, state)
}

// A Memory keeps one key's writer's state from one Writer to the next, as a state folder would, until the
// process ends. It suits a program that runs very many wallets. The zero value is empty.
type Memory = folder.Memory

// Records are what a key's Writer had stored when they were opened. They only read,
// so they can be used while the Writer runs, in this process or another.
type Records struct{ records *folder.Records }

func recordsOf(records *folder.Records, err error) (*Records, error) {
	if err != nil {
		return nil, err
	}
	return &Records{records}, nil
}

// OpenRecords reads the part of the folder state that key's Writer keeps.
func (c *Client) OpenRecords(ctx context.Context, key Key, state string) (*Records, error) {
	return recordsOf(folder.OpenRecords(ctx, c.conn, key, state))
}

// Refresh asks the operators which of the last transitions were committed, so that Events yields them.
// It is ErrAstray if the chain ends before one that was. The records can still be read.
func (r *Records) Refresh(ctx context.Context) error {
	return r.records.Refresh(ctx)
}

// Number returns the number of the last transition that is known to be committed.
func (r *Records) Number() uint64 {
	return r.records.Number()
}

// Last returns that transition's number and hash, for Client.Lacks.
func (r *Records) Last() Leaf {
	return r.records.Last()
}

// Trimmed returns the number up to which events were deleted.
func (r *Records) Trimmed() uint64 {
	return r.records.Trimmed()
}

// Events yields the committed events after transition number after, as far as they are kept.
// A number past the chain's end is ErrInvalid.
func (r *Records) Events(after uint64) iter.Seq2[*Event, error] {
	return r.records.Events(after)
}

// InDoubtAs returns the key from NewPayID under which p is in a transition that is not known to be committed, or "".
func (r *Records) InDoubtAs(p Payment) string {
	return r.records.InDoubtAs(p)
}

// Unconfirmed returns the event that pays under id in a transition that is not known to be committed, or nil.
// A running Writer stores each commit only with its next write, so this may be one that the operators have lost.
func (r *Records) Unconfirmed(id string) *Event {
	return r.records.Unconfirmed(id)
}

// Knows reports whether the Writer has paid under id, or tried to.
func (r *Records) Knows(id string) (bool, error) {
	return r.records.Knows(id)
}

// Close releases the records.
func (r *Records) Close() error {
	return r.records.Close()
}

// Event returns that of a committed transition, or nil if the folder does not have it.
func (r *Records) Event(number uint64) (*Event, error) {
	return r.records.Event(number)
}

// EventOf returns the event that paid or refused an id, or nil.
func (r *Records) EventOf(id string) (*Event, error) {
	return r.records.EventOf(id)
}
