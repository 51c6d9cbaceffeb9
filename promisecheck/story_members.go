package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client"
)

const (
	startingCapital = 100 // a founder pays it to the desk that joins
	partingPayment  = 60  // that desk pays it to the other founder, and abandons the rest
)

// A career is what was seen of one desk that joined an account, recovered from a stolen key, and left.
type career struct {
	span
	Joined, Recovered uint64 // its balances
	Bequeathed        uint64 // what a founder credited of its parting payment
	ThiefPaid         bool   // the old key's payment was saved after the recovery
	ThiefRead         bool
	Stranded          bool // a change that would lose its money went through unforced
	LeaverPaid        bool
}

// A firm is a small account that changes its members. After its first error it does nothing.
type firm struct {
	*run
	ctx      context.Context
	client   *client.Client
	account  *client.Account
	founders []client.Key
	writers  []*client.Writer
	root     *client.Root
	err      error
}

func (r *run) followCareers(ctx, load context.Context) error {
	c := r.dial()
	defer c.Close()
	for load.Err() == nil {
		f := &firm{run: r, ctx: ctx, client: c}
		f.account, f.founders = r.newAccount(2)
		seen := f.followCareer()
		for _, w := range f.writers {
			w.Crash()
		}
		if f.err != nil {
			return f.err
		}
		add(r.record, &r.Careers, seen)
		rest(load, time.Second)
	}
	return nil
}

func (f *firm) followCareer() (seen career) {
	seen.Start = now()
	bank, key := client.GenerateKey(), client.GenerateKey()
	recovery := recoveryOf(key)
	deposits := must(f.client.OpenOutbox(f.ctx, bank, ""))
	defer func() { _ = deposits.Close() }() // it is in memory
	patron := f.open(f.founders[0], client.WriterOptions{Credit: &client.Policy{Senders: []client.Address{bank.Address()}}})
	heir := f.open(f.founders[1], client.WriterOptions{})
	f.transfer(deposits.Send, patron, f.founders[0], startingCapital)
	f.audit()

	f.amend(func(roster *client.Roster) { roster.Threshold, roster.Joined = 2, []client.Address{key.Address()} })
	if f.err != nil {
		return seen
	}
	thief := f.open(key, client.WriterOptions{})
	seen.Joined = f.transfer(patron.Pay, thief, key, startingCapital)
	f.audit()

	var newKey client.Key
	f.do("recover the key", func() (err error) {
		newKey, err = f.client.Recover(f.ctx, recovery)
		return err
	})
	if f.err != nil {
		return seen
	}
	theft := client.Payment{To: bank.Address(), Asset: asset, Amount: 1}
	_, err := thief.Pay(f.ctx, "theft", theft)
	seen.ThiefPaid = err == nil
	_, err = f.client.Balance(f.ctx, key)
	seen.ThiefRead = err == nil
	owner := f.open(newKey, client.WriterOptions{})
	seen.Recovered = owner.State().Balances.Of(asset).Lo
	leave := func(roster *client.Roster) { roster.Left = []client.Address{key.Address()} }
	seen.Stranded = f.applies(f.founders[0], leave) || f.applies(newKey, leave)
	if seen.Stranded {
		seen.End = now()
		return seen
	}
	seen.Bequeathed = f.transfer(owner.Pay, heir, f.founders[1], partingPayment) // so it has not left

	f.amend(leave)
	_, err = owner.Pay(f.ctx, "too late", theft)
	seen.LeaverPaid = err == nil
	f.audit()
	seen.End = now()
	return seen
}

func (f *firm) do(what string, try func() error) {
	if f.err != nil {
		return
	}
	if err := persist(f.ctx, try); err != nil {
		f.err = fmt.Errorf("%s: %w", what, err)
	}
}

func (f *firm) open(key client.Key, options client.WriterOptions) *client.Writer {
	options.Account, options.Recovery = f.account, recoveryOf(key).Secret.Address()
	if options.Credit == nil {
		options.Credit = &client.Policy{}
	}
	w := f.openWriter(f.client, key, options)
	f.writers = append(f.writers, w)
	f.do("claim a chain", func() error { return w.Claim(f.ctx) })
	return w
}

// send makes a payment that must be saved.
func (f *firm) send(pay payFunc, to client.Key, amount uint64) (result client.Result) {
	f.do("make a payment", func() error {
		id := rand.Text()
		result = decide(f.ctx, func() (client.Result, error) {
			return pay(f.ctx, id, client.Payment{To: to.Address(), Asset: asset, Amount: amount})
		})
		return result.Err
	})
	return result
}

// transfer pays a desk, has it consume the note, and returns its balance.
func (f *firm) transfer(pay payFunc, w *client.Writer, to client.Key, amount uint64) uint64 {
	result := f.send(pay, to, amount)
	f.do("consume a payment", func() error {
		consumed, err := f.client.Consumed(f.ctx, to.Address(), result.NoteID)
		if err == nil && !consumed {
			err = errors.New("it waits")
		}
		return errors.Join(err, w.Receive(f.ctx))
	})
	return w.State().Balances.Of(asset).Lo
}

// propose has both founders sign a change.
func (f *firm) propose(change func(*client.Roster)) (*client.Proposal, []client.Approval) {
	proposal := f.account.Propose()
	change(&proposal.Roster)
	return proposal, []client.Approval{proposal.Sign(f.network, f.founders[0]), proposal.Sign(f.network, f.founders[1])}
}

// applies tries a change with a key that does not agree to abandon money, and reports whether it went through.
func (f *firm) applies(key client.Key, change func(*client.Roster)) (applied bool) {
	proposal, approvals := f.propose(change)
	f.do("try to remove a desk that holds money", func() error {
		_, err := f.client.Amend(f.ctx, key, proposal, approvals)
		applied = err == nil
		if errors.Is(err, client.ErrStranded) {
			return nil
		}
		return err
	})
	return applied
}

func (f *firm) amend(change func(*client.Roster)) {
	proposal, approvals := f.propose(change)
	f.do("change the members", func() error {
		amended, err := f.client.AmendAndAbandon(f.ctx, f.founders[0], proposal, approvals)
		if err == nil {
			f.account = amended
		}
		return err
	})
}

// audit uses the account as it was founded, since an auditor's file does not change.
func (f *firm) audit() {
	f.do("audit", func() error {
		root, err := f.client.Audit(f.ctx, f.auditor, f.account.Founded(), f.root, nil)
		if errors.Is(err, client.ErrAudit) {
			add(f.record, &f.BadAudits, fmt.Sprintf("an account that changes its members, at %v: %v", now(), err))
			return nil
		}
		if err == nil {
			f.root = root
		}
		return err
	})
}
