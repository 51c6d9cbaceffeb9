package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/pause"
)

type (
	// A Report is a close of a treasury's books, signed by its auditor. Save it with SaveProof. Its Verify needs no connection.
	Report = books.Report
	// A Verdict is what a close has come to: its totals, its faults, and whom it still waits for.
	Verdict = books.Verdict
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
	AcceptOpenings bool
	// Progress is told how many members have answered.
	Progress func(done, total uint64)
}

const (
	answersEvery  = 200 * time.Millisecond
	membersAtOnce = 32
)

// A closeRecord is what an auditor keeps at the operators between its closes of one account. So any machine can go on from it.
type closeRecord struct {
	waiting   *books.Call // that is not closed yet
	hasClosed bool
	openings  books.Openings // as the last close fixed them
}

// Code implements codec.Value.
func (r *closeRecord) Code(c *codec.Coder) {
	codec.Option(c, &r.waiting)
	c.Bool(&r.hasClosed)
	r.openings.Code(c)
}

// CloseBooks has an auditor close an account's books at its latest root, or go on with a close that still waits.
// The report is nil while the verdict waits for a member. False books are no error: the verdict has their Faults.
func (c *Client) CloseBooks(ctx context.Context, auditor Key, account *Account, options CloseOptions) (*Verdict, *Report, error) {
	account, err := c.Latest(ctx, auditor, account)
	if err != nil {
		return nil, nil, err
	}
	if !slices.Contains(account.Auditors, auditor.Address()) {
		return nil, nil, invalid(fmt.Errorf("only an auditor closes the books, and %v is none of account %q", auditor.Address(), account.Name))
	}
	k := &closing{Client: c, auditor: auditor, account: account, options: options}
	k.side = keyed.SideKey(c.net, auditor, "closes "+account.ID(c.net).String())
	if _, err := c.readPost(ctx, k.side, &k.record); err != nil {
		return nil, nil, err
	}
	if options.NewRoot {
		k.record.waiting = nil
	}
	gathering, verdict, err := k.gather(ctx)
	if err != nil || !verdict.IsClosed() {
		return verdict, nil, err
	}
	verdict.Expect(options.Expect)
	if err := k.giveNotice(ctx, verdict); err != nil {
		return nil, nil, err
	}
	if _, err := c.writePost(ctx, k.side, &closeRecord{hasClosed: true, openings: books.Openings{Fixed: verdict.Fixed}}); err != nil {
		return nil, nil, err
	}
	return verdict, gathering.Report(auditor), nil
}

// A closing is one run of CloseBooks.
type closing struct {
	*Client
	auditor, side Key
	account       *Account
	options       CloseOptions
	record        closeRecord
}

// gather asks until the verdict is closed, or the time is up. It makes a new call whenever the last cannot be closed.
func (k *closing) gather(ctx context.Context) (*books.Gathering, *Verdict, error) {
	var roll *roll
	var unopened []string
	for deadline := time.Now().Add(k.options.Wait); ; pause.For(ctx, answersEvery) {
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
		if verdict.IsClosed() || len(unopened) == 0 && time.Now().After(deadline) {
			return roll.Gathering, verdict, nil
		}
		k.account, err = k.Latest(ctx, k.auditor, k.account)
		if err != nil {
			return nil, nil, err
		}
	}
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
		if !k.record.hasClosed && (Payment{Asset: asset, Amount: 1}).checkContent() == nil {
			opened = append(opened, asset)
		}
	}
	slices.Sort(opened)
	call := &books.Call{Auditor: k.auditor.Address(), Time: slip.At(k.now()), Account: *k.account, Root: *root, Opened: slices.Compact(opened)}
	if len(call.Opened) > books.MaxAssets {
		return fmt.Errorf("the members state opening positions in over %d assets, which is too many for a close", books.MaxAssets)
	}
	k.record.waiting = call
	_, err = k.writePost(ctx, k.side, &k.record)
	return err
}

// freshRoot returns a root that covers all that was committed before the call, under the account's latest version.
func (k *closing) freshRoot(ctx context.Context) (root *Root, _ error) {
	for {
		account, id := k.account, k.account.ID(k.net)
		heads := make([]Leaf, len(account.Partitions))
		err := forEach(ctx, account.Partitions, func(ctx context.Context, i int, partition Address) error {
			head, err := k.Head(ctx, k.auditor, partition)
			if head.Account == id {
				heads[i].Number = head.Number
			}
			if denied(err) { // its chain is not bound to the account
				return nil
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		deadline := time.Now().Add(k.pool.Timeout)
		err = pause.Until(ctx, answersEvery/4, func() (bool, error) {
			root, err = k.Root(ctx, k.auditor, account)
			if err != nil || reaches(root, heads) {
				return true, err
			} else if time.Now().After(deadline) {
				return true, fmt.Errorf("%w: no root covers the members' last transitions yet", ErrBusy)
			}
			return false, nil
		})
		if err == nil && root.Height() == 0 {
			err = fmt.Errorf("%w: no desk has joined this account", ErrEmptyRoot)
		}
		if err == nil {
			k.account, err = k.Latest(ctx, k.auditor, account)
		}
		if err != nil || k.account.Version() == account.Version() {
			return root, err
		}
	}
}

func reaches(root *Root, heads []Leaf) bool {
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
		openings.Free = []Address{{}}
	}
	if k.options.AcceptOpenings || k.record.hasClosed {
		return openings, nil
	}
	elders, id := make([]Address, len(k.account.Partitions)), k.account.ID(k.net)
	err := forEach(ctx, k.account.Partitions, func(ctx context.Context, i int, partition Address) error {
		elder, err := k.isElder(ctx, id, partition)
		if elder {
			elders[i] = partition
		}
		return err
	})
	openings.Free = slices.DeleteFunc(elders, func(a Address) bool { return a == Address{} })
	return openings, err
}

// giveNotice leaves a verdict for each member's and auditor's live page. One that has spoilt its own chain goes without.
func (k *closing) giveNotice(ctx context.Context, verdict *Verdict) error {
	return forEach(ctx, slices.Concat(k.record.waiting.Members(), k.account.Auditors), func(ctx context.Context, _ int, reader Address) error {
		link, err := k.linkTo(ctx, reader)
		if err != nil {
			return onlyIfPassing(ctx, err)
		}
		notice, err := link.Notice(*verdict)
		if err == nil {
			_, err = k.overwriteSide(ctx, link.Notices, &notice)
		}
		return onlyIfPassing(ctx, err)
	})
}

// linkTo returns the link to a member's present key.
func (k *closing) linkTo(ctx context.Context, member Address) (*books.Link, error) {
	if member == k.auditor.Address() {
		return k.linkToSigner(member)
	}
	signer, err := k.signerOf(ctx, member)
	if err != nil {
		return nil, err
	}
	return k.linkToSigner(signer)
}

func (k *closing) linkToSigner(signer Address) (*books.Link, error) {
	return books.NewLink(k.net, k.auditor, k.record.waiting.Root.Account, k.auditor.Address(), signer)
}

// forEach does something for many members at once, and stops at the first error.
func forEach[T any](ctx context.Context, all []T, do func(context.Context, int, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(membersAtOnce)
	for i, one := range all {
		group.Go(func() error { return do(ctx, i, one) })
	}
	return group.Wait()
}
