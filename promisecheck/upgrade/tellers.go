package main

import "slices"

// hadTellers reports whether the old release's treasuries are founded with tellers and banks.
func (t *trial) hadTellers() bool { return t.format >= 4 }

// namesSources reports whether a program's wallets are told where to pay from. Earlier ones chose by themselves.
func (t *trial) namesSources(p program) bool { return p == t.new || t.format >= 6 }

// cardCommands write tellers.card and bank.card.
func (t *trial) cardCommands() [][]string {
	return [][]string{
		{"account", "card", "--role", "teller", "--name", "tellers", "--key", "tellers", "--out", "tellers.card"},
		{"account", "card", "--role", "bank", "--name", "bank", "--key", t.bank.key(), "--out", "bank.card"},
	}
}

func (t *trial) startTellers(p program) (err error) {
	args := append([]string{"teller", "run", "--key", "tellers", "--state", "tellers.state"}, treasury...)
	t.tellers.name = "tellers"
	t.tellers.process, err = p.spawn(t.tellers.name, args...)
	return err
}

// upgradeTellers restarts the tellers on their folder, or adds them if the old release had none.
func (t *trial) upgradeTellers() error {
	prepare := t.addTellers
	if t.hadTellers() {
		prepare = t.tellers.stopDesk
	}
	if err := prepare(); err != nil {
		return err
	}
	return t.startTellers(t.new)
}

// addTellers also names the bank. The desks only sign, with folders that the old program does not hold.
func (t *trial) addTellers() error {
	as := func(desk *party, args ...string) []string {
		return slices.Concat(args, treasury, []string{"--key", desk.key(), "--state", "signing"})
	}
	commands := append(t.cardCommands(), as(t.desks[0], "account", "propose",
		"--add", "tellers.card", "--add", "bank.card", "--threshold", "2", "--out", "tellers.change"))
	apply := as(t.desks[0], "account", "apply", "--change", "tellers.change")
	for _, desk := range t.desks {
		commands = append(commands, as(desk, "account", "sign", "--change", "tellers.change", "--out", desk.name+".approval"))
		apply = append(apply, desk.name+".approval")
	}
	trust := append([]string{"network", "trust", "--key", t.desks[0].key()}, treasury...)
	return t.new.script(append(commands, apply, trust)...)
}
