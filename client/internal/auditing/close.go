package auditing

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/pause"
)

// CloseOptions adjust CloseBooks.
type CloseOptions struct {
	// Wait is how long to wait for the members' answers.
	Wait time.Duration
	// Expect has the totals that the banks' statements give, by asset, in their shortest digits. If it has any, each other total is a fault.
	Expect map[string]string
	// NewRoot gives up a close that still waits, and begins another.
	NewRoot bool
	// AcceptOpenings takes all opening positions on trust, as the first close does those of desks from an earlier release.
	// After a recovery it also writes off what is Missing, and what the last close found Short.
	AcceptOpenings bool
	// Progress is told how many members have answered.
	Progress func(done, total uint64)
}

// A closeRecord is what an auditor keeps at the operators between its closes of one account. So any machine can go on from it.
type closeRecord struct {
	waiting   *books.Call // that is not closed yet
	hasClosed bool
	openings  books.Openings // as the last close fixed them
	losses    []books.Loss   // likewise
	soundAt   slip.Time      // the time of the last close with no fault, which has seen what all earlier recoveries lost

	matchedAt  slip.Time    // the same, of a close that was given the banks' figures
	shortfalls []books.Loss // that the last close has named
}

// Code implements codec.Value.
func (r *closeRecord) Code(c *codec.Coder) {
	codec.Option(c, &r.waiting)
	hasLosses := true // an earlier release's record ends with the openings
	c.BoolPair(&r.hasClosed, &hasLosses)
	r.openings.Code(c)
	if hasLosses {
		books.CodeLosses(c, &r.losses)
		codec.Uint(c, &r.soundAt)
	}
	if r.matchedAt > 0 || len(r.shortfalls) > 0 || c.More() {
		codec.Uint(c, &r.matchedAt)
		books.CodeLosses(c, &r.shortfalls)
	}
}

// CloseBooks has an auditor close an account's books at its latest root, or go on with a close that still waits.
// The report is nil while the verdict waits for a member, or for AcceptOpenings to end its Doubts.
// False books are no error: the verdict has their Faults.
func CloseBooks(ctx context.Context, c *remote.Conn, auditor format.Key, account *format.Account, options CloseOptions) (*books.Verdict, *books.Report, error) {
	account, err := c.Latest(ctx, auditor, account)
	if err != nil {
		return nil, nil, err
	}
	if !slices.Contains(account.Auditors, auditor.Address()) {
		return nil, nil, api.Invalid(fmt.Errorf("only an auditor closes the books, and %v is none of account %q", auditor.Address(), account.Name))
	}
	k := &closing{Conn: c, auditor: auditor, account: account, options: options}
	k.side = keyed.SideKey(c.Net, auditor, "closes "+account.ID(c.Net).String())
	if _, err := ReadPost(ctx, c, k.side, &k.record); err != nil {
		return nil, nil, err
	}
	if options.NewRoot {
		k.record.waiting = nil
	}
	gathering, verdict, err := k.gather(ctx)
	if err != nil {
		return nil, nil, err
	}
	verdict.Expect(options.Expect)
	if err := k.giveNotice(ctx, verdict); err != nil {
		return nil, nil, err
	}
	if !verdict.IsClosed() {
		return verdict, nil, nil
	}
	next := closeRecord{hasClosed: true, openings: books.Openings{Fixed: verdict.Fixed}, losses: verdict.Accepts, soundAt: k.record.soundAt}
	verdict.Short, err = k.findShortfalls(ctx, verdict)
	if err != nil {
		return nil, nil, err
	}
	next.matchedAt, next.shortfalls = k.record.matchedAt, verdict.Short
	if len(verdict.Faults) == 0 {
		next.soundAt = k.record.waiting.Time
		if len(options.Expect) > 0 {
			next.matchedAt = next.soundAt
		}
	}
	if _, err := WritePost(ctx, c, k.side, &next); err != nil {
		return nil, nil, err
	}
	return verdict, gathering.Report(auditor), nil
}

// A closing is one run of CloseBooks.
type closing struct {
	*remote.Conn
	auditor, side format.Key
	account       *format.Account
	options       CloseOptions
	record        closeRecord
}

// gather asks until all have answered, or the time is up. It makes a new call whenever the last cannot be closed.
func (k *closing) gather(ctx context.Context) (*books.Gathering, *books.Verdict, error) {
	var roll *roll
	var unopened []string
	for deadline := time.Now().Add(k.options.Wait); ; pause.For(ctx, api.AnswersEvery) {
		var err error
		if call := k.record.waiting; call == nil || len(unopened) > 0 || call.Account.Version() < k.account.Version() {
			roll, err = nil, k.newCall(ctx, unopened)
		}
		if err == nil && roll == nil {
			roll, err = k.callRoll(ctx)
		}
		if err != nil {
			return nil, nil, err
		}
		verdict, err := roll.hear(ctx)
		if err != nil {
			return nil, nil, err
		}
		if members := verdict.Desks + verdict.Tellers; k.options.Progress != nil {
			k.options.Progress(uint64(members-len(verdict.Waits)), uint64(members))
		}
		unopened = verdict.Unopened
		recalled, err := k.callForMissing(ctx, verdict)
		if err == nil && !recalled {
			recalled, err = k.callForShortfalls(ctx, verdict)
		}
		if err != nil {
			return nil, nil, err
		} else if recalled {
			roll = nil
			continue
		}
		if verdict.IsAnswered() || len(unopened) == 0 && time.Now().After(deadline) {
			return roll.Gathering, verdict, nil
		}
		k.account, err = k.Latest(ctx, k.auditor, k.account)
		if err != nil {
			return nil, nil, err
		}
	}
}

