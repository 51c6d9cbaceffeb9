// Package deskd runs a desk or a bank: a long-lived writer that consumes notes as they
// arrive, and serves the local HTTP API that openapi.json describes. It also
// holds the client through which commands reach a running desk.
package deskd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/localapi"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/pause"
)

const (
	handoverWait = 500 * time.Millisecond // for a desk that need not stop, since the claim fences it
	rivalCheck   = time.Second
	warnEvery    = 10 * time.Minute
	goodbyeWait  = 200 * time.Millisecond // for the last answers to leave
)

// ErrNoAccount reports a key whose chain is not bound to an account.
var ErrNoAccount = errors.New("this key has not joined an account")

// Config says how to run a desk.
type Config struct {
	Client     *client.Client
	Timeout    time.Duration // the client's
	Key        client.Key
	Writer     client.WriterOptions // the desk sets OnSign, OnCommit and KeepUnhandled
	Listen     string               // a loopback host:port
	Admin      string               // a host:port for health and metrics alone; empty for none
	SecretFile string               // made if it is missing
	Board      Board                // the first folder must be writable
	Log        *slog.Logger
	Statement  Statement            // serves GET /v1/statement
	Ready      func(Endpoint, Info) // called once the desk is the writer, and serves
	// ReadSecretFile, if set, has a second secret, which allows only GET.
	ReadSecretFile string
	Limits         []client.Limit
	// Announce, if set, is called just before Ready. With confirm it can learn whether the desk is still the writer.
	Announce func(confirm func(context.Context) error)
	// MaxHistory bounds the stored events that are handled, in bytes, so that the state folder stops growing with them.
	// It is off by default, since they are the only copy of the memos. Set it if the software keeps
	// its own record of what it handles. See journal/desk-service.md.
	MaxHistory uint64

	TokenExpires format.Expiry // the client's
}

type desk struct {
	Config
	api
	earlier client.Presence // as announced when this desk began
	pins    []pin
	signed  signedSet
	hints   rate.Sometimes
	assets  int // how many the last commit left

	nearLimit, atLimit rate.Sometimes
}

// Run takes over the key's partition, and serves until ctx ends, the API is
// told to stop, or a newer writer takes over, which is client.ErrFenced.
func Run(ctx context.Context, cfg Config) error {
	d := &desk{Config: cfg, hints: rate.Sometimes{Interval: 10 * time.Second}}
	d.nearLimit.Interval, d.atLimit.Interval = warnEvery, warnEvery
	d.writeStatement = cfg.Statement
	d.monitor = newMonitor(&d.api, cfg.TokenExpires)
	d.stopped, d.stop = context.WithCancel(ctx)
	defer d.stop()
	if err := d.run(d.stopped); d.stopped.Err() == nil || !errors.Is(err, context.Cause(d.stopped)) {
		return err
	}
	return nil
}

func (d *desk) run(ctx context.Context) (err error) {
	d.Writer.Began = cmp.Or(d.Writer.Began, time.Now())
	if err := d.check(ctx); err != nil {
		return err
	}
	defer func() {
		for _, p := range d.pins {
			p.remove()
		}
	}()
	if err := d.relieve(ctx); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", d.Listen)
	if err != nil {
		return fmt.Errorf("open the API's port: %w", err)
	}
	defer func() { _ = listener.Close() }()
	if d.Admin != "" {
		stop, err := d.monitor.admin.Open(d.Admin, d.Log)
		if err != nil {
			return err
		}
		defer stop()
	}
	d.Writer.OnSign = d.signed.add
	d.Writer.OnCommit = d.committed
	d.Writer.KeepUnhandled = true
	if err := d.takeOver(ctx); err != nil {
		return err
	}
	d.till = LocalTill{d.writer, d.Client.Network(), new(web.WalletPages)}
	d.monitor.heard()
	return d.serve(ctx, listener)
}

// takeOver makes the desk its chain's writer.
//
// A writer gives way to a claim that was made after it began, but a dead writer's looks like that if its clock ran ahead.
// A desk that really started later announces itself. If none has, this one begins again, which puts it after that claim.
func (d *desk) takeOver(ctx context.Context) error {
	err := d.openWriter(ctx)
	if !errors.Is(err, client.ErrFenced) || d.writer.HasClaimed() {
		return err
	}
	asked := time.Now()
	if now, unknown := d.Client.Presence(ctx, d.Key); unknown != nil || now.Host != "" && now != d.earlier {
		return cmp.Or(unknown, err)
	}
	d.Writer.Began = asked
	return d.openWriter(ctx)
}

