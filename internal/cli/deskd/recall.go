package deskd

import (
	"context"
	"errors"
	"net/http"

	"noterelay.example/noterelay/client"
)

// A recall is the body of a request to take a payment back.
type recall struct {
	ID string `json:"id"`
}

func (a *api) recall(w http.ResponseWriter, r *http.Request) error {
	var body recall
	if err := readBody(w, r, &body); err != nil {
		return err
	}
	if body.ID == "" {
		return invalid(errors.New(`"id" is missing: give the one that the payment was made under`))
	}
	result, err := a.writer.Recall(r.Context(), body.ID)
	switch told := answerOf(client.Settlement{Result: result}); {
	case err == nil:
		return reply(w, told)
	case errors.Is(err, client.ErrUnknownKey), errors.Is(err, client.ErrInvalid):
		return err
	default:
		fail(w, told, err)
		return nil
	}
}

// Recall is client.Writer.Recall at the desk.
func (r *Remote) Recall(ctx context.Context, id string) (client.Result, error) {
	return r.patient(4).write(ctx, "/v1/recalls", recall{id}) // it finds the payment, asks, writes, and asks again
}
