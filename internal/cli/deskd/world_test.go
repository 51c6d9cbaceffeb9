package deskd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

var spec = sync.OnceValue(func() *openapi3.T { return try.Value(openapi3.NewLoader().LoadFromData(openAPI)) })

// A world is five real operators, an account of two desks, and a bank whose notes the desks credit.
type world struct {
	testing.TB
	*testnet.Cluster
	client           *client.Client
	key, other, bank client.Key
}

func newWorld(t testing.TB, changes ...func(*node.Config)) *world {
	try.Long(t)
	w := &world{TB: t, Cluster: testnet.Start(5, changes...), key: client.GenerateKey(), other: client.GenerateKey(), bank: client.GenerateKey()}
	t.Cleanup(w.Close)
	w.client = w.Client(client.Options{Timeout: time.Minute})
	t.Cleanup(w.client.Close)
	account := &client.Account{Partitions: []client.Address{w.key.Address(), w.other.Address()}}
	for _, key := range []client.Key{w.key, w.other} {
		w.send(w.bank, key, 1000)
		w.join(key, account)
	}
	return w
}

// join makes a key a desk, which credits the deposits that wait.
func (w *world) join(key client.Key, account *client.Account) {
	writer := try.Value(w.client.OpenWriter(w.Context(), key, client.WriterOptions{
		Recovery: client.GenerateKey().Address(), Account: account, KeepNothing: true, // as the commands do
		Credit: &client.Policy{Senders: []client.Address{w.bank.Address()}},
	}))
	try.OK(w, errors.Join(writer.Claim(w.Context()), writer.Receive(w.Context()), writer.Close()))
}

func usd(to client.Key, amount uint64) client.Payment {
	return client.Payment{To: to.Address(), Asset: "USD", Amount: amount}
}

func (w *world) send(from, to client.Key, amount uint64) {
	try.OK(w, w.client.SendNotes(w.Context(), try.Value(client.Seal(w.Network, from, usd(to, amount))))[0].Err)
}

// A running is a desk of a world.
type running struct {
	*Remote
	w     *world
	ended func() error
}

func (w *world) config(state string) Config {
	return Config{Client: w.client, Timeout: time.Minute, Key: w.key, Writer: client.WriterOptions{State: state, Credit: &client.Policy{Senders: []client.Address{w.bank.Address()}}},
		Listen: "127.0.0.1:0", SecretFile: filepath.Join(state, "secret"),
		Board: NewBoard(w.Network, w.key.Address(), state), Log: slog.New(slog.DiscardHandler)}
}

func (w *world) run(cfg Config) *running {
	w.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	ready, ended := make(chan struct{}), make(chan error, 1)
	cfg.Ready = func(Endpoint, Info) { close(ready) }
	go func() { ended <- Run(ctx, cfg) }()
	select {
	case <-ready:
	case err := <-ended:
		w.Fatal("the desk ended:", err)
	}
	d := &running{try.Value(cfg.Board.Find(ctx)), w, sync.OnceValue(func() error { return <-ended })}
	w.Cleanup(func() { cancel(); _ = d.ended() })
	return d
}

func (w *world) start() *running { return w.run(w.config(w.TempDir())) }

// ask makes a request, and checks the status, and that the exchange is as the description says.
// Headers are pairs of name and value.
func (d *running) ask(status int, route, body string, headers ...string) (fields map[string]any) {
	d.w.Helper()
	method, path, _ := strings.Cut(route, " ")
	request := try.Value(http.NewRequest(method, d.URL+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+d.Secret)
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response := try.Value(http.DefaultClient.Do(request))
	text := try.Value(io.ReadAll(response.Body))
	try.OK(d.w, response.Body.Close())
	if response.StatusCode != status {
		d.w.Fatalf("%s %.200s %v: got %s %s, want %d", route, body, headers, response.Status, text, status)
	}
	request.Body = try.Value(request.GetBody())
	d.w.conforms(request, response, text)
	_ = json.Unmarshal(text, &fields) // not every answer is one object
	return fields
}

func (w *world) conforms(request *http.Request, response *http.Response, text []byte) {
	w.Helper()
	route, _, err := try.Value(legacy.NewRouter(spec())).FindRoute(request)
	try.OK(w, err)
	stream := response.Header.Get("Content-Type") == "application/x-ndjson"
	options := &openapi3filter.Options{IncludeResponseStatus: true, ExcludeResponseBody: stream, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{Request: request, Route: route, Options: options}
	if response.StatusCode == http.StatusOK {
		try.OK(w, openapi3filter.ValidateRequest(w.Context(), input))
	}
	try.OK(w, openapi3filter.ValidateResponse(w.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(text)), Options: options}))
	if stream {
		schema := route.Operation.Responses.Status(response.StatusCode).Value.Content.Get("application/x-ndjson").Schema.Value
		for line := range bytes.Lines(text) {
			var event any
			try.OK(w, errors.Join(json.Unmarshal(line, &event), schema.VisitJSON(event)))
		}
	}
}

func (w *world) order(id, amount string) string {
	return `{"id":"` + id + `","to":"` + w.other.Address().String() + `","amount":"` + amount + `","asset":"USD"}`
}

func (d *running) expectBalance(want uint64) {
	d.w.Helper()
	state, _, err := d.Balance(d.w.Context())
	try.OK(d.w, err)
	if got := state.Balances.Of("USD"); !got.Equals64(want) {
		d.w.Fatalf("the balance is %v, want %d", got, want)
	}
}

// awaitMetric waits until /metrics has this line.
func (d *running) awaitMetric(line string) {
	d.w.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		body := try.Value(d.open(d.w.Context(), http.MethodGet, "/metrics", nil))
		text := string(try.Value(io.ReadAll(body)))
		try.OK(d.w, body.Close())
		if strings.Contains(text, "\n"+line+"\n") {
			return
		}
		if time.Now().After(end) {
			d.w.Fatalf("the metrics lack %q:\n%s", line, text)
		}
	}
}
