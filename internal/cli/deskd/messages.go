package deskd

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
)

// A Memo is text where JSON can carry it exactly, and else base64.
type Memo struct {
	Text  string `json:"memo"`
	Bytes []byte `json:"memo_base64,omitempty"`
}

func MemoOf(memo []byte) Memo {
	if utf8.Valid(memo) {
		return Memo{Text: string(memo)}
	}
	return Memo{Bytes: memo}
}

// Raw returns the memo as the note carries it.
func (m Memo) Raw() []byte { return append([]byte(m.Text), m.Bytes...) }

// An order is the body of a request to pay.
type order struct {
	ID string `json:"id"`
	terms
}

// A batch is the body of a request to pay several payments together.
type batch struct {
	ID       string  `json:"id"`
	Payments []terms `json:"payments"`
}

// terms are one payment, as a request spells it.
type terms struct {
	To     string `json:"to"`
	Amount string `json:"amount"`
	Asset  string `json:"asset"`
	Memo
}

func (o *terms) payment() (p client.Payment, err error) {
	p.Asset, p.Memo = o.Asset, o.Raw()
	if o.Text != "" && len(o.Bytes) > 0 {
		return p, errors.New(`give "memo" or "memo_base64", not both`)
	}
	p.Amount, err = strconv.ParseUint(o.Amount, 10, 64)
	if err != nil {
		return p, fmt.Errorf(`"amount" is %.40q: give a whole number of the asset's smallest unit, below 2^64, such as "125"`, o.Amount)
	}
	p.To, err = addressIn("to", o.To)
	return p, err
}

// An answer tells how a payment ended, or why a request failed.
type answer struct {
	Outcome string          `json:"outcome,omitempty"`
	NoteID  client.NoteID   `json:"note_id,omitzero"`
	NoteIDs []client.NoteID `json:"note_ids,omitempty"`
	Number  uint64          `json:"number,omitempty"`
	Ref     client.Ref      `json:"ref,omitzero"`
	Code    string          `json:"code,omitempty"`
	Error   string          `json:"error,omitempty"`
	Dealt
}

var (
	errUnauthorized = errors.New("send the header 'Authorization: Bearer SECRET', with the contents of the desk's secret file")
	errForbidden    = errors.New("the API serves programs on this machine, not web pages: use a loopback address, and send no Origin")
	errReadOnly     = errors.New("this secret can only read")
	errNotFound     = errors.New("there is no such operation: GET /openapi.json lists them")
	errCutOff       = fmt.Errorf("the desk has not heard from a majority of the operators lately: see 'noterelay status'%.0w", client.ErrUnreachable)
	errFull         = fmt.Errorf("the desk has too many requests open, and has not taken this one: repeat it in a moment%.0w", client.ErrBusy)
	errInternal     = errors.New("the desk failed")
)

// failures gives errors their codes. The first that matches wins.
var failures = slices.Concat(
	[]command.Failure{
		{Is: errUnauthorized, Code: "unauthorized", HTTP: http.StatusUnauthorized},
		{Is: errForbidden, Code: "forbidden", HTTP: http.StatusForbidden},
		{Is: errReadOnly, Code: "read_only", HTTP: http.StatusForbidden},
		{Is: errNotFound, Code: "not_found", HTTP: http.StatusNotFound},
	},
	slices.DeleteFunc(slices.Clone(command.Failures), func(f command.Failure) bool { return f.Code == "" }),
	[]command.Failure{{Is: errInternal, Test: func(error) bool { return true }, Code: "internal", HTTP: http.StatusInternalServerError}},
)

// Info describes a running desk.
type Info struct {
	Address  client.Address `json:"address"`
	Account  client.Hash    `json:"account"`
	Number   uint64         `json:"number"`
	Bookmark uint64         `json:"bookmark"`
	Cursor   uint64         `json:"cursor"`
	Trimmed  uint64         `json:"trimmed"`

	Bank bool `json:"bank,omitempty"` // which has no Account

	AwaitsBookmark bool `json:"awaits_bookmark,omitempty"` // it consumes nothing until that moves

	Credits       []client.Address `json:"credits,omitempty"` // the listed senders
	CreditsAnyone bool             `json:"credits_anyone,omitempty"`
}

