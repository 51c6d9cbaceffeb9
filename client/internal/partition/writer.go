package partition

import (
	"cmp"
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/chainread"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/kept"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/signing"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/stack"
)

// openWriterStore opens the state that a writer's options name.
func openWriterStore(ctx context.Context, c *remote.Conn, key format.Key, options *WriterOptions) (statestore.Store, error) {
	switch {
	case options.Memory == nil:
		c.Remember(options.State, key)
		return c.OpenStore(ctx, options.State, key, "writer")
	case options.State != "":
		return nil, api.Invalid(errors.New("give a writer a State or a Memory, and not both"))
	}
	c.Pool.Remember(key.Address(), options.Memory)
	return folder.Lend(options.Memory, folder.MemoryOwner{Network: c.Net.ID, Key: key.Address()})
}

// WriterOptions adjust a Writer. Callbacks must not wait for the Writer's methods.
type WriterOptions struct {
	// State is a folder that keys, networks and outboxes may share. With "" the
	// state is in memory: balances survive at the operators with the idempotency keys, but events do not,
	// except those of a desk's or a bank's notes that are past the bookmark.
	State string
	// Memory takes the place of State, and keeps the state for the next writer of this process.
	Memory *folder.Memory
	// EarlierStates are other state folders with which an earlier release paid from this key. They are only read, and only
	// by a desk's first writer of this release, which converts the chain. The return of a payment that no folder shows goes to suspense.
	EarlierStates []string
	// Account binds a new chain to an account. A chain that is already bound needs none.
	Account *format.Account
	// Recovery is the address of a RecoveryKey's Secret. Claim has a desk's chain name it, for good. Later writers need none.
	Recovery format.Address
	// Began is when the program decided to write. The writer gives way to one that began later.
	// Zero means when it first claims the chain.
	Began time.Time
	// PrivateIDs declares that an idempotency key given to this state folder is given to no other.
	// Without a majority, a keyed payment from the key's own balance is then refused, and not in doubt, unless
	// the writer is fenced. It changes nothing for a wallet's order, which only a teller refuses: see ErrNotOrdered.
	PrivateIDs bool
	// Credit says whose notes are credited. The chain records it, so nil means what the last writer stated.
	// If none did, a wallet credits the desks of the network's Trusted accounts. For a desk,
	// or with no such account, Receive and Follow stop the writer with ErrNoPolicy.
	Credit *ledger.Policy
	// ChoosePolicy is Credit for a program whose choice depends on the recorded policy, which may be nil. It is called once.
	ChoosePolicy func(recorded *ledger.Policy) *ledger.Policy
	// Accept decides, in place of the policy, whether an opened note is credited. A payment that it turns down
	// goes back to its payer, with Discarded as the reason. It cannot credit a fellow desk's direct note, and a standby does not inherit it.
	// It is not asked about returns, nor about a wallet's advices, whose money a teller has credited already.
	// Only the account's banks and the list in the chain make a payment a payout.
	// It may change Memo, say to drop it from the event log, and the Asset and Amount of a direct note.
	// It may see a note again that was not committed, or that a takeover finds unhandled, so act on events instead.
	Accept func(*api.Incoming) bool
	// Opaque neither seals nor opens: a Memo is a note's raw bytes. Accept sees
	// them and may set Asset and Amount. The event log does not keep them.
	Opaque bool
	// Operators keep a desk's consumed notes until SetBookmark passes them, so that a writer which takes over has
	// their events. Once those fill MaxUnhandled, Follow waits for each running Watch, and for the bookmark if this
	// writer has set one. With neither, and in Receive, the oldest are let go. Behind a Watch an eighth of that stays,
	// and on low disks nothing.
	//
	// KeepUnhandled lets nothing go that is past the bookmark, and Receive then returns ErrUnhandled. It holds for all
	// later writers of the chain. A bank has it without the option, from the transition that credits its first payout.
	KeepUnhandled bool
	// KeepNothing is for a program that has no use for notes once they are consumed. It does not begin to keep
	// a desk's notes, but goes on if another writer has begun. KeepUnhandled overrides it.
	KeepNothing bool
	// KeepPayouts has a bank's chain record each payout, so that it can be settled or returned.
	// It changes nothing for a wallet or a desk.
	KeepPayouts bool
	// Bank is for a bank's long-lived writer. It is KeepPayouts and KeepUnhandled, and archives the
	// chain as a desk's writer does. The chain must have no account.
	Bank bool
	// MaxUnhandled bounds what is kept, in bytes. 0 means DefaultMaxUnhandled.
	MaxUnhandled uint64
	// MaxNotes caps the notes that one transition consumes, and those that it pays.
	MaxNotes int
	// Progress is told how far a rebuild from the key has come, in transitions.
	Progress func(done, total uint64)
	// Draining is told how far into a backlog the writer has read. Only the ratio has a meaning.
	Draining func(done, total uint64)
	// OnSign sees each transition before it is stored or sent. It may never commit.
	OnSign func(*api.Event)
	// OnCommit sees each commit that the writer learns of, in order; after a crash, some again.
	// A takeover gives it the unhandled notes if the chain has a bookmark or KeepUnhandled, and otherwise a Rebuilt event.
	OnCommit func(*api.Event)
}

