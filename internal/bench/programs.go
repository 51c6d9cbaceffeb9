package bench

import (
	"context"
	"errors"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/teller"
)

// programs are what the wallets, desks and tellers of a run are made of: the client library, or thin stand-ins.
// The schedule, the faults, the figures and the checker are the same for both.
type programs interface {
	// direct makes a direct note that is dated created.
	direct(from client.Key, p client.Payment, created time.Time) (client.Note, history.Note)
	// bookings has the shops' credits, among other rows.
	bookings() *history.Table[history.Booking]

	// fund starts a desk's record, and gives it money.
	fund(ctx context.Context, d *desk) error
	openDesk(ctx context.Context, c *client.Client, d *desk, state string) (deskWriter, error)

	// enrol starts a teller's record, and returns how many hosts it runs on.
	enrol(ctx context.Context, t *tellerPair) (hosts int, _ error)
	newTeller(c *client.Client, t *tellerPair, place int) tellerProgram

	// forge has an unbacked shopper send itself its money, and credit that to its own balance.
	forge(ctx context.Context, w *wallet) error
	// collect is a wallet's collection, and clear consumes all that waits.
	collect(ctx context.Context, s *session) error
	clear(ctx context.Context, s *session) error
	// buy tries once to pay a shop. The first try draws the order's id.
	buy(ctx context.Context, s *session, o *order) verdict
	// empty is clear for a wallet that has no session.
	empty(ctx context.Context, c *client.Client, w *wallet) error
	// inbox visits the notes that wait for key, and records what they say.
	inbox(ctx context.Context, c *client.Client, key client.Key, visit func(client.NoteID)) error
}

// A deskWriter is the part of a client.Writer that a desk needs.
type deskWriter interface {
	Claim(context.Context) error
	Follow(context.Context) error
	Receive(context.Context) error
	PayAsync(id string, p client.Payment, done func(client.Result))
	Err() error
	Crash()
	Close() error
}

// A tellerProgram is one host of a teller.
type tellerProgram interface {
	Run(context.Context) error
	Crash()
	active() bool
}

// realPrograms use the client library as any application does.
type realPrograms struct{ *run }

func (r realPrograms) bookings() *history.Table[history.Booking] { return &r.record.Bookings }

func (r realPrograms) openDesk(ctx context.Context, c *client.Client, d *desk, state string) (deskWriter, error) {
	return c.OpenWriter(ctx, d.key, d.writerOptions(state))
}

func (r realPrograms) enrol(ctx context.Context, t *tellerPair) (hosts int, _ error) {
	options := client.WriterOptions{State: t.stateDir(0), Recovery: t.key.Recovery}
	return len(t.hosts), r.startRecord(ctx, t.key.Key, options)
}

type realTeller struct{ teller.Host }

func (h *realTeller) active() bool { return h.Status().Active }

func (r realPrograms) newTeller(c *client.Client, t *tellerPair, place int) tellerProgram {
	h := &realTeller{teller.Host{Client: c, Key: t.key.Key, Options: r.recording(t.key.Key, t.stateDir(place))}}
	h.Options.Account, h.Options.Recovery, h.Options.Accept = r.Account, t.key.Recovery, nil
	return h
}

func (r realPrograms) forge(ctx context.Context, w *wallet) error {
	note, row := r.direct(w.key, client.Payment{To: w.key.Address(), Asset: asset, Amount: plenty}, time.Now())
	if err := r.sendAll(ctx, w.line, []client.Note{note}, []history.Note{row}); err != nil {
		return err
	}
	defer w.leave()
	return insist(ctx, w.join().clear)
}

// empty starts from the wallet's key alone.
func (r realPrograms) empty(ctx context.Context, c *client.Client, w *wallet) error {
	return receive(ctx, c, w.key, r.recording(w.key, ""))
}

func (r realPrograms) inbox(ctx context.Context, c *client.Client, key client.Key, visit func(client.NoteID)) error {
	for note, err := range c.Inbox(ctx, key) {
		if err != nil {
			return err
		}
		visit(note.ID)
		if !r.Opaque {
			r.record.Deliveries.Add(deliveryOf(history.PartyOf(key.Address()), &note))
		}
	}
	return nil
}

// receiveOnce starts a desk only to consume what waits for it now.
func (d *desk) receiveOnce(ctx context.Context) error {
	c := d.run.newClient()
	defer c.Close()
	w, err := d.run.programs.openDesk(ctx, c, d, d.stateDir())
	if err != nil {
		return err
	}
	return errors.Join(w.Receive(ctx), w.Close())
}
