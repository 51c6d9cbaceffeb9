package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/leaving"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// submit commits transitions that no Writer made, and fences the key's writers.
func submit(ctx context.Context, c *remote.Conn, key Key, all ...*format.Transition) error {
	claim := format.Claim{Counter: uint64(time.Now().UnixMicro())}
	t := all[len(all)-1]
	c.Pool.With(func(p *pool.Pool) {
		for _, earlier := range all[:len(all)-1] {
			p.Call(link.Call{Body: &wire.Submit{Claim: claim, Transition: earlier}, Key: &key}, func(codec.Value, int, error) {})
		}
	})
	_, _, err := link.Do[*Stretch](ctx, c.Pool, link.Call{Body: &wire.Submit{Claim: claim, Transition: t}, Key: &key}, nil)
	if problem, declined := errors.AsType[*wire.Problem](err); declined && problem.Reason == wire.Gap && len(all) > 1 {
		// An earlier one was told to wait, and those behind it overtook its retry. A writer would send them again too.
		return cmp.Or(submit(ctx, c, key, all[:len(all)/2]...), submit(ctx, c, key, all[len(all)/2:]...))
	}
	return err
}

// Submit commits transitions that no Writer made, and fences the key's writers.
func (c *Client) Submit(ctx context.Context, key Key, all ...*format.Transition) error {
	return submit(ctx, c.conn, key, all...)
}

// forgetTags leaves this folder with no tags and no salt for a transition, as the first release did.
func forgetTags(w *partition.Writer, number uint64) error {
	if err := w.Book.Write(); err != nil {
		return err
	}
	return w.Book.Write(statestore.Edit{Key: layout.RecordPrefix + ledger.TagsKey(number)})
}

// ForgetTags leaves this folder with no tags and no salt for a transition, as the first release did.
func (w *Writer) ForgetTags(number uint64) error {
	return forgetTags(w.writer, number)
}

// HeldReturn returns the register's record of a return that waits for room.
func HeldReturn(p Payment) []byte {
	paid := slip.Payment{Payer: p.To, Asset: p.Asset, Amount: p.Amount}
	return codec.Encode(&money.Held{To: p.To, Slip: &slip.Return{By: p.To, Payment: paid, Why: slip.Why{Reason: slip.Untrusted}}})
}

// readAmendments is the read behind Latest, with its denial.
func readAmendments(ctx context.Context, c *remote.Conn, key Key, account *Account) error {
	_, err := c.ReadChain(ctx, key, wire.ReadChain{Partition: Address(account.ID(c.Net)), Changes: true}, 0)
	return err
}

// ReadAmendments is the read behind Latest, with its denial.
func (c *Client) ReadAmendments(ctx context.Context, key Key, account *Account) error {
	return readAmendments(ctx, c.conn, key, account)
}

// payAsBefore is Pay as the first release did it for a wallet: only the state folder learns of the id.
func payAsBefore(w *partition.Writer, id string, p Payment) Result {
	results := make(chan writer.Result, 1)
	w.Post(func() {
		w.Core.Pay(partition.NewPayment([]Outgoing{{Payment: p}}), func(r writer.Result) {
			e, _ := w.Book.EventAfter(r.Number - 1)
			e.Paid[0].ID = id
			w.Unstored = append(w.Unstored, layout.Put(layout.Numbered(layout.EventPrefix, r.Number), func(c *codec.Coder) { api.CodeEvent(e, c) }))
			results <- r
		})
	})
	return api.ResultOf(<-results)
}

// PayAsBefore is Pay as the first release did it for a wallet: only the state folder learns of the id.
func (w *Writer) PayAsBefore(id string, p Payment) Result {
	return payAsBefore(w.writer, id, p)
}

// register returns all the records that the writer knows.
func register(w *partition.Writer) (map[string]string, error) {
	records := map[string]string{}
	for key, err := range w.Book.Register.Keys("", ledger.PastKeys) {
		var value []byte
		if err == nil {
			value, err = w.Book.Register.Get(key)
		}
		if err != nil {
			return nil, err
		}
		records[key] = string(value)
	}
	return records, nil
}

// Register returns all the records that the writer knows.
func (w *Writer) Register() (map[string]string, error) {
	return register(w.writer)
}

// archiveAll archives the whole of a chain now.
func archiveAll(ctx context.Context, c *remote.Conn, key Key) error {
	s := history.Shelf{Client: c, Key: key}
	last, listed, err := s.Latest(ctx)
	if err != nil {
		return err
	}
	tail, _, err := s.ReadTail(ctx, last, math.MaxUint64)
	if err != nil {
		return err
	}
	return s.Publish(ctx, last, listed, tail)
}

// Archive archives the whole of a chain now.
func (c *Client) Archive(ctx context.Context, key Key) error {
	return archiveAll(ctx, c.conn, key)
}

// archived returns the last transition that a chain's archive covers, and the weight at which the next is due.
func archived(ctx context.Context, c *remote.Conn, key Key) (number, due uint64, err error) {
	last, _, err := history.Shelf{Client: c, Key: key}.Latest(ctx)
	return last.Number, history.TailAfter(last), err
}

