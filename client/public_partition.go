package client

import (
	"context"
	"iter"
	"time"

	"noterelay.example/noterelay/client/internal/closing"
	"noterelay.example/noterelay/client/internal/earlier"
	"noterelay.example/noterelay/client/internal/leaving"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/payouts"
	"noterelay.example/noterelay/client/internal/recalling"
	"noterelay.example/noterelay/client/internal/settling"
	"noterelay.example/noterelay/client/internal/shop"
	"noterelay.example/noterelay/client/internal/trading"
)

// A Settlement is what became of an idempotency key.
type Settlement = partition.Settlement

// PayAll makes a desk's payments in one transition, or none of them. The id, which is required, pays once
// for all of them, as Pay's does: a repeat must list the same payments in the same order. With one payment, this is Pay.
//
// Each payment is then a note of its own, which its recipient consumes, or sends back, by itself.
func (w *Writer) PayAll(ctx context.Context, id string, payments ...Payment) (Settlement, error) {
	return w.writer.PayAll(ctx, id, payments...)
}

// Lookup returns what became of the payments under an id, and pays nothing. While the writer works on them,
// they are InDoubt. The error is ErrUnknownKey if it has no record of the id, which does not close the id:
// a request may still be on its way. It knows what other state folders paid as of its last Claim or Prepare.
// It checks a stored outcome against the chain, as a repeat of Pay does. A take has its teller's verdict.
func (w *Writer) Lookup(id string) (Settlement, error) {
	return trading.Lookup(w.writer, id)
}

// Bookmark returns how far the application has handled events: the number last given to
// SetBookmark, or 0. On a chain that keeps unhandled notes, a takeover inherits it.
func (w *Writer) Bookmark() (uint64, error) {
	return w.writer.Bookmark()
}

// SetBookmark durably notes how far the application has handled events. If operators
// keep the notes up to there, a transition soon tells them to stop. So it never moves back: a lower number changes nothing.
func (w *Writer) SetBookmark(number uint64) error {
	return w.writer.SetBookmark(number)
}

// Cursor returns the number last given to SetCursor, or 0.
func (w *Writer) Cursor() (uint64, error) {
	return w.writer.Cursor()
}

// SetCursor durably notes how far a reader that only looks has come, such as
// the command receive. It stays in the state folder, and marks nothing as handled.
func (w *Writer) SetCursor(number uint64) error {
	return w.writer.SetCursor(number)
}

// Claim fences any earlier writer, catches up with the chain, and returns once
// the binding, the policy and any transitions left by a crash are settled.
func (w *Writer) Claim(ctx context.Context) error {
	return w.writer.Claim(ctx)
}

// AnswerCloses answers each auditor that is closing the books, and reports whether any had asked. Call it after Receive. Follow does it by itself.
func (w *Writer) AnswerCloses(ctx context.Context) (answered bool, _ error) {
	return closing.AnswerCloses(ctx, w.writer)
}

// Owes reports whether a desk has debts of an earlier release that it has not swept,
// or holds a return for a payer whose mailbox is full. It is as new as the last Claim or Prepare.
func (w *Writer) Owes() (bool, error) {
	return w.writer.Owes()
}

// HoldsReturns reports whether the money of some consumed note has yet to go back. A later Receive sends it, even if no note waits.
func (w *Writer) HoldsReturns() (bool, error) {
	return w.writer.HoldsReturns()
}

// Collect reads a wallet's advices, and opens its accounts, which makes their credits final. Money can be spent without it.
// It makes a transition only once ClearAt advices wait, and then consumes only those. Receive consumes every note at once.
// With a state folder it counts and consumes only advices that an earlier call has returned.
// A fenced writer goes on collecting, and leaves that to its successor. If none runs, open the writer again.
func (w *Writer) Collect(ctx context.Context) (Collected, error) {
	return w.writer.Collect(ctx)
}

// Tidy is Collect for a caller that wants no advices. The new ones wait for the next Collect.
func (w *Writer) Tidy(ctx context.Context) (State, error) {
	return w.writer.Tidy(ctx)
}

// Confirm returns nil if no newer writer had claimed the chain when it was called, and otherwise ErrFenced. Call it after Claim.
func (w *Writer) Confirm(ctx context.Context) error {
	return w.writer.Confirm(ctx)
}

// HasClaimed reports whether the writer is known to have fenced all earlier ones. It may be called after Close.
func (w *Writer) HasClaimed() (granted bool) {
	return w.writer.HasClaimed()
}

