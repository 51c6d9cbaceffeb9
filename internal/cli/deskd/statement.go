package deskd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"noterelay.example/noterelay/client"
)

// A Statement writes the rows that some parameters ask for, as CSV or as lines of JSON.
type Statement func(ctx context.Context, writer *client.Writer, parameters map[string]string, asCSV bool, out io.Writer) error

var statementTypes = map[string]string{"json": "application/x-ndjson", "csv": "text/csv; charset=utf-8"}

func (a *api) statement(w http.ResponseWriter, r *http.Request) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	parameters := map[string]string{}
	for name, values := range query {
		parameters[name] = values[0]
		if len(values) > 1 {
			err = fmt.Errorf("%.40q is given twice", name)
		}
	}
	format := cmp.Or(parameters["format"], "json")
	delete(parameters, "format")
	body := &lazyBody{response: w, contentType: statementTypes[format]}
	if body.contentType == "" {
		err = fmt.Errorf("the format is %.40q: give json or csv", format)
	}
	if err != nil {
		return invalid(err)
	}
	switch err := a.writeStatement(r.Context(), a.writer, parameters, format == "csv", body); {
	case err == nil:
		_, _ = body.Write(nil) // an empty statement has its type too
		return nil
	case body.begun:
		panic(http.ErrAbortHandler) // so that a statement cut short cannot pass for a whole one
	default:
		return err
	}
}

// A lazyBody leaves room for a failure's answer until it is written to.
type lazyBody struct {
	response    http.ResponseWriter
	contentType string
	begun       bool
}

func (b *lazyBody) Write(p []byte) (int, error) {
	b.begun = true
	b.response.Header().Set("Content-Type", b.contentType)
	return b.response.Write(p)
}
