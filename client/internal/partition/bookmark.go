package partition

import (
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
)

// Bookmark returns how far the application has handled events: the number last given to
// SetBookmark, or 0. On a chain that keeps unhandled notes, a takeover inherits it.
func (w *Writer) Bookmark() (uint64, error) { return w.Book.Number(layout.BookmarkKey) }

// SetBookmark durably notes how far the application has handled events. If operators
// keep the notes up to there, a transition soon tells them to stop. So it never moves back: a lower number changes nothing.
func (w *Writer) SetBookmark(number uint64) error {
	w.bookmarking.Lock()
	defer w.bookmarking.Unlock()
	if standing, err := w.Bookmark(); err != nil || number < standing {
		return err
	}
	if err := w.setPlace(layout.BookmarkKey, number); err != nil {
		return err
	}
	w.keeper.AwaitBookmarks()
	w.keeper.Handled(number)
	w.Post(nil)
	return nil
}

// Cursor returns the number last given to SetCursor, or 0.
func (w *Writer) Cursor() (uint64, error) { return w.Book.Number(layout.CursorKey) }

// SetCursor durably notes how far a reader that only looks has come, such as
// the command receive. It stays in the state folder, and marks nothing as handled.
func (w *Writer) SetCursor(number uint64) error { return w.setPlace(layout.CursorKey, number) }

func (w *Writer) setPlace(key string, number uint64) error {
	if head, _ := w.Book.Head(); number > head.Number {
		return api.Invalid(fmt.Errorf("transition %d is not committed: the last is %d", number, head.Number))
	}
	return w.Book.Write(layout.PutNumber(key, number))
}