// CheckCurrent returns nil if the chain still leads to the writer's State, and no other writer has added to it. Unlike Confirm, that holds up no payment.
// After a claim, calls share their reads, and may wait up to a second for their turn.
func (w *Writer) CheckCurrent(ctx context.Context) error {
	return w.writer.CheckCurrent(ctx)
}

// CheckCurrentWithin is CheckCurrent that gives the operators so long, not counting the wait for a turn. 0 sets no limit of its own.
func (w *Writer) CheckCurrentWithin(ctx context.Context, limit time.Duration) error {
	return w.writer.CheckCurrentWithin(ctx, limit)
}

// State returns the last committed state that the writer knows.
func (w *Writer) State() State {
	return w.writer.State()
}

// Events yields the committed events after transition number after, and ends at the last.
// A number past the chain's end is ErrInvalid.
func (w *Writer) Events(after uint64) iter.Seq2[*Event, error] {
	return w.writer.Events(after)
}

// Watch is Events that waits for more, until ctx ends or the writer stops, which it yields as an error.
// While the loop is WriterOptions.MaxUnhandled behind, a desk's Follow waits for it.
func (w *Writer) Watch(ctx context.Context, after uint64) iter.Seq2[*Event, error] {
	return w.writer.Watch(ctx, after)
}

// Refresh learns which of the transitions that a crash left open were committed,
// so that Events yields them. It does not claim the chain, and so fences nobody.
func (w *Writer) Refresh(ctx context.Context) error {
	return w.writer.Refresh(ctx)
}

// Trim deletes the committed events up to and including this number.
func (w *Writer) Trim(number uint64) error {
	return w.writer.Trim(number)
}

// Trimmed returns the number up to which events were deleted. Events(Trimmed()) yields all that are kept.
func (w *Writer) Trimmed() uint64 {
	return w.writer.Trimmed()
}

// HandOver gives a desk's balance, and all its other books, to another desk of its account.
// It first consumes what waits. After that the desk consumes only what cannot go back or on to the heir.
// The heir must consume what this sends before the desk can do so. After an error, call it again.
// If Follow is running, that pauses meanwhile, and then consumes only those notes too.
func (w *Writer) HandOver(ctx context.Context, heir Address) error {
	return leaving.HandOver(ctx, w.writer, heir)
}

// InheritedFrom returns the desks whose heir this one is. Their references are their own, so only their keys answer for their sales.
func (w *Writer) InheritedFrom() (desks []Address, _ error) {
	return leaving.InheritedFrom(w.writer)
}

// ErrUsedAsWallet stops a writer whose key cannot join its account. It is also ErrInvalid.
var ErrUsedAsWallet = partition.ErrUsedAsWallet

// DefaultMaxUnhandled is the default of WriterOptions.MaxUnhandled. It holds about 200,000 short notes.
const DefaultMaxUnhandled = partition.DefaultMaxUnhandled

// Unhandled describes the consumed notes past the bookmark, which operators keep for a standby.
type Unhandled = partition.Unhandled

// Unhandled returns what operators keep for this writer's chain.
func (w *Writer) Unhandled() Unhandled {
	return w.writer.Unhandled()
}

// CheckWoundUp returns ErrStranded, with what to do, unless a desk can leave without loss. It fences nobody.
func (c *Client) CheckWoundUp(ctx context.Context, key Key) error {
	return leaving.CheckWoundUp(ctx, c.opener(), key)
}

// SetLimits bounds what a desk pays from now on. The next transition records them, and Claim waits for that.
// They then bind every writer of the key, until one sets others. The chain has the day's total too.
func (w *Writer) SetLimits(limits []Limit) error {
	return w.writer.SetLimits(limits)
}

// Pay debits the partition and pays a note, in a transition shared with other
// payments. The same id, the idempotency key, pays once; "" keeps no key. The chain carries the keys that it
// has paid and refused, so both answers hold in every state folder. A keyed payment that the chain has
// neither paid nor refused is InDoubt. The error is the Result's. Bad input is ErrInvalid or ErrKeyReused.
// A new id is invalid if it has anything that cannot be seen, such as a carriage return or a space at its end.
// A repeat reads the chain, and is InDoubt with ErrAstray if that has lost what the folder has. In an outage it is InDoubt too,
// and so it is if the operators have lost its note.
// No Outbox of the key sends money under the same id. For a wallet that costs a second write, unless the id is from NewID.
// A writer with 131,072 payments or 64 MiB of memos open takes no more, and answers ErrBusy at once.
//
// A wallet pays from its account by an order, and waits for its teller's verdict. That makes no transition, and works
// although the writer is fenced. The Result then has the Advice, no Number, and a NoteID that only stands for its Ref.
func (w *Writer) Pay(ctx context.Context, id string, p Payment) (Result, error) {
	return w.writer.Pay(ctx, id, p)
}

