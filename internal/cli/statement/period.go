package statement

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
)

// A period of a desk or a teller is a row of its transitions, and its chain has the balances at both ends.
// A wallet's rows have their teller's times, and an earlier release's have their senders'. So those are added up from the start.

const (
	misdatedRemark  = "a clock was wrong, so some rows count in another period than their times say"
	misdatedWarning = "A clock was wrong, so some rows count in another period than their times say. Use --after for an exact cut."
)

// A balanceRow is what was held of one asset at one end of a period.
type balanceRow struct {
	Number  uint64    `json:"number"`
	Kind    string    `json:"kind"`
	Time    time.Time `json:"time,omitzero"` // that was asked for
	Amount  string    `json:"amount"`
	Asset   string    `json:"asset"`
	Waiting bool      `json:"waiting,omitempty"` // it counts such rows, so it is not the balance at Number
	Reason  string    `json:"reason,omitempty"`

	Provisional bool `json:"provisional,omitempty"` // it closes a period that can still gain rows
}

func (b balanceRow) remark() string {
	var remarks []string
	if b.Provisional {
		remarks = append(remarks, provisionalRemark)
	}
	if b.Waiting {
		remarks = append(remarks, "waiting: it counts the rows that are marked so")
	}
	if b.Reason != "" {
		remarks = append(remarks, b.Reason)
	}
	return strings.Join(remarks, "; ")
}

func (b balanceRow) when() string {
	if b.Time.IsZero() {
		return ""
	}
	return b.Time.Format(command.TimeLayout)
}

func (b balanceRow) record() []string {
	record := make([]string, len(csvColumns))
	copy(record, []string{strconv.FormatUint(b.Number, 10), b.Kind, b.when(), b.Amount, cell(b.Asset)})
	record[slices.Index(csvColumns, "reason")] = b.remark()
	return record
}

func (b balanceRow) String() string {
	text := fmt.Sprintf("%d  %-10s  %*s  %s %s", b.Number, b.Kind, len(command.TimeLayout), b.when(), b.Amount, command.Printable(b.Asset))
	if remark := b.remark(); remark != "" {
		text += "  (" + remark + ")"
	}
	return text
}

// A position is the balances after a transition.
type position struct {
	number  uint64
	amounts map[string]*big.Int
	waiting bool // it counts rows that the chain does not have yet
}

func positionOf(number uint64, balances client.Balances) *position {
	p := &position{number: number, amounts: map[string]*big.Int{}}
	for _, b := range balances {
		p.amounts[b.Asset] = b.Amount.Big()
	}
	return p
}

func (p *position) of(asset string) *big.Int {
	if amount := p.amounts[asset]; amount != nil {
		return amount
	}
	return new(big.Int)
}

// assetsWith returns those of both, in order.
func (p *position) assetsWith(other *position) []string {
	all := maps.Clone(p.amounts)
	maps.Copy(all, other.amounts)
	return slices.Sorted(maps.Keys(all))
}

func (p *position) add(e *entry) {
	p.number, p.waiting = max(p.number, e.Number), p.waiting || e.Waiting
	if sign := signs[e.Kind]; sign != 0 && e.Amount > 0 {
		amount := new(big.Int).SetUint64(e.Amount)
		p.amounts[e.Asset] = amount.Add(p.of(e.Asset), amount.Mul(amount, big.NewInt(sign)))
	}
}

// answer writes the statement that a query asks for.
func (l *ledger) answer(q *query, out func(row) error) error {
	write := func(e entry) error {
		if !q.wants(&e) {
			return nil
		}
		return out(e)
	}
	if !q.hasBalances() {
		return l.writeStatement(q.after, math.MaxUint64, write)
	}
	l.needsChain = true
	p, err := l.periodOf(q)
	if err != nil {
		return err
	}
	balances := func(row balanceRow, end *position) error {
		for _, asset := range p.opening.assetsWith(p.closing) {
			row.Number, row.Amount, row.Asset, row.Waiting = end.number, end.of(asset).String(), asset, end.waiting
			if err := out(row); err != nil {
				return err
			}
		}
		return nil
	}
	inPeriod := func(e entry) error {
		p.blurred = p.blurred || e.Note != nil && !q.spans(e.Time)
		return write(e)
	}
	if err := balances(balanceRow{Kind: kindOpening, Time: q.from}, p.opening); err != nil {
		return err
	}
	for _, e := range p.gathered {
		if err := inPeriod(e); err != nil {
			return err
		}
	}
	if p.streams {
		if err := l.writeStatement(p.opening.number, p.closing.number, inPeriod); err != nil {
			return err
		}
	}
	l.provisional = !q.to.IsZero() && !p.final
	closing := balanceRow{Kind: kindClosing, Time: q.to, Provisional: l.provisional}
	if p.blurred {
		closing.Reason = misdatedRemark
		l.warn(misdatedWarning)
	}
	return balances(closing, p.closing)
}

