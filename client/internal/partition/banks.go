package partition

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/pause"
)

// Money enters and leaves a treasury at the banks that its roster names. A desk reads the roster after it has fetched money from
// outside, before it judges that, and before it pays a bank or refuses a payee for what the roster lacks.
// A teller cannot afford to for each order. So whoever changes the banks then sends it a note,
// which it fetches no later than the orders that follow, and it reads the roster for that.
// Until it has, it judges no note from or to a bank that it knows, or one that the note names.

// isDeposit reports a note by which one of an account's banks brings money in. A bank's own balance
// is what was paid out to it, so a payment from that is none, unless the bank is another treasury's desk.
func isDeposit(n *api.Incoming, account *format.Account) bool {
	return account.IsBank(n.From) && (n.DebitedNobody() || api.ByDesk(n))
}

func namesBank(n *api.Incoming, account *format.Account) bool {
	return account.IsBank(n.From) || account.IsBank(n.Payee)
}

// meetBanks reads the roster, if a change of banks could alter the verdict on one of these notes.
// Without an answer, those notes wait. It runs outside the loop.
func (w *Writer) meetBanks(ctx context.Context, notes []api.Incoming, silent *remote.Silences) {
	account := w.Account()
	if account == nil || w.options.Opaque {
		return
	}
	unsure := func(n api.Incoming) bool {
		mayBeBank := silent.NewBanks[n.From] || silent.NewBanks[n.Payee]
		return Announces(&n, account) || silent.BanksUnknown != nil && (namesBank(&n, account) || mayBeBank)
	}
	id := account.ID(w.Client.Net)
	if !w.IsTeller() {
		policy := new(ledger.Policy) // a writer that has stopped runs nothing in its loop
		w.InLoop(func() { policy = cmp.Or(w.duties.policy, policy) })
		unsure = func(n api.Incoming) bool { return w.dependsOnBanks(&n, id, policy) }
	}
	if !slices.ContainsFunc(notes, unsure) {
		return
	}
	silent.BanksUnknown = silent.Ask(w.Client.Net.ShardOf(id), func() error {
		_, err := w.RefreshAccount(ctx, account)
		return err
	})
	if silent.BanksUnknown == nil {
		return
	}
	for i := range notes {
		noteNewBanks(&notes[i], silent)
	}
	for i := range notes {
		if unsure(notes[i]) {
			api.PostponeOn(&notes[i], silent.BanksUnknown)
		}
	}
}

// informQueued begins a read of the roster for the payments that may need one, and have none. An earlier read may be
// too old for them, and they must not wait for its end, so reads overlap. It runs in the loop.
func (w *Writer) informQueued(account *format.Account) {
	if w.Core.Now.Before(w.asking.rosterDue) {
		return
	}
	var asked []*writer.Payment
	for _, p := range w.Core.Queued() {
		if r := &p.Roster; !r.Read && !r.Reading && booking.MayAwaitRoster(account, p.Content.([]api.Outgoing)) {
			r.Since, r.Reading, asked = cmp.Or(r.Since, w.Core.Now), true, append(asked, p)
		}
	}
	if len(asked) == 0 {
		return
	}
	due := w.Core.Now.Add(askAgainAfter)
	w.asking.rosterDue = due
	go func() {
		_, err := w.RefreshAccount(w.Life, account)
		if err != nil { // an outage is for whoever waits to report
			pause.For(w.Life, askAgainAfter)
		}
		w.Post(func() {
			for _, p := range asked {
				p.Roster.Reading, p.Roster.Read = false, err == nil
			}
			if w.asking.rosterDue.Equal(due) {
				w.asking.rosterDue = time.Time{}
			}
			if err == nil {
				w.resumePassed(booking.RosterRead)
				w.Core.Unblocked()
			}
		})
	}()
}

const banksChanged = "the treasury's banks have changed"

// BanksChanged returns the memo of that note, for a change that adds these banks.
func BanksChanged(added []format.Address) []byte {
	memo := []byte(banksChanged)
	for _, bank := range added {
		memo = fmt.Append(memo, " ", bank.String())
	}
	return memo
}

// noteNewBanks takes in the addresses of such a note. A false one only makes their notes wait for the roster.
func noteNewBanks(n *api.Incoming, silent *remote.Silences) {
	names, announces := bytes.CutPrefix(n.Memo, []byte(banksChanged))
	if !announces {
		return
	}
	if silent.NewBanks == nil {
		silent.NewBanks = map[format.Address]bool{}
	}
	for name := range bytes.FieldsSeq(names) {
		if bank, err := format.ParseAddress(string(name)); err == nil {
			silent.NewBanks[bank] = true
		}
	}
}

// Announces reports that note, or the recall of a desk that may just have left. The note counts whoever sent it,
// since its sender may be too new for the teller's roster. It proves nothing, and costs one read for a whole page.
func Announces(n *api.Incoming, account *format.Account) bool {
	return n.Direct() && (n.Kind == api.KindPlain || n.Kind == api.KindRecall) &&
		(bytes.HasPrefix(n.Memo, []byte(banksChanged)) || account.Index(n.From) >= 0 || account.Admits(n.From))
}

func (w *Writer) dependsOnBanks(note *api.Incoming, account format.Hash, policy *ledger.Policy) bool {
	switch {
	case note.Amount > 0 && namesBank(note, w.Account()): // also a return, which goes to suspense if that bank was removed
		return true
	case note.Kind == api.KindDeposit: // whose sender may have become a bank
		return true
	case note.Kind != api.KindPlain && note.Kind != api.KindTransfer:
		return false
	case note.Amount == 0 || note.Returns != nil || !note.Direct() && note.Stamp.Account == account:
		return false
	case note.PassTo != nil, len(w.Account().AllBanks()) > 0:
		return true
	}
	return w.options.Accept == nil && !policy.Anyone && !isListed(policy, note.From)
}

// listedSenders returns the keys whose deposits this writer credits by name, in order. It runs outside the loop.
func (w *Writer) listedSenders() (listed []format.Address) {
	w.InLoop(func() { listed = w.PolicyInForce().Senders })
	return slices.SortedFunc(slices.Values(slices.Concat(listed, w.Account().AllBanks())), format.Address.Compare)
}
