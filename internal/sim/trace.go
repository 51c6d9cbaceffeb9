package sim

import (
	"fmt"
	"reflect"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim/oracle"
)

var (
	kindNames   = [...]string{"current", "unproven", "bad"}
	reasonNames = [...]string{
		"", "InDoubt", "NoMajority", "NotReady", "Overloaded", "RateLimited", "MailboxFull", "DiskFull",
		"Invalid", "Denied", "Fenced", "Gap", "Spent", "UnknownNote", "RecipientFull", "Closed", "WrongTime", "Behind",
	}
)

// Logf adds a line to the trace.
func (w *World) Logf(line string, args ...any) {
	if w.Trace != nil {
		_, _ = fmt.Fprintf(w.Trace, "%10.6f %s\n", w.Now.Seconds(), fmt.Sprintf(line, args...)) // a trace is best effort
	}
}

// note counts and traces an event in a node's life.
func (n *Node) note(event string) {
	n.w.Counts[event]++
	n.w.Logf("%v %s", n, strings.ToUpper(event))
}

func (n *Node) kinds() []wire.Kind {
	kinds := make([]wire.Kind, n.w.Shards)
	for shard := range kinds {
		kinds[shard] = n.Durable.Shard(format.Shard(shard)).Kind()
	}
	return kinds
}

func (n *Node) noteKinds(before []wire.Kind) {
	for shard, kind := range before {
		if s := n.Durable.Shard(format.Shard(shard)); s.Kind() != kind {
			change := "replica " + kindNames[kind] + " to " + kindNames[s.Kind()]
			if s.Marked() {
				change = "replica marked"
			}
			n.w.Counts[change]++
			n.w.Logf("%v s%d %s, epochs %s", n, shard, strings.ToUpper(change), Describe(s.Epochs()))
		}
	}
}

func name(body codec.Value) string {
	if p, ok := body.(*wire.Problem); ok {
		return reasonNames[p.Reason]
	}
	return reflect.TypeOf(body).Elem().Name()
}

func (w *World) noteMessage(from, to *Node, m *wire.Message) {
	w.Counts[name(m.Body)]++
	if page, is := m.Body.(*wire.ChainState); is && page.Base != nil {
		w.Counts[map[bool]string{true: "base for hot history", false: "base for dropped history"}[page.Base.Hot]]++
	} else if asked, is := m.Body.(*wire.AskPast); is && asked.Aside > 0 {
		w.Counts["tail set aside"]++
	}
	if w.Trace == nil {
		return
	}
	about := ""
	if len(m.Epochs) > 0 {
		about = fmt.Sprintf(" s%d %s", m.Shard, Describe(m.Epochs))
	}
	w.Logf("%v > %v %s%s%s", from, to, name(m.Body), Describe(m.Body), about)
}

func (w *World) noteArrival(from, to *Node, e *wire.Envelope) {
	if w.Trace == nil || len(e.Messages) == 0 {
		return
	}
	var names []string
	for _, m := range e.Messages {
		names = append(names, name(m.Body))
	}
	w.Logf("%v < %v %s", to, from, strings.Join(names, " "))
}

func (w *World) noteCall(c *Client, n *Node, r *wire.Request) {
	if w.Trace != nil {
		w.Logf("%v < client %s #%d %s%s", n, oracle.Short(c.Address), r.ID, name(r.Body), Describe(r.Body))
	}
}

func (w *World) noteReply(n *Node, c *Client, r *wire.Reply) {
	w.Counts[name(r.Body)]++
	if problem, ok := r.Body.(*wire.Problem); ok && w.OnProblem != nil {
		w.OnProblem(n, problem)
	}
	if w.Trace != nil {
		w.Logf("%v > client %s #%d %s%s", n, oracle.Short(c.Address), r.ID, name(r.Body), Describe(r.Body))
	}
}

// Describe prints a message briefly: without proofs, bodies or zero fields, and with short names.
func Describe(v any) string { return describe(reflect.ValueOf(v)) }

func describe(v reflect.Value) string {
	if !v.IsValid() || v.IsZero() {
		return ""
	}
	switch x := v.Interface().(type) {
	case format.Proof, format.Attestation, format.Path, format.Signature, format.TokenID, format.Account, []byte:
		return ""
	case format.Epoch:
		return fmt.Sprintf("%x", uint64(x))
	case format.Term:
		return fmt.Sprintf("%d.%d", x.Counter, x.Operator)
	case format.Ticket:
		return fmt.Sprintf("%x", x[:])
	case format.Note:
		return oracle.Short(x.ID)
	case format.Header:
		return fmt.Sprintf("#%d/%s", x.Number, oracle.Short(x.SubRoot))
	}
	var parts []string
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		return describe(v.Elem())
	case reflect.Array:
		return oracle.Short(v.Convert(reflect.TypeFor[format.Hash]()).Interface().(format.Hash))
	case reflect.Slice:
		for i := range v.Len() {
			parts = append(parts, describe(v.Index(i)))
		}
		return "[" + strings.Join(parts, " ") + "]"
	case reflect.Struct:
		for field, value := range v.Fields() {
			if !field.IsExported() {
				continue
			}
			if text := describe(value); text != "" && field.Anonymous {
				parts = append(parts, strings.TrimSuffix(strings.TrimPrefix(text, "{"), "}"))
			} else if text != "" {
				parts = append(parts, field.Name+":"+text)
			}
		}
		return "{" + strings.Join(parts, " ") + "}"
	}
	return fmt.Sprint(v.Interface())
}
