package deskd

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/localapi"
)

//go:embed openapi.json
var openAPI []byte

// maxBody fits the longest memo with every byte escaped, and the rest of the longest batch.
const maxBody = 6*client.MaxMemo + 4096 + 512*client.MaxBatch

// Open requests to pay count their bodies and requestBytes each, up to maxOpenBytes in all.
const (
	requestBytes = 8 << 10
	maxOpenBytes = 64 << 20
)

// An api serves one writer over HTTP.
type api struct {
	writer  *client.Writer
	info    Info
	till    LocalTill
	secret  string
	stop    func()
	stopped context.Context
	monitor *monitor

	writeStatement Statement
	readSecret     string // empty if there is none

	openBytes atomic.Int64
	payout    sync.Mutex
}

// A handler writes its reply, or returns an error for fail.
type handler func(http.ResponseWriter, *http.Request) error

// unguarded lists the routes that need no secret. They tell no amounts, and a monitor that held the secret could spend.
var unguarded = map[string]bool{"GET /openapi.json": true, "GET /healthz": true, "GET /metrics": true}

func (a *api) routes() map[string]handler {
	return map[string]handler{
		"GET /openapi.json": describe,
		"GET /healthz":      a.health,
		"GET /metrics":      a.metrics,
		"GET /v1/desk":      reading(a.desk),
		"POST /v1/payments": a.limited(a.pay),
		"POST /v1/batches":  a.limited(a.payAll),
		"POST /v1/payouts":  a.payFile,
		"POST /v1/recalls":  a.limited(a.recall),
		"POST /v1/offers":   a.limited(a.offer),
		"GET /v1/offers":    reading(a.offers),
		"PATCH /v1/offers":  a.limited(a.reprice),
		"DELETE /v1/offers": a.limited(a.cancel),
		"POST /v1/takes":    a.limited(a.take),
		"POST /v1/requests": reading(a.request),
		"GET /v1/requests":  reading(a.sale),
		"POST /v1/refunds":  a.limited(a.refund),
		"GET /v1/payments":  a.lookUp,
		"GET /v1/balances":  reading(a.balances),
		"GET /v1/suspense":  reading(a.suspense),
		"POST /v1/suspense": a.settle,
		"GET /v1/events":    a.events,
		"GET /v1/statement": reading(a.statement),
		"PUT /v1/bookmark":  a.setPlace((*client.Writer).SetBookmark, (*client.Writer).Bookmark),
		"PUT /v1/cursor":    a.setPlace((*client.Writer).SetCursor, (*client.Writer).Cursor),
		"POST /v1/stop":     a.shutDown,

		"POST /v1/deposits":    a.banking(a.deposit),
		"POST /v1/settlements": a.banking(a.settlePayout),
		"POST /v1/returns":     a.banking(a.returnPayout),
	}
}

// reading is for a handler that changes nothing. To its caller, a writer that has ended is an outage.
func reading(handle handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		err := handle(w, r)
		if errors.Is(err, client.ErrClosed) || errors.Is(err, os.ErrClosed) || errors.Is(err, client.ErrFenced) {
			return fmt.Errorf("the desk is stopping, so ask the next one: %w%.0w", err, client.ErrUnreachable)
		}
		return err
	}
}

func (a *api) handler() http.Handler {
	mux, routes := http.NewServeMux(), a.routes()
	routes["/"] = func(http.ResponseWriter, *http.Request) error { return errNotFound }
	for route, handle := range routes {
		mux.HandleFunc(route, func(w http.ResponseWriter, r *http.Request) {
			localapi.SetHeaders(w)
			err := a.admit(r)
			if err == nil {
				err = handle(w, r)
			}
			if err != nil {
				fail(w, answer{}, err)
			}
		})
	}
	return mux
}

// admit keeps out web pages, and then checks the secret.
func (a *api) admit(r *http.Request) error {
	switch {
	case localapi.FromWebPage(r):
		return errForbidden
	case unguarded[r.Pattern] || localapi.Shows(r, a.secret):
		return nil
	case a.readSecret == "" || !localapi.Shows(r, a.readSecret):
		return errUnauthorized
	case r.Method != http.MethodGet:
		return errReadOnly
	}
	return nil
}

func reply(w http.ResponseWriter, value any) error {
	_ = json.NewEncoder(w).Encode(value) // fails only if the caller has gone
	return nil
}

func fail(w http.ResponseWriter, body answer, err error) {
	for _, kind := range failures {
		if kind.Matches(err) {
			body.Code, body.Error = kind.Code, err.Error()
			if kind.Is == errUnauthorized {
				w.Header().Set("WWW-Authenticate", "Bearer")
			}
			if errors.Is(err, client.ErrBusy) {
				w.Header().Set("Retry-After", "1")
			}
			w.WriteHeader(kind.HTTP)
			_ = reply(w, body)
			return
		}
	}
}

func invalid(err error) error { return fmt.Errorf("%w: %w", client.ErrInvalid, err) }

func readBody(w http.ResponseWriter, r *http.Request, value any) error {
	if err := localapi.ReadBody(w, r, maxBody, value); err != nil {
		return invalid(err)
	}
	return nil
}