// PayAsync is Pay that returns at once. It calls done once, from any goroutine; done must not block.
func (w *Writer) PayAsync(id string, p Payment, done func(Result)) {
	w.writer.PayAsync(id, p, done)
}

// A Row is one payment of a payout.
type Row = payouts.Row

// A Payout counts what became of some rows.
type Payout = payouts.Payout

// A RefusedRow will never be paid under its id.
type RefusedRow = payouts.RefusedRow

// PayRows has a desk pay each row as Pay does, so it is safe to repeat, with the rows in any order. It first checks them all,
// and pays none if any is ErrInvalid or has an id that was used for another payment, or if those that are left come to an ErrOverdraft.
// It stops at a payment that fails, and returns ErrInDoubt with the counts if any are left. Progress is told of the rows that are left to pay.
// If begin is not nil, it is called after the checks, and its error stops the payout, with the counts so far.
// Once ctx ends, only the rows that are signed already are still paid.
func (w *Writer) PayRows(ctx context.Context, rows []Row, begin func() error, progress func(done, total uint64)) (Payout, error) {
	return payouts.PayRows(ctx, w.writer, rows, begin, progress)
}

// TryRunName is CheckRunName for a dry run, so it records nothing.
func (w *Writer) TryRunName(ctx context.Context, name string, rows []Row) error {
	return payouts.TryRunName(ctx, w.writer, name, rows)
}

// TryBindRun is BindRun for a dry run, so it records nothing.
func (w *Writer) TryBindRun(ctx context.Context, name string, way bool) (bool, error) {
	return payouts.TryBindRun(ctx, w.writer, name, way)
}

// BindRun records, for good and on every machine, which of two ways a payout of that name has of naming its rows. It reports whether that is this one.
func (w *Writer) BindRun(ctx context.Context, name string, way bool) (bool, error) {
	return payouts.BindRun(ctx, w.writer, name, way)
}

// CheckRunName is for PayRows' begin, where rows have ids of their own, after the run's name and a slash if it has one.
// It returns ErrInvalid if a named run would pay again what one without a name has paid, or the other way round.
// Two names are two runs.
func (w *Writer) CheckRunName(ctx context.Context, name string, rows []Row) error {
	return payouts.CheckRunName(ctx, w.writer, name, rows)
}

// Last returns the number and the hash of the last transition that the writer knows to be committed, for Client.Lacks.
func (w *Writer) Last() Leaf {
	return w.writer.Last()
}

// Policy returns the policy in the chain, or nil if none was ever stated.
// It is as new as the last Claim or Prepare.
func (w *Writer) Policy() (*Policy, error) {
	return w.writer.Policy()
}

// ErrNoPolicy stops a writer that was asked to consume, and does not know whom to credit. It is also ErrInvalid.
var ErrNoPolicy = partition.ErrNoPolicy

// Why a recall is refused.
var (
	ErrClaimed = recalling.ErrClaimed // the payee has used its key, or is a desk or a bank
	ErrTooSoon = recalling.ErrTooSoon
)

// Recall takes back what the key paid under id, if its payee has never used its key and the treasury's period for that has passed.
// Saved means that the payee's teller has sent the money back, now or earlier. A desk has it once it has received that, and for one that has left, its heir.
// Refused means that this call moved nothing, and closes no id. Of a batch it takes back what it can, and is Saved if that is anything.
func (w *Writer) Recall(ctx context.Context, id string) (Result, error) {
	return recalling.Recall(ctx, w.writer, id)
}

// Receive consumes the notes that wait now, and returns once that is committed.
// If Follow is running, that pauses meanwhile. It returns ErrUnhandled if some must wait for the bookmark.
// If some must wait for an answer about their senders, it consumes the others and returns that outage.
// A wallet first opens its accounts, as Collect does.
func (w *Writer) Receive(ctx context.Context) error {
	return w.writer.Receive(ctx)
}

