// Package localapi is what the desk's and the issuer's HTTP APIs share. Both
// serve programs on their own machine that hold a secret, and never web pages.
package localapi

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	strictjson "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/files/loopback"
	"noterelay.example/noterelay/internal/node/admin"
)

// CheckAddress refuses what is no host:port. Any other failure to listen may pass, as when a port is taken
// or an interface is not up yet, so a service must not report that as bad input, which nobody restarts.
func CheckAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil {
		return fmt.Errorf("%q is not a host and a port, such as 127.0.0.1:7500", address)
	}
	return nil
}

// CheckListen also refuses an address that other machines could reach.
func CheckListen(address string) error {
	if !loopback.Is(address) {
		return fmt.Errorf("the API has no TLS, so it listens on loopback only, such as 127.0.0.1:7500, and not on %q", address)
	}
	return CheckAddress(address)
}

// NewServer returns a server that bounds what a request's headers may cost, and the connections that have not shown the secret.
func NewServer(handler http.Handler, log *slog.Logger) *http.Server {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	// A program with one thread may open thousands of connections before it writes to any.
	admin.BoundStrangers(server, files.OpenLimit()/2, server.ReadHeaderTimeout)
	return server
}

// SetHeaders marks a reply as JSON that nobody may store.
func SetHeaders(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
}

// FromWebPage reports whether a page may have made the request, even one whose own name resolves to loopback.
func FromWebPage(r *http.Request) bool {
	site := r.Header.Get("Sec-Fetch-Site")
	return !loopback.Is(r.Host) || r.Header.Get("Origin") != "" || site != "" && site != "none"
}

// Shows reports whether the request bears the secret, and if so vouches for its connection.
func Shows(r *http.Request, secret string) bool {
	scheme, shown, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	shows := strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(shown), []byte(secret)) == 1
	if shows {
		admin.Vouch(r)
	}
	return shows
}

var errNoObject = errors.New("the body is not a JSON object")

// ReadBody reads a JSON object of at most limit bytes into value.
func ReadBody(w http.ResponseWriter, r *http.Request, limit int64, value any) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if err != nil {
		return fmt.Errorf("%w (the limit is %d bytes)", err, limit)
	}
	// Unlike encoding/json, this refuses a repeated name, a name in another case, and half of a
	// surrogate pair. Each would let two different requests be taken for one.
	err = strictjson.Unmarshal(body, value, strictjson.RejectUnknownMembers(true))
	wrong, understood := errors.AsType[*strictjson.SemanticError](err)
	switch {
	case err == nil:
		return checkNoNull(body)
	case !understood:
		return fmt.Errorf("the body is not one JSON object in UTF-8: %w", err)
	case errors.Is(err, strictjson.ErrUnknownName):
		return fmt.Errorf("%.40q is not a field of this request: names are in lower case", wrong.JSONPointer.LastToken())
	case wrong.JSONPointer == "":
		return errNoObject
	}
	return fmt.Errorf("%q has the wrong type or range: amounts and addresses are strings, such as \"125\", and a transition's number is a whole number", wrong.JSONPointer.LastToken())
}

// checkNoNull is for valid JSON. A null would pass for a field that is left out, which may mean "all of it".
func checkNoNull(body []byte) error {
	if !bytes.Contains(body, []byte("null")) {
		return nil
	}
	for tokens := jsontext.NewDecoder(bytes.NewReader(body)); ; {
		switch token, err := tokens.ReadToken(); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case token.Kind() != 'n':
		case tokens.StackDepth() == 0:
			return errNoObject
		default:
			return fmt.Errorf("%.80q is null: give it a value, or leave it out", strings.TrimPrefix(string(tokens.StackPointer()), "/"))
		}
	}
}
