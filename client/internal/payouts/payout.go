package payouts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"lukechampine.com/uint128"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// What a payout may have open. Each row counts for its memo and rowBytes. That fills the pipeline, and leaves room for the desk's other payments.
const payoutWindow, rowBytes = 16 << 20, 1 << 10

const (
	rowsAtOnce  = 512 // that are looked up in one turn of the loop
	flawsListed = 20
)

// A Row is one payment of a payout.
type Row struct {
	Line int // by which errors name it
	ID   string
	api.Payment
	Flaw error // that the caller has found, to be listed with the others
}

// A Payout counts what became of some rows.
type Payout struct {
	Paid    int          // by this call
	Earlier int          // were paid before it
	Open    int          // are in doubt, or were not tried
	Refused []RefusedRow // now or before, in the order of their lines
}

// A RefusedRow will never be paid under its id.
type RefusedRow struct {
	Line   int    `json:"line"`
	ID     string `json:"id"`
	Reason string `json:"reason"`
}

// PayRows has a desk pay each row as Pay does, so it is safe to repeat, with the rows in any order. It first checks them all,
// and pays none if any is ErrInvalid or has an id that was used for another payment, or if those that are left come to an ErrOverdraft.
// It stops at a payment that fails, and returns ErrInDoubt with the counts if any are left. Progress is told of the rows that are left to pay.
// If begin is not nil, it is called after the checks, and its error stops the payout, with the counts so far.
// Once ctx ends, only the rows that are signed already are still paid.
func PayRows(ctx context.Context, w *partition.Writer, rows []Row, begin func() error, progress func(done, total uint64)) (Payout, error) {
	if err := checkRows(rows); err != nil {
		return Payout{}, err
	}
	account, err := w.Client.JoinedAccount(ctx, w.Key)
	if err == nil && (account == nil || account.IsTeller(w.Key.Address())) {
		return Payout{}, api.Invalid(errors.New("only a desk that has joined its treasury can pay a file"))
	}
	run := &payoutRun{writer: w}
	if err == nil {
		err = run.plan(ctx, rows, account)
	}
	if err != nil {
		return Payout{Open: len(rows)}, fmt.Errorf("%w: %w", api.ErrInDoubt, remote.IDUnchecked(err))
	}
	if err := flawsOf(rows); err != nil {
		return Payout{}, err
	}
	if err := run.checkFunds(); err != nil {
		return Payout{}, err
	}
	if begin != nil {
		err = begin()
	}
	if err == nil {
		err = cmp.Or(run.pay(ctx, progress), run.lost)
	}
	run.Open = len(rows) - run.Paid - run.Earlier - len(run.Refused)
	slices.SortFunc(run.Refused, func(a, b RefusedRow) int { return a.Line - b.Line })
	return run.Payout, err
}

// checkRows finds the flaws that need no chain.
func checkRows(rows []Row) error {
	var checkers sync.WaitGroup
	for part := range slices.Chunk(rows, len(rows)/runtime.GOMAXPROCS(0)+1) {
		checkers.Go(func() {
			for i := range part {
				if part[i].Flaw == nil {
					part[i].Flaw = part[i].check()
				}
			}
		})
	}
	checkers.Wait()
	lines := make(map[string]int, len(rows))
	for i := range rows {
		if first, taken := lines[rows[i].ID]; !taken {
			lines[rows[i].ID] = rows[i].Line
		} else if rows[i].Flaw == nil {
			rows[i].Flaw = fmt.Errorf("line %d has the id %q too: give each row an id of its own", first, rows[i].ID)
		}
	}
	return flawsOf(rows)
}

func (r *Row) check() error {
	if r.ID == "" || api.IsMisspelt(r.ID) || keyed.NamesSource(r.ID) || keyed.IsVoid(r.ID) || remote.IsSendID(r.ID) || strings.HasPrefix(r.ID, booking.RefundIDPrefix) {
		return fmt.Errorf("%+.80q cannot be the id of a desk's payment", r.ID)
	}
	return errors.Join(r.Check(), api.CheckID(r.ID))
}

func flawsOf(rows []Row) error {
	var list strings.Builder
	count := 0
	for i := range rows {
		if rows[i].Flaw == nil {
			continue
		}
		count++
		if count <= flawsListed {
			fmt.Fprintf(&list, "\n  line %d: %v", rows[i].Line, rows[i].Flaw)
		}
	}
	if count == 0 {
		return nil
	}
	return api.Invalid(fmt.Errorf("this run paid nothing, since %d of %d rows cannot be paid:%s", count, len(rows), list.String()))
}

type need struct {
	total   uint128.Uint128
	largest uint64
}

// A payoutRun is one call of PayRows.
type payoutRun struct {
	writer  *partition.Writer
	left    []*Row
	earlier map[uint64][]paidRow // by transition
	lost    error                // names a row whose note the operators have lost
	needs   map[string]need      // of each asset, for the rows that no transition has

	ended atomic.Uint64
	mu    sync.Mutex
	Payout
}