func describe(w http.ResponseWriter, _ *http.Request) error {
	_, _ = w.Write(openAPI) // fails only if the caller has gone
	return nil
}

func (a *api) desk(w http.ResponseWriter, _ *http.Request) (err error) {
	info := a.info
	info.Bookmark, err = a.writer.Bookmark()
	if err != nil {
		return err
	}
	info.Cursor, err = a.writer.Cursor()
	if err != nil {
		return err
	}
	policy, err := a.writer.Policy()
	if err != nil {
		return err
	}
	if policy != nil {
		info.Credits, info.CreditsAnyone = policy.Senders, policy.Anyone
	}
	info.Number, info.Trimmed = a.writer.State().Number, a.writer.Trimmed()
	info.AwaitsBookmark = a.writer.Unhandled().Full
	return reply(w, info)
}

// confirmWithin is how long a read waits for the operators, before it answers from the desk's own state.
const confirmWithin = 3 * time.Second

// A currency says whether a standby may have changed what an answer tells.
type currency struct {
	MayBeOld bool `json:"may_be_old,omitempty"`
}

func (a *api) currency(r *http.Request) currency {
	return currency{a.writer.CheckCurrentWithin(r.Context(), confirmWithin) != nil}
}

// checkReached keeps a desk from calling a number invalid that its standby may have committed.
func (a *api) checkReached(r *http.Request, number uint64) error {
	if head := a.writer.State().Number; number > head && a.currency(r).MayBeOld {
		return fmt.Errorf("this desk's last transition is %d, and it cannot tell whether a standby has gone on to %d%.0w", head, number, client.ErrUnreachable)
	}
	return nil
}

func (a *api) balances(w http.ResponseWriter, r *http.Request) error {
	checked := a.currency(r)
	state := a.writer.State()
	suspense, err := a.writer.Suspended()
	if err != nil {
		return err
	}
	return reply(w, holdings{stateOf(state.Number, state.Balances), SuspenseOf(suspense), checked})
}

// setPlace returns the handler that stores a place in the events, and answers with the one that then stands.
func (a *api) setPlace(set func(*client.Writer, uint64) error, get func(*client.Writer) (uint64, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var mark bookmark
		if err := readBody(w, r, &mark); err != nil {
			return err
		}
		if mark.Number == nil {
			return invalid(errors.New(`"number" is missing`))
		}
		if err := a.checkReached(r, *mark.Number); err != nil {
			return err
		}
		if err := set(a.writer, *mark.Number); err != nil {
			return err
		}
		standing, err := get(a.writer)
		if err != nil {
			return err
		}
		return reply(w, bookmark{&standing})
	}
}

func (a *api) shutDown(w http.ResponseWriter, _ *http.Request) error {
	a.stop()
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// A list of events has no place for a currency, so a header has it. A caller that asks the operators itself can skip the wait for that.
const mayBeOldHeader, preferUnchecked = "May-Be-Old", "unchecked-events"

func (a *api) events(w http.ResponseWriter, r *http.Request) error {
	after, follow, err := eventQuery(r)
	if err != nil {
		return invalid(err)
	}
	if err := a.checkReached(r, after); err != nil {
		return err
	}
	if !follow && r.Header.Get("Prefer") != preferUnchecked && a.currency(r).MayBeOld {
		w.Header().Set(mayBeOldHeader, "true")
	}
	switch head, trimmed := a.writer.State().Number, a.writer.Trimmed(); {
	case after > head:
		return invalid(fmt.Errorf("after=%d is past the last committed transition, %d: is this the right desk?", after, head))
	case after < trimmed:
		return fmt.Errorf("%w: ask for after=%d or later", client.ErrTrimmed, trimmed)
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(a.stopped, cancel)()
	events := a.writer.Events(after)
	if follow {
		events = a.writer.Watch(ctx, after)
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	stream, lines := http.NewResponseController(w), json.NewEncoder(w)
	_ = stream.Flush() // a failure shows in the next write
	for event, err := range events {
		if err != nil && follow && (ctx.Err() != nil || a.writer.Err() != nil) {
			break
		}
		if err != nil || lines.Encode(EventOf(event)) != nil || stream.Flush() != nil {
			panic(http.ErrAbortHandler) // so that a list cut short cannot pass for a whole one
		}
	}
	return nil
}

func eventQuery(r *http.Request) (after uint64, follow bool, err error) {
	query, err := url.ParseQuery(r.URL.RawQuery)
	follow = true
	for name, values := range query {
		var bad error
		switch name {
		case "after":
			after, bad = strconv.ParseUint(values[0], 10, 64)
		case "follow":
			follow, bad = strconv.ParseBool(values[0])
		default:
			bad = errors.ErrUnsupported
		}
		if len(values) > 1 {
			err = fmt.Errorf("%.40q is given twice", name)
		} else if bad != nil {
			err = fmt.Errorf("%.40q=%.40q is not after=NUMBER or follow=false", name, values[0])
		}
	}
	return after, follow, err
}