// callForMissing records a call that measures what a verdict misses, or writes that off. It keeps the root, so that
// notes which are only late can still come. Unless the network was recovered, all are only late, and it drops them from the verdict.
func (k *closing) callForMissing(ctx context.Context, verdict *books.Verdict) (recalled bool, _ error) {
	if len(verdict.Missing) == 0 {
		return false, nil
	}
	mark, err := k.RecoveryFence(ctx, k.auditor.Address())
	if err != nil || slip.Time(mark) <= k.record.soundAt || !verdict.IsHeard() {
		verdict.Missing = nil
		return false, err
	}
	call := k.record.waiting.WithMissing(verdict.Missing, k.options.AcceptOpenings)
	if call == nil {
		return false, nil
	}
	k.record.waiting = call
	_, err = WritePost(ctx, k.Conn, k.side, &k.record)
	return true, err
}

// newCall records a call at the latest root. It names each asset that is known to have opening positions, or is likely to, since one more takes another call.
func (k *closing) newCall(ctx context.Context, opened []string) error {
	root, err := k.freshRoot(ctx)
	if err != nil {
		return err
	}
	opened = append(opened, cmp.Or(k.record.waiting, new(books.Call)).Opened...)
	for _, fixed := range k.record.openings.Fixed {
		opened = append(opened, fixed.Asset)
	}
	for asset := range k.options.Expect {
		if !k.record.hasClosed && api.CheckContent((api.Payment{Asset: asset, Amount: 1})) == nil {
			opened = append(opened, asset)
		}
	}
	slices.Sort(opened)
	call := &books.Call{Auditor: k.auditor.Address(), Time: slip.At(k.Now()), Account: *k.account, Root: *root, Opened: slices.Compact(opened)}
	call.Losses = cmp.Or(k.record.waiting, &books.Call{Losses: k.record.losses}).Losses
	if len(call.Opened) > books.MaxAssets {
		return fmt.Errorf("the members state opening positions in over %d assets, which is too many for a close", books.MaxAssets)
	}
	k.record.waiting = call
	if _, err := WritePost(ctx, k.Conn, k.side, &k.record); err != nil {
		return err
	}
	// The live pages hear of it now, since this run may take long, or be interrupted.
	return k.giveNotice(ctx, books.Gather(k.Net, call, k.record.openings).Verdict())
}

// freshRoot returns a root that covers all that was committed before the call, under the account's latest version.
func (k *closing) freshRoot(ctx context.Context) (root *format.Root, _ error) {
	for {
		account, id := k.account, k.account.ID(k.Net)
		heads := make([]format.Leaf, len(account.Partitions))
		err := api.ForEach(ctx, account.Partitions, func(ctx context.Context, i int, partition format.Address) error {
			head, err := k.Head(ctx, k.auditor, partition)
			if head.Account == id {
				heads[i].Number = head.Number
			}
			if remote.Denied(err) { // its chain is not bound to the account
				return nil
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		deadline := time.Now().Add(k.Pool.Timeout)
		err = pause.Until(ctx, api.AnswersEvery/4, func() (bool, error) {
			root, err = k.Root(ctx, k.auditor, account)
			if err != nil || reaches(root, heads) {
				return true, err
			} else if time.Now().After(deadline) {
				return true, fmt.Errorf("%w: no root covers the members' last transitions yet", link.ErrBusy)
			}
			return false, nil
		})
		if err == nil && root.Height() == 0 {
			err = fmt.Errorf("%w: no desk has joined this account", api.ErrEmptyRoot)
		}
		if err == nil {
			k.account, err = k.Latest(ctx, k.auditor, account)
		}
		if err != nil || k.account.Version() == account.Version() {
			return root, err
		}
	}
}

func reaches(root *format.Root, heads []format.Leaf) bool {
	for i, head := range heads {
		if head.Number > 0 && (i >= len(root.Leaves) || root.Leaves[i].Number < head.Number) {
			return false
		}
	}
	return true
}

// openings returns what this close holds the members to. At the first, the operators say which desks are older than their flows.
func (k *closing) openings(ctx context.Context) (books.Openings, error) {
	openings := k.record.openings
	if k.options.AcceptOpenings {
		openings.Free = []format.Address{{}}
	}
	if k.options.AcceptOpenings || k.record.hasClosed {
		return openings, nil
	}
	elders, id := make([]format.Address, len(k.account.Partitions)), k.account.ID(k.Net)
	err := api.ForEach(ctx, k.account.Partitions, func(ctx context.Context, i int, partition format.Address) error {
		elder, err := k.IsElder(ctx, id, partition)
		if elder {
			elders[i] = partition
		}
		return err
	})
	openings.Free = slices.DeleteFunc(elders, func(a format.Address) bool { return a == format.Address{} })
	return openings, err
}

// linkTo returns the link to a member's present key.
func (k *closing) linkTo(ctx context.Context, member format.Address) (*books.Link, error) {
	if member == k.auditor.Address() {
		return k.linkToSigner(member)
	}
	signer, err := k.SignerOf(ctx, member)
	if err != nil {
		return nil, err
	}
	return k.linkToSigner(signer)
}

func (k *closing) linkToSigner(signer format.Address) (*books.Link, error) {
	return books.NewLink(k.Net, k.auditor, k.record.waiting.Root.Account, k.auditor.Address(), signer)
}
