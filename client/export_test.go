package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/link"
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

// Submit commits transitions that no Writer made, and fences the key's writers.
func (c *Client) Submit(ctx context.Context, key Key, all ...*format.Transition) error {
	claim := format.Claim{Counter: uint64(time.Now().UnixMicro())}
	t := all[len(all)-1]
	c.pool.With(func(p *pool.Pool) {
		for _, earlier := range all[:len(all)-1] {
			p.Call(link.Call{Body: &wire.Submit{Claim: claim, Transition: earlier}, Key: &key}, func(codec.Value, int, error) {})
		}
	})
	_, _, err := link.Do[*Stretch](ctx, c.pool, link.Call{Body: &wire.Submit{Claim: claim, Transition: t}, Key: &key}, nil)
	if problem, declined := errors.AsType[*wire.Problem](err); declined && problem.Reason == wire.Gap && len(all) > 1 {
		// An earlier one was told to wait, and those behind it overtook its retry. A writer would send them again too.
		return cmp.Or(c.Submit(ctx, key, all[:len(all)/2]...), c.Submit(ctx, key, all[len(all)/2:]...))
	}
	return err
}

// ForgetTags leaves this folder with no tags and no salt for a transition, as the first release did.
func (w *Writer) ForgetTags(number uint64) error {
	if err := w.book.write(); err != nil {
		return err
	}
	return w.book.write(statestore.Edit{Key: layout.RecordPrefix + ledger.TagsKey(number)})
}

// HeldReturn returns the register's record of a return that waits for room.
func HeldReturn(p Payment) []byte {
	paid := slip.Payment{Payer: p.To, Asset: p.Asset, Amount: p.Amount}
	return codec.Encode(&money.Held{To: p.To, Slip: &slip.Return{By: p.To, Payment: paid, Why: slip.Why{Reason: slip.Untrusted}}})
}

// ReadAmendments is the read behind Latest, with its denial.
func (c *Client) ReadAmendments(ctx context.Context, key Key, account *Account) error {
	_, err := c.readChain(ctx, key, wire.ReadChain{Partition: Address(account.ID(c.net)), Changes: true}, 0)
	return err
}

// PayAsBefore is Pay as the first release did it for a wallet: only the state folder learns of the id.
func (w *Writer) PayAsBefore(id string, p Payment) Result {
	results := make(chan writer.Result, 1)
	w.post(func() {
		w.core.Pay(newPayment([]Outgoing{{Payment: p}}), func(r writer.Result) {
			e, _ := w.book.eventAfter(r.Number - 1)
			e.Paid[0].ID = id
			w.unstored = append(w.unstored, layout.Put(layout.Numbered(layout.EventPrefix, r.Number), e.code))
			results <- r
		})
	})
	return resultOf(<-results)
}

// Register returns all the records that the writer knows.
func (w *Writer) Register() (map[string]string, error) {
	records := map[string]string{}
	for key, err := range w.book.register.Keys("", ledger.PastKeys) {
		var value []byte
		if err == nil {
			value, err = w.book.register.Get(key)
		}
		if err != nil {
			return nil, err
		}
		records[key] = string(value)
	}
	return records, nil
}

// Archive archives the whole of a chain now.
func (c *Client) Archive(ctx context.Context, key Key) error {
	s := shelf{c, key}
	last, listed, err := s.latest(ctx)
	if err != nil {
		return err
	}
	tail, _, err := s.readTail(ctx, last, math.MaxUint64)
	if err != nil {
		return err
	}
	return s.publish(ctx, last, listed, tail)
}

// Archived returns the last transition that a chain's archive covers, and the weight at which the next is due.
func (c *Client) Archived(ctx context.Context, key Key) (number, due uint64, err error) {
	last, _, err := shelf{c, key}.latest(ctx)
	return last.Number, tailAfter(last), err
}

// Archiving reports whether the writer is working on an archive.
func (w *Writer) Archiving() (running bool) {
	w.inLoop(func() { running = w.archiving.running })
	return running
}

// LeaveGap has a new writer never fill its gap, as if its chain were endless.
func (w *Writer) LeaveGap() { w.filling.Do(func() {}) }

// Gap returns how many transitions are in the writer's gap.
func (w *Writer) Gap() uint64 {
	filled, end := w.book.gap.bounds()
	return end - filled
}

// StallSearches has the writer wait for ever for a search of its archive.
func (w *Writer) StallSearches() { w.inLoop(func() { w.checking = true }) }

// SuccessorOf returns where the writer sends a return that has bounced from a closed desk.
func (w *Writer) SuccessorOf(desk Address) (*Address, error) {
	line, err := w.answerAboutDesk(w.life, money.Need{Question: money.Heirs, Desk: desk})
	if !line.Yes || len(line.Heirs) == 0 {
		return nil, err
	}
	return &line.Heirs[len(line.Heirs)-1], nil
}

// StandStill is what Amend does for a desk after its first check.
var StandStill = (*Writer).standStill

// TakeLeave is all that Amend does for a desk before it submits the amendment.
func (c *Client) TakeLeave(ctx context.Context, key Key, p *Proposal) (*format.Farewell, error) {
	return c.takeLeave(ctx, key, p)
}

// Pause is the first step of that.
func (w *Writer) Pause(ctx context.Context) error {
	w.inLoop(func() { w.leaving.pauses = true })
	return errors.Join(w.Claim(ctx), w.stateLeaving(ctx, new(format.Leaving)))
}

// SubmitAmendment is Amend that closes no chain.
func (c *Client) SubmitAmendment(ctx context.Context, key Key, p *Proposal, approvals []Approval) error {
	_, err := c.submitAmendment(ctx, key, &format.Amendment{Proposal: *p, Approvals: approvals})
	return err
}

// CheckMayBegin is the check that a hand-over makes before it hands anything over.
var CheckMayBegin = (*Writer).checkMayBegin

// LastPublic returns a chain's last header, and the public part of its change.
var LastPublic = (*Client).lastPublic

// HasSuspense reports whether the rules have put any money in suspense.
func (w *Writer) HasSuspense() bool {
	first, _ := w.book.register.NextKey(money.SuspenseTable, money.SettledTable)
	return first != ""
}

// HasExchanged reports whether the writer has had to find a line.
func (w *Writer) HasExchanged() bool { return w.wallet.seals.saveLines() != nil }
