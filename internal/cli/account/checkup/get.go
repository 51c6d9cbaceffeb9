package checkup

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

const maxAnswer = 4 << 20

// get reads a path, relative to a URL. The state is nil without TLS.
func get(ctx context.Context, web *http.Client, base, path string) ([]byte, *tls.ConnectionState, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, base, nil)
	if err != nil {
		return nil, nil, err
	}
	request.URL = request.URL.ResolveReference(&url.URL{Path: path})
	response, err := web.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, nil, fmt.Errorf("it answers %s", response.Status)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	return body, response.TLS, err
}