func (d *desk) openWriter(ctx context.Context) (err error) {
	options := d.Writer
	var stated atomic.Bool // whom to credit, which low disks record only with the first note
	stated.Store(options.Accept != nil || options.Credit != nil || options.Bank)
	if options.ChoosePolicy != nil {
		options.ChoosePolicy = func(recorded *client.Policy) *client.Policy {
			chosen := d.Writer.ChoosePolicy(recorded)
			stated.Store(chosen != nil)
			return chosen
		}
	}
	d.writer, err = d.Client.OpenWriter(ctx, d.Key, options)
	if err != nil {
		return err
	}
	if err := d.claim(ctx, stated.Load); err != nil {
		return errors.Join(err, d.writer.Close())
	}
	return nil
}

// claim fails if the desk would not know whom to credit.
func (d *desk) claim(ctx context.Context, stated func() bool) error {
	if err := d.writer.SetLimits(d.Limits); err != nil {
		return err
	}
	if err := d.writer.Claim(ctx); err != nil {
		return err
	}
	policy, err := d.writer.Policy()
	if err == nil && policy == nil && !stated() {
		return client.ErrNoPolicy
	}
	return err
}

// check finds what would stop this desk, before it stops another.
func (d *desk) check(ctx context.Context) (err error) {
	if err := localapi.CheckListen(d.Listen); err != nil {
		return invalid(err)
	}
	if err := localapi.CheckAddress(d.Admin); d.Admin != "" && err != nil {
		return invalid(err)
	}
	head, err := d.Client.Head(ctx, d.Key, d.Key.Address())
	if err != nil {
		return err
	}
	if err := d.checkRole(ctx, head.Account); err != nil {
		return err
	}
	d.info = Info{Address: d.Key.Address(), Account: head.Account, Bank: d.Writer.Bank}
	d.earlier, err = d.Client.Presence(ctx, d.Key)
	if err != nil {
		return err
	}
	d.secret, err = localapi.LoadSecret(d.SecretFile)
	if err == nil && d.ReadSecretFile != "" {
		d.readSecret, err = localapi.LoadSecret(d.ReadSecretFile)
	}
	if err == nil && d.readSecret == d.secret {
		err = errors.New("the secret that only reads is the one that pays: name a new file for it")
	}
	if err != nil {
		return invalid(err)
	}
	return nil
}

// checkRole fails unless the key is a desk's, or a bank's if Writer.Bank is set.
func (d *desk) checkRole(ctx context.Context, account client.Hash) error {
	switch joined := account != (client.Hash{}); {
	case !d.Writer.Bank && !joined:
		return ErrNoAccount
	case !d.Writer.Bank:
		return nil
	case joined:
		return invalid(errors.New("this key is a member of a treasury, and a bank's service needs one that is not"))
	}
	is, err := d.Client.EverBank(ctx, d.Key.Address())
	if err == nil && !is {
		return client.ErrNotBank
	}
	return err
}

// relieve takes this machine's place on the board, and asks the desk that held it to stop.
func (d *desk) relieve(ctx context.Context) error {
	brief, cancel := context.WithTimeout(ctx, handoverWait)
	defer cancel()
	earlier, _ := d.Board.Find(brief) // one that is still starting is left to the claim
	if earlier != nil {
		if err := d.tryPorts(earlier); err != nil {
			return err
		}
	}
	for i, dir := range d.Board {
		if p, err := pinTo(ctx, dir); err == nil {
			d.pins = append(d.pins, p)
		} else if i == 0 {
			return err
		} else {
			d.Log.Warn("commands with another --state will not find this desk, and would fence it", "error", err)
		}
	}
	if earlier == nil {
		return nil
	}
	d.Log.Info("asking the running desk to stop", "pid", earlier.PID)
	if earlier.State == d.Writer.State {
		return earlier.Stop(ctx)
	}
	_ = earlier.Stop(brief)
	return nil
}

// tryPorts fails if this desk could not have its ports even once the earlier one has stopped.
func (d *desk) tryPorts(earlier *Remote) error {
	port := func(address string) string { return address[strings.LastIndex(address, ":")+1:] }
	for _, address := range []string{d.Listen, d.Admin} {
		if address == "" || port(address) == port(earlier.URL) || port(address) == port(earlier.Admin) {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("open a port, before stopping the running desk: %w", err)
		}
		_ = listener.Close()
	}
	return nil
}