// A Writer is the one writer of a partition, a desk's, a teller's or a wallet's. It is safe for concurrent use.
//
// One goroutine at a time, the loop, owns the chain and never waits for the network or,
// while all is well, the disk. Everything else reaches it through post.
type Writer struct {
	Client    *remote.Conn
	Key       format.Key
	options   WriterOptions
	spellings folder.Spellings
	Book      *folder.Book
	Reader    chainread.Reader
	signer    signing.Signer
	intake    booking.Intake
	turns     *mailboxTurns
	heads     *headReads
	keeper    kept.Keeper
	ahead     atomic.Pointer[recovered] // from readAhead

	Opener       Opener // which opened it
	Migrations   Migrations
	wasUnchecked bool // the folder had yet to be compared with the chain, when it was opened
	ownAccount   ownAccount

	Wallet   wallets.Wallet
	ordering ordering
	sourcing sourcing
	banksFor treasuriesOfBank
	refs     func() cipher.Block

	firstKey    sync.Mutex // held while a recovered wallet's first key pays
	bookmarking sync.Mutex
	accepting   sync.Mutex // so that Accept sees one note at a time

	Life      context.Context // ends when the writer stops writing
	endLife   context.CancelCauseFunc
	leavePool func() bool // after which closing the client no longer halts the writer
	crashed   atomic.Bool
	exited    chan struct{} // closed when the loop has released the state
	closeErr  error

	mu      sync.Mutex
	jobs    []func()
	running bool // a goroutine has the loop
	gone    bool // the loop takes no more jobs
	posted  chan struct{}

	// account is the latest known version of a desk's. Only the loop stores it.
	account   atomic.Pointer[format.Account]
	following sync.Once

	// The loop's own.
	Core        *writer.Machine
	confirming  sync.Once
	Filling     sync.Once
	Checking    bool // the ids of some payments are being looked up
	askingTime  bool
	repeats     repeats
	reconciling bool // it serves Reconcile, and sends no money
	wasAhead    bool // the register was, of a claim

	Archiving  history.Archiving
	asking     asking
	duties     duties
	reserving  reserving
	Leaving    leaving
	departures departures
	readRoster atomic.Bool       // the operators have told this writer of its account's amendments
	Unstored   []statestore.Edit // to go out with the next write
	lastMade   time.Time
	lastWrite  chan error // gets its result; nil before the first
	watchers   []*watcher
	outOfRoom  context.CancelCauseFunc // ends the last Receive
}

// A host is a Writer as its state machine sees it.
type host struct{ *Writer }

// Operators implements writer.Host.
func (w host) Operators(call func(*pool.Pool)) { w.Client.Pool.With(call) }

// Later implements writer.Host.
func (w host) Later(job func()) {
	if !w.crashed.Load() {
		w.Post(job)
	}
}

// Stopped implements writer.Host.
func (w host) Stopped(cause error) { w.halt(cause) }

