package client

import (
	"context"
	"iter"
	"time"

	"noterelay.example/noterelay/client/internal/earlier"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
)

// Options adjust a Client. The zero value is right for most.
type Options = remote.Options

// A Client is one user's connection to the network. It is safe for concurrent use.
type Client struct{ conn *remote.Conn }

// opener returns the connection, with the migrations that each of its writers gets.
func (c *Client) opener() partition.Opener {
	return partition.Opener{Conn: c.conn, Migrate: earlier.Migrate}
}

func clientOf(conn *remote.Conn, err error) (*Client, error) {
	if err != nil {
		return nil, err
	}
	return &Client{conn}, nil
}

// MayHaveWritten reports whether the client has signed a transition, or begun to replace a key.
// After that, an outage that ends a call such as Receive, HandOver or Recover leaves its effect in doubt.
func (c *Client) MayHaveWritten() bool {
	return c.conn.MayHaveWritten()
}

// New returns a client. It dials nothing until it is used.
func New(network *Network, token Token, options Options) (*Client, error) {
	return clientOf(remote.New(network, token, options))
}

// Load is New for a network file and a token file.
func Load(networkFile, tokenFile string, options Options) (*Client, error) {
	return clientOf(remote.Load(networkFile, tokenFile, options))
}

// Network returns the client's network.
func (c *Client) Network() *Network {
	return c.conn.Network()
}

// Now returns the network's time, which dates all rows and deadlines. It asks an operator only if it must.
func (c *Client) Now(ctx context.Context) (time.Time, error) {
	err := c.conn.AwaitTime(ctx)
	return c.conn.Now(), err
}

// Connect dials now, and a spare operator too, so that the first call does not wait. It is optional.
func (c *Client) Connect(ctx context.Context) error {
	return c.conn.Connect(ctx)
}

// Refresh asks every operator for the network's handovers, so that Network has the present keys. Calls
// that verify proofs learn them by themselves. It fails only if no operator answers.
func (c *Client) Refresh(ctx context.Context) error {
	return c.conn.Refresh(ctx)
}

// Close drops the connections. Open calls end with ErrClosed; writes among them are in doubt.
func (c *Client) Close() {
	c.conn.Close()
}

// HasLeft reports whether an address is that of a desk which has left its account, so that its chain is closed.
func (c *Client) HasLeft(ctx context.Context, desk Address) (bool, error) {
	return c.conn.HasLeft(ctx, desk)
}

// IsLeaving reports whether a desk has handed over, so that it consumes direct notes and little else.
func (c *Client) IsLeaving(ctx context.Context, desk Address) (bool, error) {
	return c.conn.IsLeaving(ctx, desk)
}

// IsTeller reports whether an address is that of a teller which has joined its treasury.
func (c *Client) IsTeller(ctx context.Context, address Address) (bool, error) {
	return c.conn.IsTeller(ctx, address)
}

// EarlyPolicy returns what SetEarlyPolicy last stored, or nil. It stands in while key's chain records no policy.
func (c *Client) EarlyPolicy(ctx context.Context, key Key) (*Policy, error) {
	return c.conn.EarlyPolicy(ctx, key)
}

// SetEarlyPolicy keeps a policy at the operators, for a key whose chain has not begun.
// It does not wait for room if every disk is full, since the key's notes are what can free some.
func (c *Client) SetEarlyPolicy(ctx context.Context, key Key, policy *Policy) error {
	return c.conn.SetEarlyPolicy(ctx, key, policy)
}

// VerifySaved runs verify, which checks a proof from an earlier run against Network. A key that is newer
// than the network file may have signed that, so if it fails, it runs again after a Refresh.
func (c *Client) VerifySaved(ctx context.Context, verify func() error) error {
	return c.conn.VerifySaved(ctx, verify)
}

// Headers yields a chain's committed headers from number from to its head, in
// verified stretches that link up. From 0 yields the last header alone.
// It yields nothing from the number after the head, and ErrInvalid from a later one.
func (c *Client) Headers(ctx context.Context, key Key, partition Address, from uint64) iter.Seq2[*Stretch, error] {
	return c.conn.Headers(ctx, key, partition, from)
}

// Head returns a chain's last committed header, verified. Its Number is 0 if the chain is empty.
func (c *Client) Head(ctx context.Context, key Key, partition Address) (Header, error) {
	return c.conn.Head(ctx, key, partition)
}

// NewID draws an idempotency key for Outbox.Send. Writer.Pay turns it down. Outbox.NewID saves a write.
func NewID() string {
	return remote.NewID()
}

// NewPayID draws an idempotency key for Writer.Pay. Outbox.Send turns it down. For a wallet, Writer.NewID saves a read and a write.
func NewPayID() string {
	return remote.NewPayID()
}

// HasJoined reports whether a desk has bound its chain to an account. It needs no majority,
// so a desk that has only just joined may not count yet.
func (c *Client) HasJoined(ctx context.Context, account *Account, desk Address) (bool, error) {
	return c.conn.HasJoined(ctx, account, desk)
}

// AccountOf returns the account that a key's chain is bound to, with all its amendments, or nil for a key that has joined none.
func (c *Client) AccountOf(ctx context.Context, key Key) (*Account, error) {
	return c.conn.AccountOf(ctx, key)
}

