package closing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/auditing"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// An excuse tells the auditor why a member has not answered.
type excuse string

func (e excuse) Error() string { return string(e) }

const (
	errNotesWait excuse = "it has yet to consume notes that were paid before the root"
	// Colleagues count the notes of lost transitions by their numbers, and such a root has those without the debits.
	errRootAmidLoss excuse = "the root is from before it had reconciled, so the close must start again at a new one"
	// That colleague counts notes whose debits this member has yet to rebook, so the two would seem to disagree.
	errRowsWait excuse = "it has yet to reconcile with the rows of a colleague that it gave up on"
	// Such a root may lack the members whose masks hide this one's opening position.
	errRootTooOld excuse = "the root is from before its upgrade, so the close must start again at a new one"
)

// A caller is one auditor, as a member knows it.
type caller struct {
	*books.Link
	answered uint64 // the number of the last call that needs nothing more
}

// AnswerCloses answers each auditor that is closing the books, and reports whether any had asked. Call it after Receive. Follow does it by itself.
func AnswerCloses(ctx context.Context, w *partition.Writer) (answered bool, _ error) {
	return answerCloses(ctx, w, map[format.Address]*caller{})
}

func KeepAnswering(ctx context.Context, w *partition.Writer) {
	callers := map[format.Address]*caller{}
	for every := auditing.CallsEvery; pause.For(ctx, every); {
		every = min(2*every, auditing.CallsAtLeastEvery)
		if _, err := answerCloses(ctx, w, callers); err == nil || api.Passing(err) { // the auditor names a member that stays silent
			every = auditing.CallsEvery
		}
	}
}

func answerCloses(ctx context.Context, w *partition.Writer, callers map[format.Address]*caller) (answered bool, failures error) {
	account := w.Account()
	if account == nil || w.IsOpaque() {
		return false, nil
	}
	for _, auditor := range account.Auditors {
		if callers[auditor] == nil {
			link, err := books.NewLink(w.Client.Net, w.Key, account.ID(w.Client.Net), auditor, w.Key.Address())
			if err != nil { // nobody has such a key
				continue
			}
			callers[auditor] = &caller{Link: link}
		}
		did, err := answerCall(ctx, w, callers[auditor])
		answered, failures = answered || did, errors.Join(failures, err)
	}
	return answered, failures
}

func answerCall(ctx context.Context, w *partition.Writer, from *caller) (answered bool, _ error) {
	c := w.Client
	soon, cancel := context.WithTimeout(ctx, auditing.CallsPatience)
	defer cancel()
	head, err := c.Head(soon, from.Calls, from.Calls.Address())
	if err != nil || head.Number == from.answered {
		return false, err
	}
	var last, reply auditing.CloseReply
	if _, err := auditing.ReadPost(ctx, c, from.Answers, &last); api.Passing(err) {
		return false, err
	} else if err == nil && last.Asked == head.Number && last.Answer != nil {
		from.answered = head.Number
		return false, nil
	}
	var call books.Call
	reply.Asked, err = auditing.ReadPost(ctx, c, from.Calls, &call)
	if err == nil {
		err = c.VerifySaved(ctx, func() error { return call.Verify(c.Net) })
	}
	if err == nil {
		reply.Answer, err = answerAt(ctx, w, &call)
	}
	if err == nil && !w.IsTeller() { // first, since the auditor looks for those once it has the answer
		err = api.OnlyIfPassing(ctx, auditing.HandOnAnswers(ctx, c, w.Key, &call.Account, from.Link))
	}
	why, excused := errors.AsType[excuse](err)
	reply.Excuse = string(why)
	if err != nil && (!excused || reply == last) {
		return false, err
	}
	if _, postErr := auditing.WritePost(ctx, c, from.Answers, &reply); postErr != nil || excused {
		return false, cmp.Or(postErr, err)
	}
	from.answered = reply.Asked
	return true, nil
}

// answerAt cuts the member's books at a call's root. Its work grows only with the transitions since that.
func answerAt(ctx context.Context, w *partition.Writer, call *books.Call) (*books.Answer, error) {
	c, self := w.Client, w.Key.Address()
	at, cut := call.Leaf(self).Number, books.NewCut(call, self)
	if call.Root.Account != w.Account().ID(c.Net) || at == 0 {
		return nil, errors.New("an auditor has called for a root that this member is not in")
	}
	left := newLeftWaiting(w)
	consumed, err := awaitCovered(ctx, c, w.Key, func(n format.Note) bool { return call.Covers(n.Stamp) && !left.take(&n) })
	if err == nil {
		err = w.Await(ctx, func() bool { return w.Core.Writable() && w.Book.Register.Known() >= max(at, consumed) })
	}
	if money.Unheard(w.Account(), w.ReadRecord) != nil { // which may be why notes wait
		return nil, errRowsWait
	}
	if err != nil {
		return nil, err
	}
	value, err := w.Book.Register.Get(money.ReconciledKey)
	if r := money.ReconciledIn(value); err != nil || r.From < at && at < r.Through {
		return nil, cmp.Or(err, error(errRootAmidLoss))
	}
	now, err := readFlows(ctx, w, cut)
	if err != nil || now.since > at+1 {
		return nil, cmp.Or(err, error(errRootTooOld))
	}
	if err := left.addTo(ctx, cut); err != nil {
		return nil, err
	}
	debtsMoved, err := takeBack(ctx, w, cut, at, now.number)
	if err != nil {
		return nil, err
	}
	var owed ledger.Balances
	if w.IsTeller() {
		var then *api.Event
		then, err = history.Rebuild(ctx, c, w.Key, at, nil)
		owed = cmp.Or(then, new(api.Event)).Balances
	} else if now.hasDebts || debtsMoved {
		owed, err = auditing.Owed(ctx, c, w.Key, at)
	}
	if err != nil {
		return nil, err
	}
	cut.Owe(owed)
	answer, err := cut.Answer(c.Net, w.Key)
	if errors.Is(err, books.ErrManyAssets) {
		err = excuse(err.Error())
	}
	return answer, err
}