// plan sets aside the rows that have an outcome.
func (r *payoutRun) plan(ctx context.Context, rows []Row, account *format.Account) error {
	w := r.writer
	if err := w.Claim(ctx); err != nil {
		return err
	}
	var tip uint64 // what a crash or an earlier call left under way must count as paid, or the balance would seem too low
	w.InLoop(func() { tip = w.Tip().Number })
	if err := w.Await(ctx, func() bool { return w.State().Number >= min(tip, w.Tip().Number) }); err != nil {
		return err
	}
	r.needs, r.earlier = map[string]need{}, map[uint64][]paidRow{}
	for part := range slices.Chunk(rows, rowsAtOnce) {
		past, err := outcomesOf(ctx, w, part)
		if err != nil {
			return err
		}
		if !w.InLoop(func() {
			for i := range part {
				r.sort(&part[i], past[i], account)
			}
		}) {
			return link.ErrClosed
		}
	}
	if err := w.CheckNotAstray(ctx, 0); err != nil {
		return err
	}
	return api.ForEach(ctx, slices.Collect(maps.Keys(r.earlier)), func(ctx context.Context, _ int, number uint64) error {
		return r.confirm(ctx, number, r.earlier[number])
	})
}

type paidRow struct {
	*Row
	note format.NoteID
}

