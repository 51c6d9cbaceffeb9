package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

const asset = "USD"

// A party has a key and a state folder, and runs one of the two programs.
type party struct {
	name, address string
	program       program
	state         string

	// These are set while it runs as a desk.
	process     *exec.Cmd
	url, secret string
}

func (p *party) key() string { return p.name + ".key" }

// as adds the party's key and folder to a command.
func (p *party) as(args ...string) []string {
	return append(args, "--key", p.key(), "--state", p.state)
}

func (p *party) run(args ...string) error { return p.program.run(p.as(args...)...) }

// spawn starts a command that logs to a file of this name.
func (p program) spawn(name string, args ...string) (*exec.Cmd, error) {
	logFile, err := os.OpenFile(name+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = logFile.Close() }() // the process has its own descriptor
	cmd := exec.Command(string(p), args...)
	cmd.Stdout, cmd.Stderr = logFile, logFile
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	return cmd, nil
}

func (p *party) startDesk(flags ...string) (err error) {
	p.process, err = p.program.spawn(p.name, append(p.as("desk", "run", "--secret", p.name+".secret"), flags...)...)
	if err != nil {
		return err
	}
	status, err := ask[struct{ URL string }](p.program, p.as("desk", "status", "--timeout", "30s")...)
	if err != nil {
		return err
	}
	secret, err := os.ReadFile(p.name + ".secret")
	p.url, p.secret = status.URL, strings.TrimSpace(string(secret))
	return err
}

// stopDesk also passes for an old desk that has ended by itself, since new nodes turned it away.
func (p *party) stopDesk() error {
	if p.process == nil {
		return nil
	}
	_ = p.process.Process.Signal(os.Interrupt) // it fails only if the desk has ended
	overdue := time.AfterFunc(30*time.Second, func() { _ = p.process.Process.Kill() })
	_ = p.process.Wait()
	inTime := overdue.Stop()
	p.process = nil
	if !inTime {
		return fmt.Errorf("%s did not stop", p.name)
	}
	return nil
}

func (p *party) kill() {
	if p.process != nil {
		_ = p.process.Process.Kill() // it fails only if the desk has ended
		_ = p.process.Wait()
	}
}

func (p *party) balance() (int, error) {
	answer, err := ask[struct{ Balances map[string]string }](p.program, p.as("balance")...)
	amount, _ := strconv.Atoi(answer.Balances[asset]) // no entry is 0
	return amount, err
}

// A line is a note in an inbox or a statement.
type line struct {
	NoteID                                string `json:"note_id"`
	Number                                int
	Kind, Amount, Memo, Counterparty, Ref string
	Waiting                               bool
}

func (p *party) inbox(flags ...string) ([]line, error) {
	return list[line](p.program, append([]string{"inbox", "--key", p.key(), "--timeout", "30s"}, flags...)...)
}

// An answer is what a command or a desk's API said of a transfer.
type answer struct {
	Outcome, ID, Code, Error, Ref string
	NoteID                        string `json:"note_id"`
}

// pay goes through the API of a running desk, and otherwise runs verb. With no id, the command draws one.
func (p *party) pay(verb, id, to string, amount int, memo string, flags ...string) (answer, error) {
	if p.process != nil {
		return p.post(map[string]string{"id": id, "to": to, "amount": strconv.Itoa(amount), "asset": asset, "memo": memo})
	}
	args := p.as(verb, "--to", to, "--amount", strconv.Itoa(amount), "--asset", asset, "--memo", memo)
	if id != "" {
		args = append(args, "--id", id)
	}
	return ask[answer](p.program, append(args, flags...)...)
}

var api = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func (p *party) post(order map[string]string) (a answer, err error) {
	body, err := json.Marshal(order)
	if err != nil {
		return a, err
	}
	request, err := http.NewRequest(http.MethodPost, p.url+"/v1/payments", bytes.NewReader(body))
	if err != nil {
		return a, err
	}
	request.Header.Set("Authorization", "Bearer "+p.secret)
	response, err := api.Do(request)
	if err != nil {
		return a, err
	}
	err = errors.Join(json.NewDecoder(response.Body).Decode(&a), response.Body.Close())
	switch response.StatusCode {
	case http.StatusOK:
		a.Outcome = saved
		return a, err
	case http.StatusUnprocessableEntity:
		a.Outcome = refused
	}
	return a, errors.Join(err, fmt.Errorf("%s: %s: %s", p.name, a.Code, a.Error))
}
