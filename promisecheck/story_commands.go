package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"noterelay.example/noterelay/client"
)

// These keys give each id to both send and pay.
const (
	aWallet       = iota // through the library
	aDesk                // through the commands, while `desk run` runs
	aFormerSender        // the same, but its key sent a note under an id before it joined
	crossers
)

var crosserNames = [crossers]string{"a wallet", "a running desk", "a running desk that sent before it joined"}

const plenty = 1_000_000 // more than one of them pays in a run

// A terminal runs the program's commands for one desk, in a folder of its own.
type terminal struct {
	*run
	dir  string
	desk *exec.Cmd
}

func (t *terminal) path(name string) string { return filepath.Join(t.dir, name) }

func (t *terminal) command(args ...string) *exec.Cmd {
	cmd := exec.Command(t.program, args...)
	cmd.Env = append(os.Environ(), "NOTERELAY_NETWORK="+t.networkFile, "NOTERELAY_TOKEN="+t.tokenFile, "NOTERELAY_STATE="+t.path("state"))
	return cmd
}

// script runs commands in order, and repeats each until it succeeds.
func (t *terminal) script(ctx context.Context, commands ...[]string) error {
	for _, args := range commands {
		err := until(ctx, func() error {
			if output, err := t.command(args...).CombinedOutput(); err != nil {
				return fmt.Errorf("noterelay %v: %w: %s", args, err, output)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// startDesk founds an account of one desk, funds that, and starts `desk run`. Call stopDesk after an error too.
func (t *terminal) startDesk(ctx context.Context, who int) error {
	if err := os.MkdirAll(t.dir, 0o700); err != nil {
		return err
	}
	key := client.GenerateKey()
	if err := client.SaveKey(t.path("key"), key); err != nil {
		return err
	}
	deposit := func(from string) []string {
		return []string{"send", "--key", t.path(from), "--to", key.Address().String(), "--amount", strconv.Itoa(plenty), "--asset", asset, "--id", "deposit"}
	}
	commands := [][]string{{"keygen", "--out", t.path("bank")}, deposit("bank")}
	if who == aFormerSender {
		commands = append(commands, deposit("key"))
	}
	err := t.script(ctx, append(commands,
		[]string{"account", "card", "--role", "desk", "--name", "desk", "--key", t.path("key"), "--out", t.path("card")},
		[]string{"account", "card", "--role", "bank", "--name", "payee", "--key", t.path("payee"), "--out", t.path("payee.card")},
		[]string{"account", "found", "--name", "promisecheck", "--out", t.path("account"), t.path("card"), t.path("payee.card")},
		[]string{"account", "join", "--account", t.path("account"), "--key", t.path("key")},
		[]string{"receive", "--key", t.path("key"), "--credit-from", "anyone"},
	)...)
	if err != nil {
		return err
	}
	desk := t.command("desk", "run", "--key", t.path("key"), "--listen", "127.0.0.1:0", "--secret", t.path("secret"))
	if err := desk.Start(); err != nil {
		return err
	}
	t.desk = desk
	t.byHand.Store(t.path("key"), t)
	return t.script(ctx, []string{"desk", "status", "--key", t.path("key")})
}

// reconcileByHand does the runbook's step after a recovery, for the desks and tellers that wait for it.
func (r *run) reconcileByHand(ctx context.Context) (err error) {
	for path, t := range r.byHand.Range {
		err = errors.Join(err, t.(*terminal).script(ctx, []string{"reconcile", "--key", path.(string)}))
	}
	return err
}

func (t *terminal) stopDesk() {
	if t.desk != nil {
		_ = t.desk.Process.Kill() // it fails only if the desk has ended
		_ = t.desk.Wait()
	}
}

// transfer makes a payFunc of `send` or `pay`, which goes by the exit status.
func (t *terminal) transfer(verb, state string) payFunc {
	return func(_ context.Context, id string, p client.Payment) (client.Result, error) {
		cmd := t.command(verb, "--json", "--key", t.path("key"), "--state", t.path(state), "--id", id,
			"--to", p.To.String(), "--amount", fmt.Sprint(p.Amount), "--asset", p.Asset, "--memo", string(p.Memo))
		output, err := cmd.Output()
		switch cmd.ProcessState.ExitCode() {
		case 0:
			var answer struct {
				NoteID client.NoteID `json:"note_id"`
			}
			err = json.Unmarshal(output, &answer)
			return client.Result{Outcome: client.Saved, NoteID: answer.NoteID}, err
		case 2, 3: // bad input, or refused
			return client.Result{Outcome: client.Refused}, err
		default:
			return client.Result{Outcome: client.InDoubt}, err
		}
	}
}

// crossDeskIDs pays through the running desk, and sends from another folder. The desk must outlast every fault.
func (t *terminal) crossDeskIDs(who int) story {
	return func(ctx, load context.Context) error {
		err := t.crossIDs(ctx, load, &t.Crossed[who], 2*time.Second, must(client.LoadKey(t.path("payee"))), t.transfer("send", "elsewhere"), t.transfer("pay", "state"))
		return errors.Join(err, t.script(ctx, []string{"desk", "status", "--key", t.path("key")}))
	}
}
