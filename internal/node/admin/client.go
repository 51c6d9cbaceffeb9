package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/protocol/access"
)

// ErrUnreachable reports a node that is down, or not yet up.
var ErrUnreachable = errors.New("the node does not answer on its admin port")

// Holding is how far a node is from being safe to switch off.
type Holding struct {
	Operator   int  `json:"operator"`
	Shards     int  `json:"shards"`
	SafeToStop bool `json:"safe_to_stop"`
	Owes       bool `json:"owes_history,omitempty"`
	Unchecked  bool `json:"archive_unchecked,omitempty"` // so it may owe history without knowing
	Gateways   bool `json:"serves_gateways,omitempty"`

	Copy      outlook.Copy `json:"copy"`                // of all the operator's nodes; the fields above are about this one
	Advancing bool         `json:"advancing,omitempty"` // that copy lacks only a comparison, which is getting on

	ArchiveBytes uint64 `json:"archive_bytes,omitempty"`        // of that copy
	UnreadBytes  uint64 `json:"archive_unread_bytes,omitempty"` // which its check only listed
}

// A Wait says why a node cannot vote yet.
type Wait struct {
	For    []int  `json:"operators"`
	Text   string `json:"why"`
	Advice string `json:"what_to_do"`
}

// A Client talks to one node's admin port.
type Client struct{ Address, Secret string }

// Ready returns why the node is not ready, or nil.
func (c Client) Ready(ctx context.Context) error {
	_, err := c.do(ctx, http.MethodGet, "/readyz", nil)
	return err
}

// View returns the live page's figures, with the mailboxes' addresses.
func (c Client) View(ctx context.Context) (web.View, error) {
	return decode[web.View](c.do(ctx, http.MethodGet, "/live.json", nil))
}

// GuardedView is View, in which an archive counts only once it has been looked at, and a replica once it has been compared with its peers after asked.
// The first call begins those.
func (c Client) GuardedView(ctx context.Context, asked time.Time) (web.View, error) {
	return decode[web.View](c.do(ctx, http.MethodGet, "/live.json?guard&"+ageOf(asked), nil))
}

func ageOf(asked time.Time) string { return fmt.Sprintf("age=%dms", time.Since(asked).Milliseconds()) }

// Waiting returns for whom the node waits before it can vote, or nil.
func (c Client) Waiting(ctx context.Context) (*Wait, error) {
	return decode[*Wait](c.do(ctx, http.MethodGet, "/waiting", nil))
}

// AgreeToRecover gives the node's consent, for some seconds, to a merge of too many old disks.
// It returns what the merge waits for, or nil.
func (c Client) AgreeToRecover(ctx context.Context) (*Wait, error) {
	return decode[*Wait](c.do(ctx, http.MethodPost, "/recover", nil))
}

// Metrics returns the node's metrics, in Prometheus's text format.
func (c Client) Metrics(ctx context.Context) ([]byte, error) {
	return c.do(ctx, http.MethodGet, "/metrics", nil)
}

// Retire has the node hand its shards to the operator's other nodes.
func (c Client) Retire(ctx context.Context) (Holding, error) {
	return decode[Holding](c.do(ctx, http.MethodPost, "/retire", nil))
}

// Holding returns how far that has got.
func (c Client) Holding(ctx context.Context) (Holding, error) {
	return c.HoldingSince(ctx, time.Now())
}

// HoldingSince is Holding for a question that is repeated. A whole copy has all that was saved before asked.
func (c Client) HoldingSince(ctx context.Context, asked time.Time) (Holding, error) {
	return decode[Holding](c.do(ctx, http.MethodGet, "/retire?"+ageOf(asked), nil))
}

// Revoke returns once every operator has saved the entry, or has had a few seconds to.
func (c Client) Revoke(ctx context.Context, entry access.Revocation) (access.Spread, error) {
	return decode[access.Spread](c.do(ctx, http.MethodPost, "/revoke", codec.Encode(&entry)))
}

// AgreeToMark gives a short consent to a mark of a recovery. A call that renews it passes on the last one's Wanted.
func (c Client) AgreeToMark(ctx context.Context, wanted uint64) (access.Marking, error) {
	return decode[access.Marking](c.do(ctx, http.MethodPost, fmt.Sprint("/mark-recovery?wanted=", wanted), nil))
}

// SpreadMark is Revoke for the mark that the node has.
func (c Client) SpreadMark(ctx context.Context) (access.Spread, error) {
	return decode[access.Spread](c.do(ctx, http.MethodPost, "/spread-mark", nil))
}

// Revoked reports whether a name is revoked. It fails unless a majority answers.
func (c Client) Revoked(ctx context.Context, name access.Name) (bool, error) {
	return decode[bool](c.do(ctx, http.MethodPost, "/revoked", codec.Encode(&name)))
}

func decode[T any](body []byte, err error) (value T, _ error) {
	if err == nil {
		err = json.Unmarshal(body, &value)
	}
	return value, err
}

// direct ignores the environment's proxy, which must not see the secret.
var direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func (c Client) do(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	return c.exchange(ctx, method, path, body, 1<<20)
}

// exchange makes one request, and reads at most limit bytes of its answer.
func (c Client) exchange(ctx context.Context, method, path string, body []byte, limit int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+WithHost(c.Address)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if method == http.MethodPost {
		request.Header.Set("Authorization", "Bearer "+c.Secret)
	}
	response, err := direct.Do(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, errors.Unwrap(err))
	}
	defer func() { _ = response.Body.Close() }()
	body, err = io.ReadAll(io.LimitReader(response.Body, limit))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%.500s", bytes.TrimSpace(body))
	}
	return body, err
}
