package folder

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format/codec"
)

// Event returns that of a committed transition, or nil if the folder does not have it.
func (r *Records) Event(number uint64) (*api.Event, error) {
	e := new(api.Event)
	if found, err := layout.Get(r.Book.Store, layout.Numbered(layout.EventPrefix, number), func(c *codec.Coder) { api.CodeEvent(e, c) }); !found || err != nil || number > r.Number() {
		return nil, err
	}
	return e, nil
}

// EventOf returns the event that paid or refused an id, or nil.
func (r *Records) EventOf(id string) (*api.Event, error) {
	var e Entry
	if _, err := layout.Get(r.Book.Store, layout.IDPrefix+id, e.Code); err != nil {
		return nil, err
	}
	return r.Event(e.Number)
}
