package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"noterelay.example/noterelay/client/internal/mailbox"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

const (
	// callsEvery is how often a running member looks for an auditor's call. While it cannot answer, it slows down to callsAtLeastEvery.
	callsEvery, callsAtLeastEvery = time.Second, 16 * time.Second
	// callsPatience keeps one shard's silence from holding up a command that has done its work.
	callsPatience = 5 * time.Second
	// maxMailboxScan is the backlog past which a member takes it that notes from before the root still wait.
	maxMailboxScan = 16 << 20
)

// An excuse tells the auditor why a member has not answered.
type excuse string

func (e excuse) Error() string { return string(e) }

const (
	errNotesWait excuse = "it has yet to consume notes that were paid before the root"
	// Such a root may lack the members whose masks hide this one's opening position.
	errRootTooOld excuse = "the root is from before its upgrade, so the close must start again at a new one"
)

// A caller is one auditor, as a member knows it.
type caller struct {
	*books.Link
	answered uint64 // the number of the last call that needs nothing more
}

// AnswerCloses answers each auditor that is closing the books, and reports whether any had asked. Call it after Receive. Follow does it by itself.
func (w *Writer) AnswerCloses(ctx context.Context) (answered bool, _ error) {
	return w.answerCloses(ctx, map[Address]*caller{})
}

func (w *Writer) keepAnswering(ctx context.Context) {
	callers := map[Address]*caller{}
	for every := callsEvery; pause.For(ctx, every); {
		every = min(2*every, callsAtLeastEvery)
		if _, err := w.answerCloses(ctx, callers); err == nil || passing(err) { // the auditor names a member that stays silent
			every = callsEvery
		}
	}
}

func (w *Writer) answerCloses(ctx context.Context, callers map[Address]*caller) (answered bool, failures error) {
	account := w.account.Load()
	if account == nil || w.options.Opaque {
		return false, nil
	}
	for _, auditor := range account.Auditors {
		if callers[auditor] == nil {
			link, err := books.NewLink(w.client.net, w.key, account.ID(w.client.net), auditor, w.key.Address())
			if err != nil { // nobody has such a key
				continue
			}
			callers[auditor] = &caller{Link: link}
		}
		did, err := w.answerCall(ctx, callers[auditor])
		answered, failures = answered || did, errors.Join(failures, err)
	}
	return answered, failures
}

func (w *Writer) answerCall(ctx context.Context, from *caller) (answered bool, _ error) {
	c := w.client
	soon, cancel := context.WithTimeout(ctx, callsPatience)
	defer cancel()
	head, err := c.Head(soon, from.Calls, from.Calls.Address())
	if err != nil || head.Number == from.answered {
		return false, err
	}
	var last, reply closeReply
	if _, err := c.readPost(ctx, from.Answers, &last); passing(err) {
		return false, err
	} else if err == nil && last.asked == head.Number && last.answer != nil {
		from.answered = head.Number
		return false, nil
	}
	var call books.Call
	reply.asked, err = c.readPost(ctx, from.Calls, &call)
	if err == nil {
		err = c.VerifySaved(ctx, func() error { return call.Verify(c.net) })
	}
	if err == nil {
		reply.answer, err = w.answerAt(ctx, &call)
	}
	if err == nil && !w.isTeller() { // first, since the auditor looks for those once it has the answer
		err = onlyIfPassing(ctx, c.handOnAnswers(ctx, w.key, &call.Account, from.Link))
	}
	why, excused := errors.AsType[excuse](err)
	reply.excuse = string(why)
	if err != nil && (!excused || reply == last) {
		return false, err
	}
	if _, postErr := c.writePost(ctx, from.Answers, &reply); postErr != nil || excused {
		return false, cmp.Or(postErr, err)
	}
	from.answered = reply.asked
	return true, nil
}

// answerAt cuts the member's books at a call's root. Its work grows only with the transitions since that.
func (w *Writer) answerAt(ctx context.Context, call *books.Call) (*books.Answer, error) {
	c, self := w.client, w.key.Address()
	at, cut := call.Leaf(self).Number, books.NewCut(call, self)
	if call.Root.Account != w.account.Load().ID(c.net) || at == 0 {
		return nil, errors.New("an auditor has called for a root that this member is not in")
	}
	left := w.leftWaiting()
	consumed, err := c.awaitCovered(ctx, w.key, func(n Note) bool { return call.Covers(n.Stamp) && !left.take(&n) })
	if err == nil {
		err = w.await(ctx, func() bool { return w.core.Writable() && w.book.register.Known() >= max(at, consumed) })
	}
	if err != nil {
		return nil, err
	}
	now, err := w.readFlows(ctx, cut)
	if err != nil || now.since > at+1 {
		return nil, cmp.Or(err, error(errRootTooOld))
	}
	if err := left.addTo(ctx, cut); err != nil {
		return nil, err
	}
	debtsMoved, err := w.takeBack(ctx, cut, at, now.number)
	if err != nil {
		return nil, err
	}
	var owed Balances
	if w.isTeller() {
		var then *Event
		then, err = c.rebuild(ctx, w.key, at, nil)
		owed = cmp.Or(then, new(Event)).Balances
	} else if now.hasDebts || debtsMoved {
		owed, err = c.Owed(ctx, w.key, at)
	}
	if err != nil {
		return nil, err
	}
	cut.Owe(owed)
	answer, err := cut.Answer(c.net, w.key)
	if errors.Is(err, books.ErrManyAssets) {
		err = excuse(err.Error())
	}
	return answer, err
}

