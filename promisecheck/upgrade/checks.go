package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

var treasury = []string{"--account", "treasury.toml"}

func auditor(args ...string) []string {
	return slices.Concat(args, treasury, []string{"--key", "auditor.key", "--state", "auditor.state"})
}

func (t *trial) saveEvidence() error {
	err := t.old.script(auditor("audit"), auditor("save", "root", "--out", "old.root"))
	err = errors.Join(err, t.bank.run("save", "receipt", "--id", t.transfers[0].id, "--out", "old.receipt"))
	for _, desk := range t.desks {
		err = errors.Join(err, desk.run("save", "certificate", "--out", desk.name+".certificate"))
		for _, verb := range []string{"prove", "disclose"} {
			err = errors.Join(err, desk.run(append([]string{verb, "--root", "old.root", "--out", desk.name + "." + verb}, treasury...)...))
		}
	}
	t.statements = map[*party][]line{}
	for _, p := range slices.Concat(t.desks, t.wallets) {
		lines, listErr := list[line](t.old, p.as("statement")...)
		lines = slices.DeleteFunc(lines, func(l line) bool { return l.Waiting }) // which come again under a later number
		t.statements[p], err = lines, errors.Join(err, listErr)
	}
	return err
}

func (t *trial) checkProofs() error {
	verify := append([]string{"verify"}, treasury...)
	commands := [][]string{{"verify", "old.receipt"}, append(verify, "old.root"), auditor("audit", "--since", "old.root")}
	for _, desk := range t.desks {
		commands = append(commands,
			slices.Concat(verify, []string{desk.name + ".certificate"}),
			slices.Concat(verify, []string{"--root", "old.root", desk.name + ".prove", desk.name + ".disclose"}),
			desk.as(slices.Concat([]string{"disclose", "--root", "old.root", "--out", desk.name + ".again"}, treasury)...))
	}
	return t.new.script(commands...)
}

func (t *trial) checkStatements() (err error) {
	for p, old := range t.statements {
		lines, listErr := list[line](t.new, p.as("statement")...)
		if len(old) == 0 || len(lines) < len(old) {
			listErr = errors.Join(listErr, fmt.Errorf("%s has %d lines, and had %d", p.name, len(lines), len(old)))
		}
		for i := range min(len(old), len(lines)) {
			if old[i].Kind == "uncredited" && lines[i].Kind == "passed_on" { // which the old releases did not tell apart
				old[i].Kind = lines[i].Kind
			}
			if lines[i] != old[i] {
				listErr = errors.Join(listErr, fmt.Errorf("%s's line %d is %+v, and was %+v", p.name, i+1, lines[i], old[i]))
				break
			}
		}
		err = errors.Join(err, listErr)
	}
	return err
}

func (t *trial) checkVault() error {
	return together([]int{0, 1, 2, 3, 4}, t.checkVaultAt)
}

// checkVaultAt wants each saved note once and as it was sent, and no refused one. A payment gets time to arrive.
func (t *trial) checkVaultAt(operator int) error {
	return until(func() error {
		notes, err := t.vault.inbox("--via", strconv.Itoa(operator))
		if err != nil {
			return err
		}
		arrived := map[*transfer]bool{}
		for _, note := range notes {
			x := t.transferOf(note)
			if x == nil && (note.Amount == "0" || note.Memo == "") {
				continue // a desk's message that it has carried a debt over, or the advice of a sweep
			}
			if x == nil || arrived[x] || x.outcome != saved || (x.noteID != note.NoteID && (x.ref == "" || x.ref != note.Ref)) || strconv.Itoa(x.amount) != note.Amount {
				return fmt.Errorf("operator %d has %+v, for %+v", operator, note, x)
			}
			arrived[x] = true
		}
		for _, x := range t.transfers {
			if x.to == t.vault && x.outcome == saved && !arrived[x] {
				return fmt.Errorf("operator %d lacks %+v", operator, x)
			}
		}
		return nil
	})
}

// cameBack returns how much has come back of each of a wallet's payments. The manual allows that for balances of the
// first release, and for an earlier payment that was repeated after its desk had swept. Only the folder that paid can tell.
func (t *trial) cameBack(wallet *party) (map[*transfer]int, error) {
	returned := map[*transfer]int{}
	for _, x := range t.transfers {
		if x.from != wallet || x.outcome != saved || t.format > 1 && !x.wasInDoubt {
			continue
		}
		told, err := ask[struct {
			Fate  string
			Parts []struct{ Fate, Amount string }
		}](t.new, append(wallet.as("fate", "--id", x.id), "--state", x.state)...)
		if err != nil {
			return nil, err
		}
		for _, part := range told.Parts {
			if amount, _ := strconv.Atoi(part.Amount); part.Fate == "returned" {
				returned[x] += amount
			}
		}
		if told.Fate == "returned" {
			returned[x] = x.amount
		}
	}
	return returned, nil
}