func (d *desk) serve(ctx context.Context, listener net.Listener) error {
	server := localapi.NewServer(d.handler(), d.Log)
	d.monitor.admin.Serving.Store(true)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.Serve(listener) })
	group.Go(func() error { return d.writer.Follow(ctx) })
	group.Go(func() error { return d.watchForRival(ctx) })
	group.Go(func() error { d.publishRefusals(ctx); return nil })
	if d.MaxHistory > 0 {
		group.Go(func() error { return d.writer.LimitEvents(ctx, d.MaxHistory) })
	}
	group.Go(func() error { return d.announce("http://" + listener.Addr().String()) })
	<-ctx.Done()
	d.monitor.admin.Serving.Store(false)
	closeErr := d.writer.Close() // which answers the open payments
	goodbye, cancel := context.WithTimeout(context.Background(), goodbyeWait)
	defer cancel()
	_, _ = server.Shutdown(goodbye), server.Close() // callers that are cut off repeat their requests
	_ = group.Wait()
	if closeErr != nil {
		return closeErr
	}
	return context.Cause(ctx)
}

func (d *desk) announce(url string) error {
	endpoint := Endpoint{url, d.SecretFile, d.Writer.State, os.Getpid()}
	for _, p := range d.pins {
		if err := p.post(notice{endpoint, d.secret, d.Timeout, d.Admin}); err != nil {
			return err
		}
	}
	info := d.info
	info.Number = d.writer.State().Number
	if d.Announce != nil {
		d.Announce(d.writer.Confirm)
	}
	d.Ready(endpoint, info)
	return nil
}

// publishRefusals tries until it is done. What stops the writer stops the desk anyway.
func (d *desk) publishRefusals(ctx context.Context) {
	for d.writer.PublishRefusals(ctx) != nil {
		if !pause.For(ctx, d.Timeout) {
			return
		}
	}
}

// watchForRival stops an idle desk that has been replaced. It would otherwise
// learn that only from its next write, and until then serve old balances.
func (d *desk) watchForRival(ctx context.Context) error {
	var answeredFor uint64 // the last recovery
	for pause.For(ctx, rivalCheck) {
		head, err := d.Client.Head(ctx, d.Key, d.Key.Address()) // an outage is for the writer to outlast
		if err == nil || errors.Is(err, client.ErrBusy) {       // a busy network is not a lost one
			d.monitor.heard()
		}
		if err == nil && !d.signed.mayHold(head.Number, head.Hash(d.Client.Network())) && head.Number > d.writer.State().Number {
			return client.ErrFenced
		}
		if mark, err := d.Client.RecoveryMark(ctx, d.Key); err == nil && mark > answeredFor {
			if d.writer.Confirm(ctx) == nil { // a new claim stops a writer that must be reconciled
				answeredFor = mark
			}
		}
		d.mentionFull() // here, since a desk that is full may commit nothing
	}
	return nil
}

func (d *desk) committed(e *client.Event) {
	d.signed.committed(e.Number)
	d.monitor.count(e)
	d.mentionOddNotes(e)
	d.mentionUnhandled()
}

const sayHandled = "have the software PUT /v1/bookmark once it has handled an event"

// mentionFull says, now and then, that the desk has stopped consuming.
func (d *desk) mentionFull() {
	if u := d.writer.Unhandled(); u.Full {
		d.atLimit.Do(func() {
			d.Log.Error(client.ErrUnhandled.Error()+"; "+sayHandled, "kept", u.Notes)
		})
	}
}

// mentionUnhandled warns, now and then, that the room for unhandled notes runs out.
func (d *desk) mentionUnhandled() {
	if u := d.writer.Unhandled(); u.Notes > 0 && u.Bytes > u.Limit/2 {
		d.nearLimit.Do(func() {
			d.Log.Warn("unhandled notes fill over half of what operators keep for a standby; "+sayHandled, "kept", u.Notes)
		})
	}
}

// isOdd reports a note that was not credited, though its sender may have meant it to be.
func isOdd(note *client.Incoming) bool {
	return note.Discarded != "" && !note.PassedOn() && !note.Settles() && note.Kind != client.KindAdvice
}

// mentionOddNotes logs, now and then, what a person should look at.
func (d *desk) mentionOddNotes(e *client.Event) {
	for i := range e.Received {
		if note := &e.Received[i]; isOdd(note) {
			d.hints.Do(func() {
				d.Log.Warn("consumed a note without crediting it; the statement lists all such",
					"from", note.From, "note", note.ID, "reason", note.Discarded, "returned", note.Returned)
			})
			break
		}
	}
	if len(e.Balances) != d.assets {
		d.assets = len(e.Balances)
		if names := e.Balances.Lookalikes(); names != nil {
			d.Log.Warn("two assets' names differ only in case, and each has its own balance", "assets", names)
		}
	}
}
