package serve

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net/http"

	"noterelay.example/noterelay/internal/node/parcel"
)

// servePage answers an HTTP request that a gateway has passed on.
func (g *gateway) servePage(number uint64, request []byte) {
	st, answer := g.station, &page{header: http.Header{}}
	if r, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(request))); err != nil {
		http.Error(answer, err.Error(), http.StatusBadRequest)
	} else {
		st.server.Pages.ServeHTTP(answer, r.WithContext(st.life))
	}
	response := answer.encode()
	st.Post(func() { g.Put(parcel.Page, number, response) })
}

// A page is an http.ResponseWriter that keeps what it is given.
type page struct {
	bytes.Buffer
	header http.Header
	status int
}

func (p *page) Header() http.Header    { return p.header }
func (p *page) WriteHeader(status int) { p.status = status }

func (p *page) encode() []byte {
	var out bytes.Buffer
	response := http.Response{ProtoMajor: 1, ProtoMinor: 1, StatusCode: cmp.Or(p.status, http.StatusOK), Header: p.header, ContentLength: int64(p.Len()), Body: io.NopCloser(p)}
	_ = response.Write(&out) // neither buffer fails
	return out.Bytes()
}