// awaitCovered returns a transition by which a member had consumed all that a call covers, of the notes that have reached it.
// It looks more than once, since an operator may not know of the last commit yet.
func awaitCovered(ctx context.Context, c *remote.Conn, key format.Key, covered func(format.Note) bool) (number uint64, err error) {
	for wait := 50 * time.Millisecond; ; wait *= 3 {
		number, err = scanCovered(ctx, c, key, covered)
		if !errors.Is(err, errNotesWait) || wait > auditing.CallsEvery || !pause.For(ctx, wait) {
			return number, err
		}
	}
}

func scanCovered(ctx context.Context, c *remote.Conn, key format.Key, covered func(format.Note) bool) (uint64, error) {
	box := mailbox.NewReader(c.Pool, key)
	defer box.Close()
	for scanned := 0; scanned < auditing.MaxMailboxScan; {
		page, err := box.Next(ctx, false, 0)
		if err != nil {
			return 0, err
		}
		for i := range page.Runs {
			if slices.ContainsFunc(page.Runs[i].Notes, covered) {
				return 0, errNotesWait
			}
		}
		scanned += mailbox.SizeOf(page)
		if !page.More {
			return wallets.ConsumedBy(ctx, c, key, page)
		}
	}
	return 0, errNotesWait
}

// flowsRead says of which transition a cut has the books.
type flowsRead struct {
	number, since uint64 // see money.FlowsSince
	hasDebts      bool
}

// readFlows gives a cut the books as the last commit left them.
func readFlows(ctx context.Context, w *partition.Writer, cut *books.Cut) (read flowsRead, err error) {
	records := map[string][]byte{}
	open := w.InLoop(func() { // so that no commit comes between the reads
		for key, keyErr := range w.KeysOf(money.FlowTable) {
			value, getErr := w.Book.Register.Get(key)
			records[key], err = value, cmp.Or(err, keyErr, getErr)
		}
		debts, debtsErr := w.FirstKeys(1, ledger.OwedPrefix)
		read, err = flowsRead{w.Book.Register.Known(), money.FlowsSince(records[money.FlowTable]), len(debts) > 0}, cmp.Or(err, debtsErr)
	})
	if !open || err != nil {
		return read, cmp.Or(err, link.ErrClosed)
	}
	account := w.Account()
	for key, value := range records {
		cut.Add(money.FlowsIn(account, key, value))
	}
	if read.since == 0 {
		head, err := history.Rebuild(ctx, w.Client, w.Key, read.number, nil)
		if err != nil {
			return read, err
		}
		cut.Open(head.Balances)
	}
	if read.hasDebts {
		var debts ledger.Balances
		debts, err = auditing.Owed(ctx, w.Client, w.Key, read.number)
		cut.Open(debts)
	}
	return read, err
}

// takeBack gives a cut the transitions after one number, up to another. It reports whether any edited a debt.
func takeBack(ctx context.Context, w *partition.Writer, cut *books.Cut, after, to uint64) (debtsMoved bool, _ error) {
	if after == to {
		return false, nil
	}
	account := w.Account()
	for page, err := range w.Client.Walk(ctx, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: after + 1, Changes: true}, to) {
		if err != nil {
			return false, err
		}
		for i := 0; i < len(page.Changes) && page.Stretch.Headers[i].Number <= to; i++ {
			header := &page.Stretch.Headers[i]
			change, err := ledger.OpenChange(w.Client.Net, w.Key, header, page.Changes[i])
			if err != nil && !history.Spoiled(w.Key, err) {
				return false, err
			}
			own := money.PageKey(header.Number)
			for _, edit := range change.Edits {
				if strings.HasPrefix(edit.Key, money.UnheardPrefix) { // the root lacks what late rows have rebooked
					return false, errRootAmidLoss
				}
				debtsMoved = debtsMoved || strings.HasPrefix(edit.Key, ledger.OwedPrefix)
				if edit.Key == own {
					cut.TakeBack(money.FlowsIn(account, own, edit.Value))
				}
			}
		}
	}
	return debtsMoved, nil
}

// LeaveLastAnswer gives the auditors and the heir the books of a desk whose chain has ended. Later closes use those in its place.
func LeaveLastAnswer(ctx context.Context, c partition.Opener, key format.Key, p *format.Proposal) error {
	head, err := c.Head(ctx, key, key.Address())
	if err != nil {
		return err
	}
	cut := books.LastCut(&p.Account, head.Leaf(c.Net))
	err = partition.WithScratchWriter(ctx, c, key, func(w *partition.Writer) error {
		if _, err := w.Prepare(ctx); err != nil {
			return err
		}
		w.InLoop(func() { w.LearnAccount(&p.Account) })
		_, err := readFlows(ctx, w, cut)
		return err
	})
	if err != nil {
		return err
	}
	answer, err := cut.Answer(c.Net, key)
	for _, auditor := range p.Roster.Auditors {
		if link, noKey := books.NewLink(c.Net, key, head.Account, auditor, key.Address()); err == nil && noKey == nil {
			_, err = auditing.WritePost(ctx, c.Conn, link.LastAnswers, answer)
		}
	}
	if err != nil {
		return err
	}
	return auditing.LeaveToHeir(ctx, c.Conn, key, &p.Account, answer)
}