// awaitCovered returns a transition by which a member had consumed all that a call covers, of the notes that have reached it.
// It looks more than once, since an operator may not know of the last commit yet.
func (c *Client) awaitCovered(ctx context.Context, key Key, covered func(Note) bool) (number uint64, err error) {
	for wait := 50 * time.Millisecond; ; wait *= 3 {
		number, err = c.scanCovered(ctx, key, covered)
		if !errors.Is(err, errNotesWait) || wait > callsEvery || !pause.For(ctx, wait) {
			return number, err
		}
	}
}

func (c *Client) scanCovered(ctx context.Context, key Key, covered func(Note) bool) (uint64, error) {
	box := mailbox.NewReader(c.pool, key)
	defer box.Close()
	for scanned := 0; scanned < maxMailboxScan; {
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
			return c.consumedBy(ctx, key, page)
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
func (w *Writer) readFlows(ctx context.Context, cut *books.Cut) (read flowsRead, err error) {
	records := map[string][]byte{}
	open := w.inLoop(func() { // so that no commit comes between the reads
		for key, keyErr := range w.keysOf(money.FlowTable) {
			value, getErr := w.book.register.Get(key)
			records[key], err = value, cmp.Or(err, keyErr, getErr)
		}
		debts, debtsErr := w.firstKeys(1, ledger.OwedPrefix)
		read, err = flowsRead{w.book.register.Known(), money.FlowsSince(records[money.FlowTable]), len(debts) > 0}, cmp.Or(err, debtsErr)
	})
	if !open || err != nil {
		return read, cmp.Or(err, ErrClosed)
	}
	account := w.account.Load()
	for key, value := range records {
		cut.Add(money.FlowsIn(account, key, value))
	}
	if read.since == 0 {
		head, err := w.client.rebuild(ctx, w.key, read.number, nil)
		if err != nil {
			return read, err
		}
		cut.Open(head.Balances)
	}
	if read.hasDebts {
		var debts Balances
		debts, err = w.client.Owed(ctx, w.key, read.number)
		cut.Open(debts)
	}
	return read, err
}

// takeBack gives a cut the transitions after one number, up to another. It reports whether any edited a debt.
func (w *Writer) takeBack(ctx context.Context, cut *books.Cut, after, to uint64) (debtsMoved bool, _ error) {
	if after == to {
		return false, nil
	}
	account := w.account.Load()
	for page, err := range w.client.walk(ctx, w.key, wire.ReadChain{Partition: w.key.Address(), From: after + 1, Changes: true}, to) {
		if err != nil {
			return false, err
		}
		for i := 0; i < len(page.Changes) && page.Stretch.Headers[i].Number <= to; i++ {
			header := &page.Stretch.Headers[i]
			change, err := ledger.OpenChange(w.client.net, w.key, header, page.Changes[i])
			if err != nil && !spoiled(w.key, err) {
				return false, err
			}
			own := money.PageKey(header.Number)
			for _, edit := range change.Edits {
				debtsMoved = debtsMoved || strings.HasPrefix(edit.Key, ledger.OwedPrefix)
				if edit.Key == own {
					cut.TakeBack(money.FlowsIn(account, own, edit.Value))
				}
			}
		}
	}
	return debtsMoved, nil
}

// leaveLastAnswer gives the auditors and the heir the books of a desk whose chain has ended. Later closes use those in its place.
func (c *Client) leaveLastAnswer(ctx context.Context, key Key, p *Proposal) error {
	head, err := c.Head(ctx, key, key.Address())
	if err != nil {
		return err
	}
	cut := books.LastCut(&p.Account, head.Leaf(c.net))
	err = c.withScratchWriter(ctx, key, func(w *Writer) error {
		if _, err := w.Prepare(ctx); err != nil {
			return err
		}
		w.inLoop(func() { w.account.Store(p.Account.Newer(w.account.Load())) })
		_, err := w.readFlows(ctx, cut)
		return err
	})
	if err != nil {
		return err
	}
	answer, err := cut.Answer(c.net, key)
	for _, auditor := range p.Roster.Auditors {
		if link, noKey := books.NewLink(c.net, key, head.Account, auditor, key.Address()); err == nil && noKey == nil {
			_, err = c.writePost(ctx, link.LastAnswers, answer)
		}
	}
	if err != nil {
		return err
	}
	return c.leaveToHeir(ctx, key, &p.Account, answer)
}
