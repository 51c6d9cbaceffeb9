package client

import (
	"context"
	"errors"

	"noterelay.example/noterelay/internal/money"
)

// answerAboutDesk answers money.Elder, money.Heirs and money.EstateIn. It runs outside the loop.
func (w *Writer) answerAboutDesk(ctx context.Context, need money.Need) (money.Answer, error) {
	if need.Question != money.Heirs {
		return money.Answer{}, errors.ErrUnsupported // so the note waits
	}
	line, ended, err := standings{}.line(ctx, w.client, need.Desk, isOpen)
	return money.Answer{Yes: !ended, Heirs: line[min(1, len(line)):]}, err
}