// confirm counts the rows that a transition has paid, and leaves open those whose notes are lost.
func (r *payoutRun) confirm(ctx context.Context, number uint64, rows []paidRow) error {
	paid, batch := partition.Settlement{Result: r.writer.ResultOf(writer.Result{Outcome: writer.Saved, Number: number})}, make([]api.Outgoing, len(rows))
	for i, row := range rows {
		batch[i].To, paid.NoteIDs = row.To, append(paid.NoteIDs, row.note)
	}
	err := r.writer.ConfirmPaid(ctx, "", paid, batch)
	if errors.Is(err, tracing.ErrLostNote) && len(rows) > 1 {
		return cmp.Or(r.confirm(ctx, number, rows[:len(rows)/2]), r.confirm(ctx, number, rows[len(rows)/2:]))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if errors.Is(err, tracing.ErrLostNote) {
		r.lost = cmp.Or(r.lost, fmt.Errorf("%w: line %d: %w", api.ErrInDoubt, rows[0].Line, err))
		return nil
	}
	r.Earlier += len(rows)
	return err
}

// sort runs in the loop.
func (r *payoutRun) sort(row *Row, past *writer.Result, account *format.Account) {
	switch {
	case past == nil:
		sofar := r.needs[row.Asset]
		r.left, r.needs[row.Asset] = append(r.left, row), need{sofar.total.Add64(row.Amount), max(sofar.largest, row.Amount)}
		row.Flaw = money.CheckPayee(account, r.writer.PolicyInForce(), row.To)
		if r.writer.PaysForgotten([]api.Outgoing{{Payment: row.Payment}}) {
			row.Flaw = partition.ErrPayeeForgotten
		}
	case errors.Is(past.Cause, writer.ErrKeyReused):
		row.Flaw = fmt.Errorf("the id %q was used with another payee, amount or memo: restore the row, or delete it", row.ID)
	case past.Outcome == writer.Saved:
		r.earlier[past.Number] = append(r.earlier[past.Number], paidRow{row, past.NoteID})
	case past.Outcome == writer.Refused:
		r.Refused = append(r.Refused, RefusedRow{row.Line, row.ID, past.Cause.Error()})
	default:
		r.left = append(r.left, row)
	}
}

// outcomesOf returns what has become of each row's id, or nil for one that is new.
func outcomesOf(ctx context.Context, w *partition.Writer, rows []Row) ([]*writer.Result, error) {
	past, terms := make([]*writer.Result, len(rows)), make([]format.Hash, len(rows))
	for i := range rows {
		terms[i] = api.Fingerprint(&rows[i].Payment, w.Client.Net)
	}
	unknown := map[crumb.Digest]int{}
	if !w.InLoop(func() {
		for i := range rows {
			if id := rows[i].ID; w.Core.IsOpen(id) {
				past[i] = &writer.Result{Outcome: writer.InDoubt}
			} else if result, known := w.StoredResult(id, &terms[i]); known {
				past[i] = &result
			} else if w.Book.Gap.Opened.Load() {
				unknown[api.PayoutKey(w.Client.Net, id)] = i
			}
		}
	}) {
		return nil, link.ErrClosed
	}
	found, err := w.Reader.FindPayouts(ctx, slices.Collect(maps.Keys(unknown))...)
	for digest, i := range unknown {
		if paid := found[digest]; paid != nil {
			past[i] = new(partition.PayoutResult(rows[i].ID, paid, &terms[i], folder.RefusedLongAgo))
		}
	}
	return past, errors.Join(err, compareRebooked(w, rows, past), context.Cause(ctx))
}

// compareRebooked has the survivors' records judge the rows that are called saved, since a rebooked id has no terms.
func compareRebooked(w *partition.Writer, rows []Row, past []*writer.Result) error {
	value, err := w.Book.Register.Get(money.ReconciledKey)
	if err != nil || !money.ReconciledIn(value).Rebooked {
		return err
	}
	refs := w.Refs()
	for i, row := range rows {
		if past[i] == nil || past[i].Outcome != writer.Saved {
			continue
		}
		repeat := api.Outgoing{ID: row.ID, Payment: row.Payment, Ref: remote.DeriveRef(w.Client.Net, refs, row.ID, 0)}
		if result, rebooked := w.RebookedResult([]api.Outgoing{repeat}); rebooked && result.Outcome != writer.Saved {
			past[i] = &result
		}
	}
	return nil
}

// checkFunds comes before any payment, since a refusal would close its id for good.
func (r *payoutRun) checkFunds() error {
	w := r.writer
	held := w.State().Balances
	var limits []slip.Limit
	w.InLoop(func() { limits = w.LimitsInForce() }) // a closed writer pays nothing
	trial := money.NewDraft(&money.Facts{Limits: limits, Now: slip.At(w.Client.Now()), Recovered: remote.WasRecovered(w.Key)}, w.Book.Register, nil)
	for _, asset := range slices.Sorted(maps.Keys(r.needs)) {
		need := r.needs[asset]
		if held.Of(asset).Cmp(need.total) < 0 {
			return fmt.Errorf("%w: the unpaid rows come to %v %s, and the desk has %v. This run paid nothing, and can be repeated", ledger.ErrOverdraft, need.total, asset, held.Of(asset))
		}
		if reason := trial.Spend(asset, need.largest, ledger.Sum(need.total)); reason != slip.None {
			return fmt.Errorf("%w: the unpaid rows come to %v %s, and the largest is %d. This run paid nothing, and can be repeated", reason, need.total, asset, need.largest)
		}
	}
	return trial.Err()
}

// pay goes on past rows that were too long in the writer's queue, with a shorter one, for as long as others are paid.
func (r *payoutRun) pay(ctx context.Context, progress func(done, total uint64)) error {
	total := uint64(len(r.left))
	report := func() { progress(r.ended.Load(), total) }
	for window := int64(payoutWindow); len(r.left) > 0; window = max(window/2, rowBytes+seal.MaxMemo) {
		before := len(r.left)
		cause := r.pass(ctx, semaphore.NewWeighted(window), report)
		r.left = slices.DeleteFunc(r.left, func(row *Row) bool { return row == nil })
		if len(r.left) == before || len(r.left) > 0 && !errors.Is(cause, link.ErrBusy) {
			return fmt.Errorf("%w: the payout has stopped: %w", api.ErrInDoubt, cause)
		}
	}
	report()
	return nil
}

// pass clears the rows that get an outcome. It starts no further one after a failure, whose cause may hold for them all, and returns that.
func (r *payoutRun) pass(ctx context.Context, window *semaphore.Weighted, report func()) error {
	going, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var open sync.WaitGroup
	var begun []*Row
	for i, row := range r.left {
		weight := int64(rowBytes + len(row.Memo))
		if window.Acquire(going, weight) != nil {
			break
		}
		open.Add(1)
		begun = append(begun, row)
		r.writer.Submit([]api.Outgoing{{ID: row.ID, Payment: row.Payment}}, func(result api.Result) {
			if result.Err != nil {
				stop(fmt.Errorf("line %d: %w", row.Line, result.Err))
			}
			if result.Outcome != api.InDoubt {
				r.left[i] = nil
				r.count(row, result.Err)
			}
			window.Release(weight)
			open.Done()
		})
		if i%rowsAtOnce == 0 {
			report()
		}
	}
	defer context.AfterFunc(ctx, func() { r.withdraw(begun, context.Cause(ctx)) })()
	open.Wait()
	return context.Cause(going)
}

// withdraw takes back those of some rows that still wait in the writer's queue. Their ids stay free.
func (r *payoutRun) withdraw(begun []*Row, cause error) {
	ids := map[string]bool{}
	for _, row := range begun {
		ids[row.ID] = true
	}
	r.writer.Post(func() { r.writer.Core.WithdrawIDs(ids, writer.Result{Outcome: writer.InDoubt, Cause: cause}) })
}

func (r *payoutRun) count(row *Row, refusal error) {
	r.ended.Add(1)
	r.mu.Lock()
	defer r.mu.Unlock()
	if refusal == nil {
		r.Paid++
	} else {
		r.Refused = append(r.Refused, RefusedRow{row.Line, row.ID, refusal.Error()})
	}
}
