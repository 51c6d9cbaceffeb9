package issuer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
)

var today = time.Unix(1_800_000_000, 0)

func newIssuer(t testing.TB) *Issuer {
	operator, key := format.GenerateKey(), format.GenerateKey()
	net, err := format.NewNetwork("test", 1, []format.Operator{{Key: operator.Address()}})
	if err != nil {
		t.Fatal(err)
	}
	delegation := format.Delegate(net, operator, key.Address(), 50, format.ExpiryAt(today.Add(3*time.Hour)))
	return &Issuer{net, key, delegation, 2 * time.Hour, "secret", func() time.Time { return today }}
}

func bodyOf(addresses ...string) string {
	return `{"addresses":["` + strings.Join(addresses, `","`) + `"]}`
}

// ask posts a body, with headers in pairs of name and value, and checks the status.
func ask(t testing.TB, i *Issuer, status int, body string, headers ...string) *httptest.ResponseRecorder {
	t.Helper()
	request, response := httptest.NewRequest(http.MethodPost, "http://127.0.0.1/v1/tokens", strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer secret")
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	i.ServeHTTP(response, request)
	if response.Code != status {
		t.Fatalf("%.100s %v: got %d %.200s, want %d", body, headers, response.Code, response.Body, status)
	}
	return response
}

func TestTokensAreBoundAndEndWithTheDelegation(t *testing.T) {
	i, holder := newIssuer(t), format.GenerateKey().Address()
	issue := func(wantExpiry time.Duration) format.Token {
		var answer struct{ Tokens []issued }
		if err := json.NewDecoder(ask(t, i, 200, bodyOf(holder.String())).Body).Decode(&answer); err != nil {
			t.Fatal(err)
		}
		token := answer.Tokens[0].Token
		if err := token.Verify(i.Network); err != nil || token.Holder != holder || !token.Expires.Time().Equal(today.Add(wantExpiry)) {
			t.Fatalf("got %+v: %v", token, err)
		}
		return token
	}
	first := issue(2 * time.Hour)
	i.Now = func() time.Time { return today.Add(2 * time.Hour) }
	if renewed := issue(3 * time.Hour); renewed.ID != first.ID {
		t.Error("a renewal would escape a revocation")
	}
	i.Now = func() time.Time { return today.Add(3 * time.Hour) }
	ask(t, i, 503, bodyOf(holder.String()))
	if i.Check() == nil {
		t.Error("an expired delegation passes the check")
	}
}

func TestBadRequestsGetNoToken(t *testing.T) {
	i, good := newIssuer(t), format.GenerateKey().Address().String()
	ask(t, i, 401, bodyOf(good), "Authorization", "Bearer other")
	ask(t, i, 403, bodyOf(good), "Origin", "http://127.0.0.1")
	for _, body := range []string{
		"", "{}", bodyOf(good, good[1:]), bodyOf(format.Address{}.String()), bodyOf(format.Address{1}.String()),
		bodyOf(slices.Repeat([]string{good}, MaxAddresses+1)...), `{"rate":9,` + bodyOf(good)[1:],
	} {
		ask(t, i, 400, body)
	}
}

func BenchmarkSignUp(b *testing.B) {
	i, addresses := newIssuer(b), make([]string, MaxAddresses)
	for n := range addresses {
		addresses[n] = format.GenerateKey().Address().String()
	}
	body := bodyOf(addresses...)
	for b.Loop() {
		ask(b, i, 200, body)
	}
	b.ReportMetric(float64(b.N*MaxAddresses)/b.Elapsed().Seconds(), "tokens/s")
}