// OpenWriter opens the state of key's partition, and sends nothing: the first
// Claim, Pay, Receive or Follow claims the chain. A wallet's Pay and Receive
// do so with their first transition, which saves a write. While another process has
// the state open, it waits up to the timeout, and then returns ErrLocked.
func OpenWriter(ctx context.Context, c Opener, key format.Key, options WriterOptions) (*Writer, error) {
	if err := errors.Join(options.check(key), options.checkPolicy(), options.checkKeep()); err != nil {
		return nil, api.Invalid(err)
	}
	options.KeepUnhandled = options.KeepUnhandled || options.Bank
	options.MaxNotes = min(cmp.Or(options.MaxNotes, format.MaxConsumed), format.MaxConsumed)
	s, err := openWriterStore(ctx, c.Conn, key, &options)
	if err != nil {
		return nil, err
	}
	w := &Writer{Client: c.Conn, Opener: c, Key: key, options: options, exited: make(chan struct{}), posted: make(chan struct{}, 1)}
	w.reserving.asked = map[*writer.Payment]bool{}
	w.turns = newMailboxTurns()
	w.repeats = newRepeats(c.Pool.Rate())
	w.heads = &headReads{pace: newReadPace(c.Pool.Rate()), read: func(ctx context.Context) (format.Header, error) { return c.Head(ctx, key, key.Address()) }}
	w.duties.returns = newReturnPace(c.Pool.Rate())
	w.duties.blocked = map[format.Address]time.Time{}
	w.duties.fullHomes = map[format.Address]time.Time{}
	w.asking = newAsking()
	w.refs = sync.OnceValue(func() cipher.Block { return remote.RefCipher(c.Net, key) })
	if err := w.load(s); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	w.Life, w.endLife = context.WithCancelCause(context.Background())
	w.ordering.life, w.ordering.crash = context.WithCancelCause(context.Background())
	w.ordering.places = semaphore.NewWeighted(ordersAtOnce)
	s.OnFailure(func(err error) { w.halt(fmt.Errorf("write the state folder: %w", err)) })
	w.leavePool = context.AfterFunc(c.Pool.Life(), func() { w.halt(link.ErrClosed) })
	return w, nil
}

// load reads the stored state, and makes the state machine.
func (w *Writer) load(s statestore.Store) error {
	book, left, err := folder.OpenBook(s, w.Key.Address())
	if err != nil {
		return err
	}
	w.Book, w.Wallet = book, wallets.Wallet{Client: w.Client, Key: w.Key, Book: book, Seals: api.LazyOpener(w.Client.Net, w.Key), Purse: wallets.NewPurse()}
	w.Reader = chainread.Reader{Client: w.Client, Key: w.Key, Book: book, Advanced: func() { w.Post(w.Core.Advanced) }, Progress: w.options.Progress}
	w.signer = signing.Signer{Client: w.Client, Key: w.Key, Book: book, Seals: w.Wallet.Seals, Opaque: w.options.Opaque}
	if err := w.Wallet.Seals.RestoreLines(s); err != nil {
		return err
	}
	if _, err := layout.Get(s, layout.PurseKey, w.Wallet.Purse.Code); err != nil {
		return err
	}
	if w.options.State != "" {
		w.spellings, err = folder.LoadSpellings(s, layout.IDPrefix, folder.IsPaidEntry)
		if err != nil {
			return err
		}
	}
	w.Migrations = w.Opener.Migrate(w, w.options)
	w.wasUnchecked, err = w.Migrations.OpenFolder(left)
	if err != nil {
		return err
	}
	pipeline, err := w.recoverPipeline(left)
	mayJoin := w.options.Account != nil && w.State().Number == 0 // then its orders may have used ids that no chain shows
	config := writer.Config{
		Network: w.Client.Net, Key: w.Key, Timeout: w.Client.Pool.Timeout, Began: w.options.Began,
		MaxPayments: w.options.MaxNotes, PrivateIDs: w.options.PrivateIDs, Unchecked: w.wasUnchecked || mayJoin, Joins: mayJoin,
	}
	if mayJoin {
		config.ReadAhead = func() { go func() { w.readAhead(); host{w}.Later(func() { w.Core.Peeked(false) }) }() }
	}
	w.Core = writer.New(config, host{w}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), pipeline)
	return errors.Join(err, w.openKeeper())
}

func (o *WriterOptions) check(key format.Key) error {
	switch {
	case o.MaxNotes < 0:
		return errors.New("the most notes in a transition cannot be negative")
	case o.Account == nil:
		return nil
	case o.Account.Index(key.Address()) < 0:
		return fmt.Errorf("account %q does not list the partition %s", o.Account.Name, key.Address())
	}
	return o.Account.Check()
}

// Post gives the loop a job, which may be nil to wake it. It reports false after Close.
func (w *Writer) Post(job func()) bool {
	taken, resting := w.offer(job)
	if resting {
		go func() { stack.Reserve(); w.loop() }()
	}
	return taken
}

// offer is Post, except that the caller must run the loop if that was resting.
func (w *Writer) offer(job func()) (taken, resting bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.gone {
		return false, false
	}
	if job != nil {
		w.jobs = append(w.jobs, job)
	}
	if !w.running {
		w.running = true
		return true, true
	}
	select {
	case w.posted <- struct{}{}:
	default:
	}
	return true, false
}

// halt stops the writer from writing.
func (w *Writer) halt(cause error) {
	w.endLife(cause)
	w.Post(nil)
}

// InLoop has the loop run a job, and waits for it. It reports false after Close.
func (w *Writer) InLoop(job func()) bool {
	done := make(chan struct{})
	posted := w.Post(func() { job(); close(done) })
	if posted {
		<-done
	}
	return posted
}