// Inbox yields each note that waits for key, once, and consumes nothing. Notes
// that cannot be opened, or that a replaced key has signed, have Discarded set. An error ends the sequence.
func (c *Client) Inbox(ctx context.Context, key Key) iter.Seq2[Incoming, error] {
	return c.conn.Inbox(ctx, key)
}

// Consumed reports whether a note for the address to was consumed.
func (c *Client) Consumed(ctx context.Context, to Address, id NoteID) (bool, error) {
	return c.conn.Consumed(ctx, to, id)
}

// Post sends direct notes that were never sent before, and returns at once. It
// calls done once for each, with its index, from any goroutine; done must not
// block. The slice must not change until then, and the sealed bytes never.
func (c *Client) Post(notes []Note, done func(i int, r Result)) {
	c.conn.Post(notes, done)
}

// Repost is Post for notes that may have been sent before, so it reports
// Refused only for malformed ones. It starts with another operator than Post would.
func (c *Client) Repost(notes []Note, done func(i int, r Result)) {
	c.conn.Repost(notes, done)
}

// SendNotes is Post that waits for all the results.
func (c *Client) SendNotes(ctx context.Context, notes ...Note) []Result {
	return c.conn.SendNotes(ctx, notes...)
}

// A Presence says where a key's long-running writer was last started. Programs on other machines
// read it before they fence that writer. It is only advice, and outlasts a writer that is killed.
// The zero value says that none runs.
type Presence = remote.Presence

// Presence reads what UpdatePresence last stored for key.
func (c *Client) Presence(ctx context.Context, key Key) (p Presence, err error) {
	return c.conn.Presence(ctx, key)
}

// UpdatePresence stores what update makes of key's presence, unless it returns false. Only holders of key can read it.
func (c *Client) UpdatePresence(ctx context.Context, key Key, update func(*Presence) bool) error {
	return c.conn.UpdatePresence(ctx, key, update)
}

// HasReadyMail is HasMail for a standby. It never waits for an operator's archive, so it sees a note with an old date only a little later.
func (c *Client) HasReadyMail(ctx context.Context, key Key) (bool, error) {
	return c.conn.HasReadyMail(ctx, key)
}

// RefOf returns the Ref of what key pays from its own balance under an id. The index is 0, or a payment's place in PayAll.
func (c *Client) RefOf(key Key, id string, index int) Ref {
	return c.conn.RefOf(key, id, index)
}

// KeyReplaced reports whether a desk's key no longer acts for it. The signer is
// the address of that key's Signer, or the zero Address for the desk's first key.
func (c *Client) KeyReplaced(ctx context.Context, desk, signer Address) (bool, error) {
	return c.conn.KeyReplaced(ctx, desk, signer)
}

// ReserveID keeps a desk's messages off an idempotency key that it is about to pay p under, or returns ErrKeyReused if one has it.
// That takes a write, so a desk's Writer leaves it to its caller. A wallet's does it by itself.
func (c *Client) ReserveID(ctx context.Context, desk Key, id string, p Payment) error {
	return c.conn.ReserveID(ctx, desk, id, p)
}

// Root returns the account's latest root, verified, for a member or an auditor.
// It is never lower than one that anyone read before the call. The client checks that against those that it has returned.
func (c *Client) Root(ctx context.Context, key Key, account *Account) (*Root, error) {
	return c.conn.Root(ctx, key, account)
}

// Latest returns an account with all its amendments, verified.
// Operators tell only its members of those, so for any other key it returns account itself.
func (c *Client) Latest(ctx context.Context, key Key, account *Account) (*Account, error) {
	return c.conn.Latest(ctx, key, account)
}

// A Status tells how the network is doing.
type Status = remote.Status

// An OperatorStatus is one operator's part of a Status.
type OperatorStatus = remote.OperatorStatus

// Status asks every operator at once, and waits at most 2 s for each. If they tell of a handover, it asks again.
//
// Where the operators decline to answer, as they do for a token that has ended, their Err is a *Problem.
// The lack of a Majority then says nothing of the network.
func (c *Client) Status(ctx context.Context) Status {
	return c.conn.Status(ctx)
}

// LastRecovery returns when the operators last recovered from lost disks, as a majority of those with a key's shard have it.
// Whatever is dated before that may have been lost, whole or in half. It is the zero time if they never did.
func (c *Client) LastRecovery(ctx context.Context, key Address) (time.Time, error) {
	recovered, err := c.conn.LastRecovery(ctx, key)
	if recovered == 0 {
		return time.Time{}, err
	}
	return time.UnixMilli(int64(recovered)), nil
}

// HasMail reports whether a note waits for key. It is far cheaper than Inbox.
func (c *Client) HasMail(ctx context.Context, key Key) (bool, error) {
	return c.conn.HasMail(ctx, key)
}

// ClaimPayments shows the tellers that a wallet's key is in use, so that no payment to it can be recalled, whether it was made before or after.
// Balance, Inbox, and a Writer's Collect, Receive, Follow and Pay do that by themselves.
func (c *Client) ClaimPayments(ctx context.Context, key Key) error {
	return c.conn.ClaimPayments(ctx, key)
}

// MissedClaim returns why this client's last use of a wallet could not claim its money, as on full disks, or else nil. It asks nobody.
// The use itself goes on regardless, since only consuming makes room.
func (c *Client) MissedClaim(wallet Address) error {
	return c.conn.MissedClaim(wallet)
}