// A State is the desk's balances after a committed transition.
type State struct {
	Number   uint64            `json:"number"`
	Balances map[string]string `json:"balances"`
}

func stateOf(number uint64, balances client.Balances) State {
	state := State{number, make(map[string]string, len(balances))}
	for _, b := range balances {
		state.Balances[b.Asset] = b.Amount.String()
	}
	return state
}

// An Event is a committed transition.
type Event struct {
	State
	Hash     client.Hash `json:"hash"`
	Time     time.Time   `json:"time,omitzero"` // see client.Event
	Received []Received  `json:"received"`
	Paid     []Paid      `json:"paid"`
	Relayed  []Relayed   `json:"relayed,omitempty"`
	Rebuilt  bool        `json:"rebuilt"` // see client.Event

	PaidElsewhere bool `json:"paid_elsewhere,omitempty"`
	// Deleted marks a stand-in for the events up to its number, which the folder no longer has. The API sends none.
	Deleted bool `json:"-"`
}

// A Note is what received and paid notes have in common.
type Note struct {
	NoteID client.NoteID `json:"note_id"`
	Time   time.Time     `json:"time"` // by the sender's clock
	Amount uint64        `json:"amount,string"`
	Asset  string        `json:"asset"`
	Memo
	Ref client.Ref `json:"ref,omitzero"` // the same in every note of one payment
}

func noteOf(id client.NoteID, ref client.Ref, amount uint64, asset string, memo []byte) Note {
	// A sender can claim a year that JSON has no way to write.
	made := time.UnixMilli(min(id.Time().UnixMilli(), lastTime.UnixMilli())).UTC()
	return Note{id, made, amount, asset, MemoOf(memo), ref}
}

var lastTime = time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC)

// A Route is what a note says about other notes. A plain one says nothing.
type Route struct {
	Returns  client.NoteID  `json:"returns,omitzero"`     // the payment that it gives back
	Declines client.NoteID  `json:"declines,omitzero"`    // the direct note that was not credited
	Via      client.Address `json:"via,omitzero"`         // the teller or desk that passed it on
	For      client.NoteID  `json:"for_note_id,omitzero"` // and the note id that the wallet was given
	// ClaimedFrom is the wallet that a member of a treasury which is not trusted says it passed the note on for.
	ClaimedFrom client.Address `json:"claimed_from,omitzero"`

	// Only notes of earlier releases have these.
	PassTo client.Address `json:"pass_to,omitzero"`      // whom a wallet asks the desk to pay
	Whole  uint64         `json:"whole,string,omitzero"` // the amount of the payment that it is a part of
}

func routeOf(kind client.Kind, r client.Route) Route {
	route := Route{Whole: r.Whole}
	if (&client.Incoming{Kind: kind, Route: r}).Declines() {
		route.Declines = r.Returns.Note
	} else if r.Returns != nil {
		route.Returns = r.Returns.Note
	}
	if r.PassTo != nil {
		route.PassTo = *r.PassTo
	}
	if r.For != nil {
		route.For = r.For.Note
	}
	return route
}

// Received is a consumed note.
type Received struct {
	Note
	Kind      string         `json:"kind,omitempty"` // if it is to or from a bank
	From      client.Address `json:"from,omitzero"`  // zero if it cannot be opened, or ClaimedFrom is set
	Direct    bool           `json:"direct"`
	Credited  bool           `json:"credited"`
	Reason    string         `json:"reason,omitempty"` // why not
	Returned  bool           `json:"returned,omitempty"`
	PassedOn  bool           `json:"passed_on,omitempty"`
	Suspended bool           `json:"suspended,omitempty"`
	Payee     client.Address `json:"payee,omitzero"` // to whom
	Route
	MemoUnproved bool   `json:"memo_unproved,omitempty"` // only Via says that From wrote it
	Trade        *Trade `json:"trade,omitempty"`

	Advised *client.Movement `json:"-"` // what a wallet's advice says of its account
	Again   bool             `json:"-"` // the advice answers the repeat of an order
}