func (w *Writer) runJobs(last bool) {
	w.mu.Lock()
	jobs := w.jobs
	w.jobs, w.gone = nil, last
	w.mu.Unlock()
	w.Core.Now = time.Now()
	if err := w.Err(); err != nil {
		w.Core.Stop(err)
	}
	for _, job := range jobs {
		job()
	}
}

// never is how soon a part of the loop with nothing to do wants to run again.
const never = writer.Never

// loop runs until it has nothing to wait for, and the next job starts it again. So a process's idle wallets have no goroutines.
func (w *Writer) loop() {
	timer := time.NewTimer(never)
	defer timer.Stop()
	for {
		w.runJobs(false)
		wait := never
		if !w.crashed.Load() {
			wait = min(w.Core.Step(), w.watch())
		}
		if w.finished() {
			w.release()
			return
		}
		if wait >= never && w.rest() {
			return
		}
		timer.Reset(wait)
		select {
		case <-w.posted:
		case <-timer.C:
		}
	}
}

// rest reports whether the loop may return, because nothing has been posted since it last looked.
func (w *Writer) rest() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.running = len(w.posted) > 0
	return !w.running
}

// release is the loop's last act.
func (w *Writer) release() {
	defer close(w.exited)
	w.leavePool()
	w.halt(link.ErrClosed)
	w.runJobs(true)
	w.Core.Abandon()
	tellRepeats(w.repeats.waiting, link.ErrClosed)
	if !w.crashed.Load() {
		w.closeErr = w.Book.Write(w.Unstored...)
	}
	w.closeErr = errors.Join(w.closeErr, w.Book.Store.Close())
}

// finished reports whether the loop may end.
func (w *Writer) finished() bool {
	_, storing := w.Core.Storing()
	return w.Core.Finished() && len(w.repeats.waiting) == 0 && w.repeats.searching.Load() == 0 || w.crashed.Load() && !storing
}

// A watcher waits for a condition of the loop's state, for as long as the chain makes progress.
type watcher struct {
	holds func() bool
	began time.Time
	ended chan error
}

func (w *Writer) Await(ctx context.Context, holds func() bool) error {
	watcher := &watcher{holds, time.Now(), make(chan error, 1)}
	w.Post(func() {
		w.watchers = append(w.watchers, watcher)
		w.Core.Want()
	})
	select {
	case err := <-watcher.ended:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-w.Done():
		return w.Err()
	}
}

// watch ends the watchers that it can, and returns how soon to look again.
func (w *Writer) watch() time.Duration {
	w.endReceiveIfFull()
	now, wait := w.Core.Now, never
	w.watchers = slices.DeleteFunc(w.watchers, func(watcher *watcher) bool {
		switch left := w.Client.Pool.Timeout - min(now.Sub(watcher.began), now.Sub(w.Core.Progress())); {
		case w.Err() != nil:
			watcher.ended <- w.Err()
		case watcher.holds():
			watcher.ended <- nil
		case left <= 0:
			watcher.ended <- w.Client.Pool.Explain()
		default:
			wait = min(wait, left)
			return false
		}
		return true
	})
	return wait
}

// Done is closed when the writer has stopped.
func (w *Writer) Done() <-chan struct{} { return w.Life.Done() }

// Err says why the writer stopped, such as ErrFenced or ErrClosed. It is nil while it runs.
func (w *Writer) Err() error { return context.Cause(w.Life) }

// Close waits for the outcomes of open payments, stops the writer and releases its state.
func (w *Writer) Close() error {
	w.ordering.close()
	if _, resting := w.offer(w.beginClosing); resting {
		w.loop()
	}
	<-w.exited
	return w.closeErr
}

func (w *Writer) beginClosing() {
	w.Core.Close()
	w.Wallet.Mu.Lock()
	defer w.Wallet.Mu.Unlock()
	if w.Wallet.Changed && !w.Wallet.Purse.Desk {
		w.Unstored = append(w.Unstored, layout.Put(layout.PurseKey, w.Wallet.Purse.Code))
		w.Unstored = append(w.Unstored, w.Wallet.Seals.SaveLines()...)
	}
}

// Crash is Close as a kill would do it, for tests: nothing more is stored or
// sent, and open payments end in doubt.
func (w *Writer) Crash() {
	w.crashed.Store(true)
	w.ordering.mu.Lock() // so that no order writes to the store after this
	w.ordering.crash(link.ErrClosed)
	w.ordering.mu.Unlock()
	w.halt(link.ErrClosed)
	<-w.exited
	w.ordering.close()
}
