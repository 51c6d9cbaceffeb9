package main

import (
	"maps"
	"testing"

	"noterelay.example/noterelay/client"
)

func TestAPileFindsEachKindOfFault(t *testing.T) {
	type counts = map[client.NoteID]int
	p := &pile{
		outcomes: map[client.NoteID]client.Outcome{{1}: client.Saved, {2}: client.Saved, {3}: client.Refused, {4}: client.InDoubt},
		consumed: counts{{2}: 1},
	}
	for _, c := range []struct {
		waiting counts
		want    map[string]int
	}{
		{counts{{1}: 1}, nil},
		{counts{{1}: 1, {4}: 1}, nil},
		{counts{}, map[string]int{"lost": 1}},
		{counts{{1}: 2, {2}: 1}, map[string]int{"there twice": 2}},
		{counts{{1}: 1, {3}: 1}, map[string]int{"there, though refused": 1}},
		{counts{{1}: 1, {5}: 1}, map[string]int{"never sent": 1}},
	} {
		if got := p.faults(c.waiting); !maps.Equal(got, c.want) {
			t.Errorf("with %v waiting: got %v, want %v", c.waiting, got, c.want)
		}
	}
}
