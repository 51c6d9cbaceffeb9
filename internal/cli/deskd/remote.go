package deskd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/pause"
)

// A Remote calls a running desk's API.
type Remote struct {
	notice
	lockFile string
}

// patience outlasts the desk's own attempts, so that its answer is heard.
func (r *Remote) patience() time.Duration { return r.Timeout + 2*time.Second }

// A failure is the desk's answer to a request that failed.
type failure struct{ answer }

func (f *failure) Error() string { return f.answer.Error }

func (f *failure) Is(target error) bool {
	for _, kind := range failures {
		if kind.Is == target {
			return kind.Code == f.Code || kind.Code == f.Outcome
		}
	}
	return false
}

func (r *Remote) open(ctx context.Context, method, path string, body any) (io.ReadCloser, error) {
	var text bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&text).Encode(body); err != nil {
			return nil, err
		}
	}
	return r.send(ctx, method, path, "application/json", &text)
}

func (r *Remote) send(ctx context.Context, method, path, kind string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, r.URL+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.Secret)
	request.Header.Set("Content-Type", kind)
	request.Header.Set("Prefer", preferUnchecked) // a statement compares them with the chain
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		if method == http.MethodGet { // anything else may have taken effect
			err = fmt.Errorf("%w%.0w", err, client.ErrUnreachable)
		}
		return nil, fmt.Errorf("the desk (process %d) did not answer: %w", r.PID, err)
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }()
	var f failure
	if err := json.NewDecoder(response.Body).Decode(&f.answer); err != nil {
		return nil, fmt.Errorf("the desk answered %s: %w", response.Status, err)
	}
	return nil, &f
}

func (r *Remote) call(ctx context.Context, method, path string, body, result any) error {
	ctx, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	response, err := r.open(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer func() { _ = response.Close() }()
	if result == nil {
		return nil
	}
	return json.NewDecoder(response).Decode(result)
}

// Pay is client.Writer.Pay at the desk.
func (r *Remote) Pay(ctx context.Context, id string, p client.Payment) (client.Result, error) {
	if !utf8.ValidString(id) { // JSON would make it another id
		if r.Knows(ctx, id) {
			return client.Result{}, fmt.Errorf("%w: the id was used before, and is not UTF-8, so stop the desk to repeat it", client.ErrInDoubt)
		}
		return client.Result{}, invalid(fmt.Errorf("the id %+q %w", id, keyed.CheckSpelling(id)))
	}
	return r.write(ctx, "/v1/payments", order{id, terms{p.To.String(), strconv.FormatUint(p.Amount, 10), p.Asset, MemoOf(p.Memo)}})
}

// write makes a request that has one of the three outcomes.
func (r *Remote) write(ctx context.Context, path string, body any) (client.Result, error) {
	result, _ := r.change(ctx, http.MethodPost, path, body)
	return result, result.Err
}

// change is write with any method. It also returns what a request about a trade has done.
func (r *Remote) change(ctx context.Context, method, path string, body any) (client.Result, Dealt) {
	var saved answer
	err := r.call(ctx, method, path, body, &saved)
	result := client.Result{Outcome: client.Saved, NoteID: saved.NoteID, Number: saved.Number, Ref: saved.Ref}
	if f, answered := errors.AsType[*failure](err); answered {
		result = client.Result{Outcome: client.InDoubt, NoteID: f.NoteID, Err: err}
		if errors.Is(err, client.ErrRefused) {
			result.Outcome = client.Refused
		}
	} else if err != nil {
		result = client.Result{Outcome: client.InDoubt, Err: fmt.Errorf("%w: %w", client.ErrInDoubt, err)}
	}
	return result, saved.Dealt
}

// Knows reports whether the desk says that it has paid or refused an id, or works on it.
func (r *Remote) Knows(ctx context.Context, id string) bool {
	return r.call(ctx, http.MethodGet, "/v1/payments?id="+url.QueryEscape(id), nil, nil) == nil
}

// IsCutOff reports whether the desk says that it is not healthy.
func (r *Remote) IsCutOff(ctx context.Context) bool {
	_, answered := errors.AsType[*failure](r.call(ctx, http.MethodGet, "/healthz", nil, nil))
	return answered
}

// Info asks the desk about itself.
func (r *Remote) Info(ctx context.Context) (info Info, err error) {
	err = r.call(ctx, http.MethodGet, "/v1/desk", nil, &info)
	return info, err
}

// Balance returns the desk's committed state, and what it has in suspense, or nil.
func (r *Remote) Balance(ctx context.Context) (client.State, *Suspense, error) {
	var told holdings
	if err := r.call(ctx, http.MethodGet, "/v1/balances", nil, &told); err != nil {
		return client.State{}, nil, err
	}
	state := client.State{Number: told.Number, MayBeOld: told.MayBeOld}
	for _, asset := range slices.Sorted(maps.Keys(told.Balances)) {
		amount, err := uint128.FromString(told.Balances[asset])
		if err != nil {
			return client.State{}, nil, err
		}
		state.Balances = append(state.Balances, client.Balance{Asset: asset, Amount: amount})
	}
	return state, told.Suspense, nil
}

// EndPeriod is client.Writer.EndPeriod at the desk, which does that for any statement with an end.
func (r *Remote) EndPeriod(ctx context.Context, end time.Time) error {
	period := url.Values{"from": {end.Add(-time.Millisecond).Format(time.RFC3339Nano)}, "to": {end.Format(time.RFC3339Nano)}}
	return r.call(ctx, http.MethodGet, "/v1/statement?"+period.Encode(), nil, nil)
}

// SetBookmark is client.Writer.SetBookmark at the desk.
func (r *Remote) SetBookmark(ctx context.Context, number uint64) error {
	return r.call(ctx, http.MethodPut, "/v1/bookmark", bookmark{&number}, nil)
}

// SetCursor is client.Writer.SetCursor at the desk.
func (r *Remote) SetCursor(ctx context.Context, number uint64) error {
	return r.call(ctx, http.MethodPut, "/v1/cursor", bookmark{&number}, nil)
}

// Events yields the committed events after a number. With follow, it ends only when the desk or ctx does.
func (r *Remote) Events(ctx context.Context, after uint64, follow bool) iter.Seq2[*Event, error] {
	return func(yield func(*Event, error) bool) {
		stream, err := r.open(ctx, http.MethodGet, fmt.Sprintf("/v1/events?after=%d&follow=%t", after, follow), nil)
		if err != nil {
			yield(nil, err)
			return
		}
		defer func() { _ = stream.Close() }()
		for lines := json.NewDecoder(stream); ; {
			event := new(Event)
			if err := lines.Decode(event); err == io.EOF || !yield(event, err) || err != nil {
				return
			}
		}
	}
}

// Stop asks the desk to stop, and waits until it has let go of its port and its state.
func (r *Remote) Stop(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.patience())
	defer cancel()
	err := r.call(ctx, http.MethodPost, "/v1/stop", nil, nil) // fails for one that is stopping already
	for held(r.lockFile) {
		if !pause.For(ctx, pollEvery) {
			return errors.Join(fmt.Errorf("the desk has not stopped: end process %d", r.PID), err)
		}
	}
	return nil
}