// Archived returns the last transition that a chain's archive covers, and the weight at which the next is due.
func (c *Client) Archived(ctx context.Context, key Key) (number, due uint64, err error) {
	return archived(ctx, c.conn, key)
}

// archiving reports whether the writer is working on an archive.
func archiving(w *partition.Writer) (running bool) {
	w.InLoop(func() { running = w.Archiving.Running })
	return running
}

// Archiving reports whether the writer is working on an archive.
func (w *Writer) Archiving() (running bool) {
	return archiving(w.writer)
}

// leaveGap has a new writer never fill its gap, as if its chain were endless.
func leaveGap(w *partition.Writer) { w.Filling.Do(func() {}) }

// LeaveGap has a new writer never fill its gap, as if its chain were endless.
func (w *Writer) LeaveGap() {
	leaveGap(w.writer)
}

// gap returns how many transitions are in the writer's gap.
func gap(w *partition.Writer) uint64 {
	filled, end := w.Book.Gap.Bounds()
	return end - filled
}

// Gap returns how many transitions are in the writer's gap.
func (w *Writer) Gap() uint64 {
	return gap(w.writer)
}

// stallSearches has the writer wait for ever for a search of its archive.
func stallSearches(w *partition.Writer) { w.InLoop(func() { w.Checking = true }) }

// StallSearches has the writer wait for ever for a search of its archive.
func (w *Writer) StallSearches() {
	stallSearches(w.writer)
}

// successorOf returns where the writer sends a return that has bounced from a closed desk.
func successorOf(w *partition.Writer, desk Address) (*Address, error) {
	line, err := w.AnswerAboutDesk(w.Life, money.Need{Question: money.Heirs, Desk: desk})
	if !line.Yes || len(line.Heirs) == 0 {
		return nil, err
	}
	return &line.Heirs[len(line.Heirs)-1], nil
}

// SuccessorOf returns where the writer sends a return that has bounced from a closed desk.
func (w *Writer) SuccessorOf(desk Address) (*Address, error) {
	return successorOf(w.writer, desk)
}

// StandStill is what Amend does for a desk after its first check.
func StandStill(w *Writer, ctx context.Context, account *Account) error {
	return leaving.StandStill(ctx, w.writer, account)
}

// takeLeave is all that Amend does for a desk before it submits the amendment.
func takeLeave(ctx context.Context, c *remote.Conn, key Key, p *Proposal) (*format.Farewell, error) {
	return leaving.TakeLeave(ctx, (&Client{c}).opener(), key, p)
}

// TakeLeave is all that Amend does for a desk before it submits the amendment.
func (c *Client) TakeLeave(ctx context.Context, key Key, p *Proposal) (*format.Farewell, error) {
	return takeLeave(ctx, c.conn, key, p)
}

// pause is the first step of that.
func pause(ctx context.Context, w *partition.Writer) error {
	w.InLoop(func() { w.Leaving.Pauses = true })
	return errors.Join(w.Claim(ctx), w.StateLeaving(ctx, new(format.Leaving)))
}

// Pause is the first step of that.
func (w *Writer) Pause(ctx context.Context) error {
	return pause(ctx, w.writer)
}

// submitAmendment is Amend that closes no chain.
func submitAmendment(ctx context.Context, c *remote.Conn, key Key, p *Proposal, approvals []Approval) error {
	_, err := members.SubmitAmendment(ctx, c, key, &format.Amendment{Proposal: *p, Approvals: approvals})
	return err
}

// SubmitAmendment is Amend that closes no chain.
func (c *Client) SubmitAmendment(ctx context.Context, key Key, p *Proposal, approvals []Approval) error {
	return submitAmendment(ctx, c.conn, key, p, approvals)
}

// CheckMayBegin is the check that a hand-over makes before it hands anything over.
func CheckMayBegin(w *Writer, ctx context.Context, heir Address) error {
	return leaving.CheckMayBegin(ctx, w.writer, heir)
}

// LastPublic returns a chain's last header, and the public part of its change.
func LastPublic(c *Client, ctx context.Context, key Key) (Header, format.Public, error) {
	return c.conn.LastPublic(ctx, key)
}

// hasSuspense reports whether the rules have put any money in suspense.
func hasSuspense(w *partition.Writer) bool {
	first, _ := w.Book.Register.NextKey(money.SuspenseTable, money.SettledTable)
	return first != ""
}

// HasSuspense reports whether the rules have put any money in suspense.
func (w *Writer) HasSuspense() bool {
	return hasSuspense(w.writer)
}

// hasExchanged reports whether the writer has had to find a line.
func hasExchanged(w *partition.Writer) bool { return w.Wallet.Seals.SaveLines() != nil }

// HasExchanged reports whether the writer has had to find a line.
func (w *Writer) HasExchanged() bool {
	return hasExchanged(w.writer)
}