// checkBalances has the wallets collect, until every balance is what the saved transfers add up to.
func (t *trial) checkBalances() error {
	return until(func() (err error) {
		want := map[*party]int{}
		void := map[*transfer]int{}
		for _, wallet := range t.wallets {
			returned, fateErr := t.cameBack(wallet)
			for x, back := range returned {
				void[x] = back
			}
			err = errors.Join(err, fateErr, wallet.run("receive"))
		}
		for _, x := range t.transfers {
			if x.outcome == saved {
				want[x.from] -= x.amount - void[x]
				want[x.to] += x.amount - void[x]
			}
		}
		for _, p := range slices.Concat(t.desks, t.wallets) {
			got, readErr := p.balance()
			if readErr == nil && got != want[p] {
				readErr = fmt.Errorf("%s holds %d, and its transfers add up to %d", p.name, got, want[p])
			}
			err = errors.Join(err, readErr)
		}
		return err
	})
}

// checkIDs repeats every saved transfer, from the payer's folder or, with a suffix, from a new one. Nothing may be paid again.
func (t *trial) checkIDs(suffix string) error {
	err := together(t.payers(), func(p *party) error {
		transfers := t.savedBy(p)
		p.state += suffix
		if p.process == nil {
			return t.repeat(transfers)
		}
		if suffix != "" {
			if err := errors.Join(p.stopDesk(), p.startDesk()); err != nil {
				return err
			}
		}
		return together(slices.Collect(slices.Chunk(transfers, len(transfers)/clerks+1)), t.repeat)
	})
	return errors.Join(err, t.checkVaultAt(0), t.checkBalances())
}

func (t *trial) repeat(transfers []*transfer) error {
	for _, x := range transfers {
		if err := t.try(x); err != nil {
			return err
		}
	}
	return nil
}

// checkSpending has each wallet pay all that it has to one desk, in one payment, after a cent more is refused.
func (t *trial) checkSpending() error {
	for i, wallet := range t.wallets {
		held, err := wallet.balance()
		if err != nil {
			return err
		}
		shop := t.desks[i%len(t.desks)]
		more := t.draft(wallet, shop, held+1)
		if err := t.try(more); more.outcome != refused {
			return errors.Join(fmt.Errorf("%s is not refused more than its %d", wallet.name, held), err)
		}
		if err := t.try(t.draft(wallet, shop, held)); err != nil {
			return err
		}
	}
	return errors.Join(t.checkBalances(), together(t.wallets, func(wallet *party) error {
		if left, err := wallet.balance(); err != nil || left > 0 {
			return errors.Join(fmt.Errorf("%s still holds %d", wallet.name, left), err)
		}
		return nil
	}))
}

// checkTotal waits for a root that has the last payments. A teller has what the desks paid the vault.
func (t *trial) checkTotal() error {
	return until(func() error {
		folder, err := os.MkdirTemp(".", "total-")
		root := filepath.Join(folder, "root")
		err = errors.Join(err, t.new.run(auditor("save", "root", "--out", root)...))
		verify := append([]string{"verify", "--total", "--root", root}, treasury...)
		for _, desk := range t.desks {
			file := filepath.Join(folder, desk.name)
			err = errors.Join(err, desk.run(append([]string{"disclose", "--root", root, "--out", file}, treasury...)...))
			verify = append(verify, file)
		}
		tellers, _ := filepath.Glob("tellers/*.key") // the pattern is good
		for _, key := range tellers {
			file := filepath.Join(folder, filepath.Base(key))
			err = errors.Join(err, t.new.run(append([]string{"disclose", "--key", key, "--root", root, "--out", file}, treasury...)...))
			verify = append(verify, file)
		}
		sum, verifyErr := ask[struct {
			Assets map[string]struct{ Total string }
		}](t.new, verify...)
		if want := strconv.Itoa(deposit * len(t.desks)); sum.Assets[asset].Total != want {
			verifyErr = errors.Join(verifyErr, fmt.Errorf("the total is %v, and not %s", sum.Assets, want))
		}
		return errors.Join(err, verifyErr)
	})
}

// checkWipe empties two operators' disks, and then makes the network rely on them.
func (t *trial) checkWipe() error {
	for _, operator := range []int{0, 1} {
		if err := t.eachNode(operator, node.kill, node.wipe, node.start, node.ready); err != nil {
			return err
		}
	}
	return errors.Join(t.eachNode(2, node.kill), t.eachNode(3, node.kill), t.checkVaultAt(0), t.checkBalances(), t.new.run(auditor("audit")...))
}