// A period has its rows gathered already, or else streams those of the transitions between its ends.
type period struct {
	opening, closing *position
	gathered         []entry
	streams          bool
	blurred          bool // some rows count in another period than their times say
	final            bool // it can gain no row
}

func (l *ledger) periodOf(q *query) (*period, error) {
	head, ending, err := l.readEnding(q.to)
	ofTeller, last := q.wallet != client.Address{}, l.firstNumber()+head.Number
	switch {
	case err != nil:
		return nil, err
	case q.after > last:
		return nil, fmt.Errorf("%w: the chain ends at transition %d, before %d", client.ErrInvalid, last, q.after)
	case head.Account == client.Hash{} && !ofTeller:
		return l.addUp(q, ending)
	}
	first, end, err := l.locate(q, head.Number)
	var p *period
	switch {
	case err != nil:
	case ofTeller:
		p, err = l.walletsPeriod(q.wallet, first, end.Number)
	case end.Undated:
		p, err = l.addUp(q, ending)
	default:
		p, err = l.ownPeriod(first, end.Number)
	}
	if err != nil {
		return nil, err
	}
	p.blurred = p.blurred || end.Blurred
	p.final = ending.chain
	return p, nil
}

func (l *ledger) ownPeriod(first, last uint64) (*period, error) {
	opening, err := l.BalancesAfter(l.ctx, l.key, first)
	if err != nil {
		return nil, err
	}
	closing, err := l.BalancesAfter(l.ctx, l.key, last)
	return &period{opening: positionOf(first, opening), closing: positionOf(last, closing), streams: first < last}, err
}

// locate returns the transition before the period, and its end.
func (l *ledger) locate(q *query, head uint64) (first uint64, end client.Cut, err error) {
	var start client.Cut
	end.Number = head
	if !q.to.IsZero() {
		end, err = l.CutAt(l.ctx, l.key, q.to, head)
	}
	if !q.from.IsZero() && !end.Undated && err == nil {
		start, err = l.CutAt(l.ctx, l.key, q.from, head) // as for the end of the period before
	}
	first = max(min(start.Number, end.Number), q.after)
	end.Number, end.Undated = max(end.Number, q.after), end.Undated || start.Undated
	return first, end, err
}

// addUp reads the whole statement, and goes by each row's date.
func (l *ledger) addUp(q *query, ending ending) (*period, error) {
	p, whole := &period{opening: positionOf(0, nil), closing: positionOf(0, nil)}, true
	var entries []entry
	err := l.writeStatement(0, math.MaxUint64, func(e entry) error {
		entries = append(entries, e)
		return nil
	})
	dateUntoldSweeps(entries)
	if err == nil && slices.ContainsFunc(entries, entry.isSweep) {
		lastWithDues, err := l.LastWithDues(l.ctx, l.key)
		if err != nil {
			return nil, err
		}
		entries = pairSweeps(entries, lastWithDues)
	}
	dates := datesOf(entries)
	p.final = ending.holdsFor(entries, dates, q.to)
	for i, date := range dates {
		e := entries[i]
		switch {
		case e.Kind == kindGap:
			whole, p.gathered = false, append(p.gathered, e)
		case !q.to.IsZero() && !date.Before(q.to):
			p.blurred = p.blurred || e.Time.Before(q.to)
			continue
		case date.Before(q.from), e.isBefore(q.after):
			p.opening.add(&e)
		default:
			p.gathered = append(p.gathered, e)
		}
		p.closing.add(&e)
	}
	if !whole && err == nil {
		l.warn("The statement has a gap, so its balances are left out.")
		p.opening, p.closing = positionOf(0, nil), positionOf(0, nil)
	}
	return p, err
}

// walletsPeriod has what each of a teller's transitions did to one account in all. Its chain does not say whom a wallet dealt with.
func (l *ledger) walletsPeriod(wallet client.Address, first, last uint64) (*period, error) {
	p := new(period)
	for state, err := range l.AccountStates(l.ctx, l.key, wallet, first, last) {
		if err != nil {
			return nil, err
		}
		now := positionOf(state.Number, state.Balances)
		if p.opening == nil {
			p.opening, p.closing = now, now
		}
		for _, asset := range now.assetsWith(p.closing) {
			if change := new(big.Int).Sub(now.of(asset), p.closing.of(asset)); change.Sign() != 0 {
				e := adjustment(&client.Posting{Number: state.Number, Time: state.Time, Adjusted: map[string]*big.Int{asset: change}}, asset)
				if e.Kind != kindGap {
					e.Reason = "the wallet's own statement has the payments"
				}
				p.gathered = append(p.gathered, e)
			}
		}
		p.closing = now
	}
	p.closing = &position{number: last, amounts: p.closing.amounts}
	return p, nil
}