// ReceivedOf returns a note as the API tells it. If a desk of these accounts passed it on, it is from the wallet.
// If any other desk did, it is from nobody, so that its memo cannot pass for that desk's own.
func ReceivedOf(n *client.Incoming, trusted ...client.Hash) Received {
	r := Received{
		Note: noteOf(n.ID, n.Ref, n.Amount, n.Asset, n.Memo), From: n.Payer(trusted...),
		Direct:   n.DebitedNobody(),
		Credited: n.Discarded == "", Reason: n.Discarded, Returned: n.Returned, PassedOn: n.PassedOn(), Suspended: n.Suspended(), Route: routeOf(n.Kind, n.Route),
	}
	if n.DeclinesDeposit() { // which its Ref names
		r.Route = Route{}
	}
	r.MemoUnproved, r.Trade = n.MemoUnproved, tradeIn(n)
	if n.Advice != nil {
		r.Advised, r.Again = new(n.Movement()), n.Advice.Repeat
	}
	if r.PassedOn {
		r.Payee = n.Movement().Payee
	}
	if r.From != n.From {
		r.Via = n.From
		if r.From == (client.Address{}) {
			r.ClaimedFrom = n.For.Partition
		}
	} else if !r.PassedOn {
		r.For = client.NoteID{} // nothing vouches for it
	}
	if !r.Credited && !r.PassedOn {
		r.Returns = client.NoteID{} // the payment did not come back
	}
	return r
}

// Relayed is a note that the writer paid by itself, and that debits nothing: a return, or a wallet's payment passed on.
type Relayed struct {
	Note
	To client.Address `json:"to"`
	Route
}

// Paid is a note that the desk paid.
type Paid struct {
	Note
	Kind   string         `json:"kind,omitempty"`  // if only a bank makes such a note
	Payout client.NoteID  `json:"payout,omitzero"` // that it settles or returns
	ID     string         `json:"id"`
	To     client.Address `json:"to"`
	Trade  *Trade         `json:"trade,omitempty"`
	Parts  []client.Part  `json:"-"` // only a wallet's payment of an earlier release has any
	Via    client.Address `json:"-"`
}

// EventOf returns an event as the API tells it. A wallet's needs the accounts that the wallet trusts.
func EventOf(e *client.Event, trusted ...client.Hash) *Event {
	event := &Event{State: stateOf(e.Number, e.Balances), Hash: e.Hash, Received: make([]Received, 0, len(e.Received)), Paid: make([]Paid, len(e.Paid)), Rebuilt: e.Rebuilt}
	event.PaidElsewhere, event.Time = e.PaidElsewhere, e.Time.UTC()
	if e.Account != (client.Hash{}) {
		trusted = []client.Hash{e.Account}
	}
	for i := range e.Received {
		if n := &e.Received[i]; !n.Silent() {
			told := ReceivedOf(n, trusted...)
			told.Kind = kindOf(n, e.Account != client.Hash{})
			event.Received = append(event.Received, told)
		}
	}
	for _, n := range e.Relayed {
		if n.Kind == client.KindList { // prices, and no money
			continue
		}
		event.Relayed = append(event.Relayed, Relayed{noteOf(n.NoteID, n.Ref, n.Amount, n.Asset, n.Memo), n.To, routeOf(n.Kind, n.Route)})
	}
	for i := range e.Paid {
		event.Paid[i] = paidOf(e.Partition, &e.Paid[i])
	}
	return event
}

type bookmark struct {
	Number *uint64 `json:"number"`
}
