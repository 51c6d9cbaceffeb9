package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
)

// eventKeys lists the keys that each action takes, besides at_s, do and for_s.
var eventKeys = map[Action][]string{
	Kill:     {"operator", "node", "lose_unsynced"},
	Pause:    {"operator", "node"},
	Isolate:  {"operator", "node"},
	Wipe:     {"operator", "node", "lose_unsynced"},
	Rollback: {"operator", "node", "lose_unsynced", "disk_age_s"},
	Slow:     {"operator", "node", "disk_mib_s", "loss_percent"},
	Churn:    {"nodes_per_s"},

	DeskOffline: {"desk"}, DeskCrash: {"desk"}, DeskWipe: {"desk"}, DeskTwin: {"desk"},
	TellerCrash: {"teller"},
}

// connectionsOffTheClock carry the backlogs and the last checks of a workload whose wallets keep none.
const connectionsOffTheClock = 64

// Parse reads a workload and fills in its defaults. Then each change is applied,
// the result is checked, and a soak's events are drawn.
func Parse(text []byte, changes ...func(*Workload)) (*Workload, error) {
	w := &Workload{
		Duration: 10, Operators: 5, NodesPerOperator: 1, Desks: 60, Tellers: format.DefaultTellers, Wallets: 10000,
		NotesPerRequest: 1, DeskNotesPerRequest: 1, Connections: 20, WalletsOnline: 512,
	}
	var whole any
	if err := files.ParseJSON(text, &whole); err != nil {
		return nil, err
	}
	tree, ok := whole.(map[string]any)
	if !ok {
		return nil, errors.New("a workload is a JSON object")
	}
	w.Unsupported = prune("", tree, reflect.TypeFor[Workload]())
	known, err := json.Marshal(tree)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(known, w); err != nil {
		return nil, explain(err)
	}
	for _, change := range changes {
		change(w)
	}
	w.fill()
	if err := w.check(); err != nil {
		return nil, err
	}
	w.pruneEvents(tree)
	if w.Visits != nil && w.ReconnectsPerS > 0 { // there is no connection to replace
		w.ReconnectsPerS, w.Unsupported = 0, append(w.Unsupported, "reconnects_per_s")
	}
	if w.Soak != nil {
		w.Events = append(w.Events, w.drawSoak()...)
	}
	return w, nil
}

// fill sets the defaults that a file replaces whole, and what it has no say in.
func (w *Workload) fill() {
	if w.Rate == nil && w.InFlight == 0 {
		w.Rate = []Step{{NotesPerS: 1000}}
	}
	if w.Visits != nil {
		w.Connections = connectionsOffTheClock
	}
	if w.Mix == nil {
		w.Mix = &Mix{WalletToDesk: 1}
	}
	if w.Payloads == nil {
		w.Payloads = []Payload{{Bytes: 256, Weight: 1}}
	}
}

func explain(err error) error {
	wrong, ok := errors.AsType[*json.UnmarshalTypeError](err)
	if !ok {
		return err
	}
	want := map[reflect.Kind]string{
		reflect.Int: "a whole number", reflect.Uint64: "a whole number, 0 or more", reflect.Float64: "a number",
		reflect.Bool: "true or false", reflect.String: "a string", reflect.Slice: "a list", reflect.Struct: "an object",
	}
	return fmt.Errorf("%s must be %s, not %s", wrong.Field, want[wrong.Type.Kind()], wrong.Value)
}

// prune removes the keys that t has no field for, and returns their paths.
func prune(path string, value any, t reflect.Type) (unknown []string) {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if list, ok := value.([]any); ok && t.Kind() == reflect.Slice {
		for i, item := range list {
			unknown = append(unknown, prune(fmt.Sprintf("%s[%d]", path, i), item, t.Elem())...)
		}
	}
	object, ok := value.(map[string]any)
	if !ok || t.Kind() != reflect.Struct {
		return unknown
	}
	fields := map[string]reflect.Type{}
	for f := range t.Fields() {
		if key, _, _ := strings.Cut(f.Tag.Get("json"), ","); key != "-" {
			fields[key] = f.Type
		}
	}
	for _, key := range slices.Sorted(maps.Keys(object)) {
		inner := strings.TrimPrefix(path+"."+key, ".")
		if field, ok := fields[key]; ok {
			unknown = append(unknown, prune(inner, object[key], field)...)
			continue
		}
		unknown = append(unknown, inner)
		delete(object, key)
	}
	return unknown
}

// pruneEvents reports unknown actions, which it drops, and keys that an action has no use for.
func (w *Workload) pruneEvents(tree map[string]any) {
	list, _ := tree["events"].([]any)
	for i, item := range list {
		takes, known := eventKeys[w.Events[i].Do]
		if !known || w.Opaque && w.Events[i].Do == TellerCrash {
			w.Unsupported = append(w.Unsupported, fmt.Sprintf("events[%d].do=%s", i, w.Events[i].Do))
			continue
		}
		takes = append([]string{"at_s", "do", "for_s"}, takes...)
		object, _ := item.(map[string]any)
		for _, key := range slices.Sorted(maps.Keys(object)) {
			if !slices.Contains(takes, key) {
				w.Unsupported = append(w.Unsupported, fmt.Sprintf("events[%d].%s", i, key))
			}
		}
		if w.Events[i].At >= w.Duration {
			w.Unsupported = append(w.Unsupported, fmt.Sprintf("events[%d].at_s", i))
		}
	}
	w.Events = slices.DeleteFunc(w.Events, func(e Event) bool { return eventKeys[e.Do] == nil || e.At >= w.Duration })
}