// Follow consumes notes as they arrive, through any outage, until ctx ends or the writer stops.
// Behind a backlog, a desk takes new purchases first.
// A second Follow of one writer returns ErrInvalid at once.
func (w *Writer) Follow(ctx context.Context) error {
	return w.writer.Follow(ctx, closing.KeepAnswering, closing.EndDays)
}

// LimitEvents deletes the oldest events whenever the stored ones pass maxBytes, until ctx ends or the writer
// stops. It deletes none past the bookmark, so those that are not handled may pass the limit.
// A desk keeps a few bytes of each idempotency key, by which it finds the rest in its chain.
func (w *Writer) LimitEvents(ctx context.Context, maxBytes uint64) error {
	return w.writer.LimitEvents(ctx, maxBytes)
}

// Amend commits a proposal that enough desks have signed, closes the chains of the desks that have left,
// and returns the amended account. The key may be any member's. But a change that removes a desk needs
// that desk's key, and the desk must have nothing left: otherwise the error is ErrStranded. See Writer.HandOver.
// After an error other than that, ErrInvalid or ErrSuperseded, call it again, with any key
// that stays if the desk has left. A desk that has begun to apply its removal stands still until that or another change is in force.
func (c *Client) Amend(ctx context.Context, key Key, p *Proposal, approvals []Approval) (*Account, error) {
	return leaving.Amend(ctx, c.opener(), key, p, approvals)
}

// AmendAndAbandon is Amend that removes desks whatever they hold. Their balances are lost, and so is what they owe to wallets.
func (c *Client) AmendAndAbandon(ctx context.Context, key Key, p *Proposal, approvals []Approval) (*Account, error) {
	return leaving.AmendAndAbandon(ctx, c.opener(), key, p, approvals)
}

// NewID draws an idempotency key under which this key can pay p, and nothing else. A wallet's Pay then reads no chain, and writes none.
// The key names the source that p.From gives. NewID asks nobody, so use ChooseID for a key that may be a desk's.
// Among several treasuries with no p.From it is NewPayID, since Pay must then check that the payee takes the default's money.
func (w *Writer) NewID(p Payment) string {
	return w.writer.NewID(p)
}

// ChooseID is NewID that first asks the operators whether the key is a desk's, and checks the source.
func (w *Writer) ChooseID(ctx context.Context, p Payment) (string, error) {
	return w.writer.ChooseID(ctx, p)
}

// RefOfID returns the Ref that an order under an id from NewID has. It is zero for any other id.
func RefOfID(id string) Ref {
	return partition.RefOfID(id)
}

// Suspended returns what key's chain had in suspense after transition number. It does not disturb a running writer.
func (c *Client) Suspended(ctx context.Context, key Key, number uint64) (Suspense, error) {
	return settling.Suspended(ctx, c.conn, key, number)
}

// Suspended returns what is in suspense, as far as the writer knows its chain.
func (w *Writer) Suspended() (Suspense, error) {
	return settling.InSuspense(w.writer)
}

// SuspenseEntries returns the suspense list. It is as new as the last Claim or Prepare.
func (w *Writer) SuspenseEntries() (entries []SuspenseEntry, _ error) {
	return settling.SuspenseEntries(w.writer)
}

// Settle takes the entry with an id off the suspense list, and returns the settlement with all its fields.
// A wallet gets the money in its account. A repeat changes nothing, from any state folder,
// and one with another settlement is ErrSettled. After an error that is not ErrInvalid, call it again.
func (w *Writer) Settle(ctx context.Context, id string, s Decision) (Decision, error) {
	return settling.Settle(ctx, w.writer, id, s)
}

// RemindOfDuties is for a teller's standby, beside Prepare. Until ctx ends, it sends the teller a note whenever work
// that needs none is overdue, such as an offer that has expired. So a host that has died is found out.
func (w *Writer) RemindOfDuties(ctx context.Context) {
	w.writer.RemindOfDuties(ctx)
}

// Prepare reads the idempotency keys and the records that other writers have put in the chain, and
// returns the number of the last transition read. It fences nobody, and shortens a later takeover.
func (w *Writer) Prepare(ctx context.Context) (uint64, error) {
	return w.writer.Prepare(ctx)
}

// ReadPolicy is Policy for a writer that has not claimed its chain. It fences nobody, and reads no more than a takeover would.
func (w *Writer) ReadPolicy(ctx context.Context) (*Policy, error) {
	return w.writer.ReadPolicy(ctx)
}

