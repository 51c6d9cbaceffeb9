// Package issuer signs wallets up. It serves a local HTTP API that issues tokens under
// an operator's delegation. It stores nothing, so several may run with one key.
package issuer

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"noterelay.example/noterelay/internal/cli/localapi"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
)

// MaxAddresses is how many tokens one request may ask for.
const MaxAddresses = 10_000

// maxBody fits that many addresses, however they are indented.
const maxBody = 128 * MaxAddresses

// An Issuer is the API's handler.
type Issuer struct {
	Network    *format.Network
	Key        format.Key
	Delegation format.Delegation
	Life       time.Duration // of a token
	Secret     string
	Now        func() time.Time
}

var errExpired = errors.New("the delegation has expired: ask its operator for a new one, from 'noterelay token delegate'")

// Check returns why the issuer's tokens would not work.
func (i *Issuer) Check() error {
	switch d := &i.Delegation; {
	case d.Issuer != i.Key.Address():
		return fmt.Errorf("the delegation is for %v, and the key is another", d.Issuer)
	case d.Expires.Passed(i.Now()):
		return errExpired
	}
	return i.Delegation.Verify(i.Network)
}

type request struct {
	Addresses []string `json:"addresses"`
}

type issued struct {
	Address format.Address `json:"address"`
	ID      string         `json:"id"`
	Token   format.Token   `json:"token"`
	Expires time.Time      `json:"expires"`
}

func (i *Issuer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	localapi.SetHeaders(w)
	switch route := r.Method + " " + r.URL.Path; {
	case localapi.FromWebPage(r):
		fail(w, http.StatusForbidden, "forbidden", errors.New("the API serves programs on this machine, not web pages"))
	case i.Delegation.Expires.Passed(i.Now()):
		fail(w, http.StatusServiceUnavailable, "expired", errExpired)
	case route == "GET /healthz":
		w.WriteHeader(http.StatusNoContent)
	case !localapi.Shows(r, i.Secret):
		w.Header().Set("WWW-Authenticate", "Bearer")
		fail(w, http.StatusUnauthorized, "unauthorized", errors.New("send the header 'Authorization: Bearer SECRET', with the contents of the secret file"))
	case route == "POST /v1/tokens":
		i.issue(w, r)
	default:
		fail(w, http.StatusNotFound, "not_found", errors.New("the operations are POST /v1/tokens and GET /healthz"))
	}
}

func (i *Issuer) issue(w http.ResponseWriter, r *http.Request) {
	holders, err := readHolders(w, r)
	if err != nil {
		fail(w, http.StatusBadRequest, "invalid", err)
		return
	}
	expires, tokens := format.ExpiryAt(i.Now().Add(i.Life)), make([]issued, len(holders))
	for n, holder := range holders {
		token := i.Delegation.Issue(i.Network, i.Key, holder, expires)
		tokens[n] = issued{holder, hex.EncodeToString(token.ID[:]), token, token.Expires.Time()}
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"tokens": tokens}) // fails only if the caller has gone
}

func readHolders(w http.ResponseWriter, r *http.Request) ([]format.Address, error) {
	var body request
	if err := localapi.ReadBody(w, r, maxBody, &body); err != nil {
		return nil, err
	}
	if len(body.Addresses) < 1 || len(body.Addresses) > MaxAddresses {
		return nil, fmt.Errorf(`give 1 to %d "addresses", not %d`, MaxAddresses, len(body.Addresses))
	}
	holders := make([]format.Address, len(body.Addresses))
	for n, text := range body.Addresses {
		var err error
		holders[n], err = ParseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("addresses[%d]: %w", n, err)
		}
	}
	return holders, nil
}

// ParseAddress reads the address of a holder or an issuer. It refuses a weak key, for which anyone can sign.
func ParseAddress(text string) (format.Address, error) {
	address, err := format.ParseAddress(text)
	if err != nil {
		return address, err
	}
	return address, seal.CheckAddress(address)
}

func fail(w http.ResponseWriter, status int, code string, err error) {
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]string{"code": code, "error": err.Error()}) // fails only if the caller has gone
}
