package statement

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

// A wallet's balance changes before its chain does. The rows for that are marked as waiting, and come last.

// A purse is a wallet's balance, and what the rows so far make of it.
type purse struct {
	client.State
	read   time.Time // by the network's clock
	listed *position
	unsure bool // a row has a gap, or the chain has moved on since the balance was read
}

// readPurse returns nil for a key with no account. It comes before the advices are read, so that those have all that it counts.
func (st *statement) readPurse() *purse {
	if !st.mayHaveAccounts() {
		return nil
	}
	state, err := st.Balance(st.ctx, st.key)
	st.unreached = err
	if state.Unlisted {
		st.warn("This leaves out any money in a treasury whose tellers the network file does not list.")
	}
	if state.MayBeOld {
		st.warn("The last changes may be missing, since the wallet's teller has not confirmed its balance.")
	}
	if err != nil || len(state.Accounts) == 0 {
		return nil
	}
	if st.key.IsRecoveredWallet() && len(state.Own) > 0 {
		st.warn("This leaves out the key's own balance, and lists only its accounts.")
		state.Balances = state.InAccounts()
	}
	var now time.Time
	now, st.unreached = st.Now(st.ctx)
	return &purse{State: state, read: now.Truncate(time.Millisecond), listed: positionOf(0, nil), unsure: state.MayBeOld}
}

func (p *purse) count(e *entry) {
	p.unsure = p.unsure || e.Kind == kindGap || e.advice == 0 && e.Number > p.Number
	isCounted := func(h client.Holding) bool { return h.Treasury == e.Treasury && e.advice <= h.Changes }
	if e.advice == 0 || slices.ContainsFunc(p.Accounts, isCounted) {
		p.listed.add(e)
	}
}

// unlisted returns the rows for what the balance has, and neither the chain nor an advice tells of. The chain's next transition will.
func (p *purse) unlisted() (entries []entry) {
	held := positionOf(p.Number, p.Balances)
	for _, asset := range held.assetsWith(p.listed) {
		if change := new(big.Int).Sub(held.of(asset), p.listed.of(asset)); change.Sign() != 0 && !p.unsure {
			entries = append(entries, adjustment(&client.Posting{Time: p.read, Adjusted: map[string]*big.Int{asset: change}}, asset))
		}
	}
	return entries
}

func (st *statement) writeWaiting(entries []entry) error {
	for i := range entries {
		entries[i].Number, entries[i].Waiting = st.covered, true
	}
	return st.write(entries)
}

// mayHaveAccounts reports a lone key in a network with tellers.
func (st *statement) mayHaveAccounts() bool {
	return st.unreached == nil && st.head.Account == client.Hash{} && len(st.Network().Tellers) > 0
}

// waitingAdvices returns the entries of those in a wallet's mailbox. They move on into the chain, so it then reads the head again.
func (st *statement) waitingAdvices() (entries []entry) {
	if !st.mayHaveAccounts() {
		return nil
	}
	for note, err := range st.Inbox(st.ctx, st.key) {
		if err != nil {
			st.unreached = err
			return nil
		}
		if note.Advice != nil && !note.Silent() {
			entries = append(entries, advisedEntries(0, new(deskd.ReceivedOf(&note)))...)
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.advice, b.advice) })
	st.head, st.unreached = st.Head(st.ctx, st.key, st.key.Address())
	return entries
}

// numbersPerKey keeps a wallet's rows in one order, though each recovery gives it a chain that begins at 1 again.
const numbersPerKey = 1_000_000_000

// firstNumber is what the statement adds to the numbers of the key's own chain.
func (l *ledger) firstNumber() uint64 {
	return uint64(l.key.WalletCustody().Generation) * numbersPerKey
}

// writeEarlier lists what happened under a recovered wallet's earlier keys. That comes before its own chain.
func (st *statement) writeEarlier() error {
	if !st.key.IsRecoveredWallet() {
		return nil
	}
	movements, err := st.UnderEarlierKeys(st.ctx, st.key)
	if err != nil {
		return err
	}
	entries := make([]entry, len(movements))
	for i := range movements {
		m := &movements[i]
		entries[i] = postedEntry(new(client.Posting), &m.Movement)
		entries[i].EarlierKey, entries[i].Number = true, uint64(m.Generation)*numbersPerKey+m.Number
	}
	return st.write(entries)
}

// isBefore reports a row that a statement after some transition leaves out.
func (e *entry) isBefore(after uint64) bool {
	return e.Number <= after && !e.Waiting
}