var (
	// ErrNotPaid says that the desk has credited no payment of a reference. One may still wait in its mailbox.
	ErrNotPaid = shop.ErrNotPaid
	// ErrOverRefund refuses a refund that would take a sale's refunds past what was paid.
	ErrOverRefund = shop.ErrOverRefund
)

// NewRequest signs a desk's request, which lasts for life. It writes nothing. A reference that is paid already is ErrInvalid.
func (w *Writer) NewRequest(ctx context.Context, terms RequestTerms, life time.Duration) (*Request, error) {
	return shop.NewRequest(ctx, w.writer, terms, life)
}

// ParseRequest reads a request's link, and checks that its shop has signed it.
func ParseRequest(net *Network, link string) (*Request, error) {
	return shop.ParseRequest(net, link)
}

// PayRequest pays a request from the wallet's account, and returns the id that it used. However many devices
// repeat it, it pays once. After a refusal, as for a low balance, a repeat is a new try.
// Saved does not say that this wallet was first: the shop sends any later payment back.
func (w *Writer) PayRequest(ctx context.Context, r *Request) (id string, result Result, err error) {
	return shop.PayRequest(ctx, w.writer, r)
}

// Sale returns the payment of a reference with its refunds, or ErrNotPaid. It needs only the key, and fences nobody.
func (w *Writer) Sale(ctx context.Context, reference string) (Sale, error) {
	return shop.Sale(ctx, w.writer, reference)
}

// RefundID returns the idempotency key of the payment that Refund makes under an id.
func RefundID(id string) string {
	return shop.RefundID(id)
}

// Refund pays a part of a sale back to its payer, or with an amount of 0 the whole price. It is Pay under RefundID(id).
// After ErrNotPaid nothing was tried, and the id is still free.
func (w *Writer) Refund(ctx context.Context, id, reference string, amount uint64) (Result, error) {
	return shop.Refund(ctx, w.writer, id, reference, amount)
}

// PublishRefusals puts the refusals that only this state folder knows into the chain, so that no other folder pays those ids.
// After an error, call it again. Once it is done it costs nothing.
func (w *Writer) PublishRefusals(ctx context.Context) error {
	return earlier.PublishRefusals(ctx, w.writer)
}

// CarryOver sweeps to a wallet's home an amount which the desk paid it under the first release, and tells the wallet.
// It debits nothing, so a wrong amount makes money: get it from Unspent. It takes effect once for a wallet and an asset,
// and a repeat with another amount is ErrKeyReused. It calls done as PayAsync does.
func (w *Writer) CarryOver(debt Debt, done func(Result)) {
	earlier.CarryOver(w.writer, debt, done)
}

// CarryOverFor is CarryOver for a debt from Uncarried. It takes effect once for each desk, beside the heir's own.
func (w *Writer) CarryOverFor(desk Address, debt Debt, done func(Result)) {
	earlier.CarryOverFor(w.writer, desk, debt, done)
}

// WriterOptions adjust a Writer. Callbacks must not wait for the Writer's methods.
type WriterOptions = partition.WriterOptions

// A Writer is the one writer of a partition, a desk's, a teller's or a wallet's. It is safe for concurrent use.
//
// One goroutine, the loop, owns the chain and never waits for the network or,
// while all is well, the disk. Everything else reaches it through post.
type Writer struct{ writer *partition.Writer }

func writerOf(writer *partition.Writer, err error) (*Writer, error) {
	if err != nil {
		return nil, err
	}
	return &Writer{writer}, nil
}

// OpenWriter opens the state of key's partition, and sends nothing: the first
// Claim, Pay, Receive or Follow claims the chain. A wallet's Pay and Receive
// do so with their first transition, which saves a write. While another process has
// the state open, it waits up to the timeout, and then returns ErrLocked.
func (c *Client) OpenWriter(ctx context.Context, key Key, options WriterOptions) (*Writer, error) {
	return writerOf(partition.OpenWriter(ctx, c.opener(), key, options))
}

// Done is closed when the writer has stopped.
func (w *Writer) Done() <-chan struct{} {
	return w.writer.Done()
}

// Err says why the writer stopped, such as ErrFenced or ErrClosed. It is nil while it runs.
func (w *Writer) Err() error {
	return w.writer.Err()
}

// Close waits for the outcomes of open payments, stops the writer and releases its state.
func (w *Writer) Close() error {
	return w.writer.Close()
}

// Crash is Close as a kill would do it, for tests: nothing more is stored or
// sent, and open payments end in doubt.
func (w *Writer) Crash() {
	w.writer.Crash()
}
