package movement

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
)

const (
	maxMovements = format.MaxConsumed + format.MaxOutputs
	maxAsset     = 32
	maxID        = 256
	drawnPrefix  = "nrpay1."
)

// MaxBytes is the most that a movement adds to a record, besides the lengths of its asset, its memo and an id that is not the last one's.
// It has a Ref, and two addresses or an address and a place, at most.
const MaxBytes = 2*(len(format.Address{})+3) + len(slip.Ref{}) + 40

// The bits that say which optional fields a movement has. They follow in this order.
const (
	isDirect uint16 = 1 << iota
	hasVia
	hasPayee
	hasPlace
	hasID
	hasDrawnID
	hasLastID // as in a batch
	hasRef
	isAdvised
	hasReason
	hasMemo
	isUnproved
	isCut
	hasTrade
	unknownFields
)

// A packed record names each address and asset once. Its movements refer to those by number.
type packed struct {
	time      uint64
	addresses []format.Address
	assets    []string
	rows      []row
}

// A row's parties are 0 for nobody, 2i+1 for the account's desk i, and 2i+2 for the record's address i.
type row struct {
	kind              Kind
	fields            uint16
	party, via, payee uint16
	asset             uint16
	amount            uint64
	place             Place
	id                string
	drawn             [16]byte
	ref               slip.Ref
	treasury          uint16
	entry, time       uint64
	reason            slip.Reason
	memo              string
	trade             *slip.Trade
}

func (p *packed) Code(c *codec.Coder) {
	codec.Uint(c, &p.time)
	codec.List(c, &p.addresses, 2*maxMovements)
	codec.Each(c, &p.assets, maxMovements, func(c *codec.Coder, asset *string) { c.Text(asset, maxAsset) })
	codec.List(c, &p.rows, maxMovements)
}

func (r *row) Code(c *codec.Coder) {
	codec.Uint(c, &r.kind)
	codec.Uint(c, &r.fields)
	codec.Uint(c, &r.party)
	codec.Uint(c, &r.asset)
	codeAmount(c, &r.amount)
	if r.fields&hasVia != 0 {
		codec.Uint(c, &r.via)
	}
	if r.fields&hasPayee != 0 {
		codec.Uint(c, &r.payee)
	}
	if r.fields&hasPlace != 0 {
		codec.Uint(c, &r.place.Number)
		codec.Uint(c, &r.place.Index)
	}
	if r.fields&hasID != 0 {
		c.Text(&r.id, maxID)
	}
	if r.fields&hasDrawnID != 0 {
		c.Fixed(r.drawn[:])
	}
	if r.fields&hasRef != 0 {
		r.ref.Code(c)
	}
	if r.fields&isAdvised != 0 {
		codec.Uint(c, &r.treasury)
		codec.Uint(c, &r.entry)
		codec.Uint(c, &r.time)
	}
	if r.fields&hasReason != 0 {
		r.reason.Code(c)
	}
	if r.fields&hasMemo != 0 {
		c.Text(&r.memo, MaxMemo)
	}
	if r.fields&hasTrade != 0 {
		codeTrade(c, &r.trade)
	}
	if r.fields >= unknownFields {
		c.Fail(errors.New("a movement has an unknown field"))
	}
}

// TradeBytes is the most that a Trade adds to that.
const TradeBytes = len(slip.Ref{}) + maxAsset + 11

func codeTrade(c *codec.Coder, trade **slip.Trade) {
	var t slip.Trade
	if !c.Decoding() {
		t = **trade
	}
	c.Bool(&t.Taker)
	t.Ref.Code(c)
	c.Text(&t.Asset, maxAsset)
	codeAmount(c, &t.Amount)
	*trade = &t
}

// codeAmount gives every amount below 2^39 five bytes, since operators see a record's length.
func codeAmount(c *codec.Coder, amount *uint64) {
	var low [4]byte
	binary.LittleEndian.PutUint32(low[:], uint32(*amount))
	high := uint32(*amount >> 32)
	c.Fixed(low[:])
	codec.Uint(c, &high)
	*amount = uint64(high)<<32 | uint64(binary.LittleEndian.Uint32(low[:]))
}

// Encode returns a record's bytes. Desks are the partitions of the chain's account, which only ever grow at their end.
func (r *Record) Encode(desks []format.Address) []byte {
	p := packed{time: uint64(max(r.Time.UnixMilli(), 0)), rows: make([]row, len(r.Movements))}
	parties, assets := map[format.Address]uint16{{}: 0}, map[string]uint16{}
	party := func(a format.Address) uint16 {
		number, known := parties[a]
		if known {
			return number
		}
		if desk := slices.Index(desks, a); desk >= 0 {
			number = uint16(2*desk + 1)
		} else {
			p.addresses = append(p.addresses, a)
			number = uint16(2 * len(p.addresses))
		}
		parties[a] = number
		return number
	}
	lastID := ""
	for i := range r.Movements {
		m := &r.Movements[i]
		if _, known := assets[m.Asset]; !known {
			assets[m.Asset], p.assets = uint16(len(p.assets)), append(p.assets, m.Asset)
		}
		p.rows[i] = row{kind: m.Kind, party: party(m.Party), via: party(m.Via), payee: party(m.Payee), asset: assets[m.Asset], amount: m.Amount}
		p.rows[i].treasury = party(format.Address(m.Treasury))
		p.rows[i].setFields(m, lastID)
		lastID = m.ID
	}
	return codec.Encode(&p)
}

func (r *row) setFields(m *Movement, lastID string) {
	set := func(field uint16, present bool) {
		if present {
			r.fields |= field
		}
	}
	set(isDirect, m.Direct)
	set(hasVia, r.via != 0)
	set(hasPayee, r.payee != 0)
	r.ref, r.entry, r.reason, r.memo = m.Ref, m.Entry, m.Reason, m.Memo[:min(len(m.Memo), MaxMemo)]
	r.time = uint64(slip.At(m.Time))
	set(hasRef, r.ref != slip.Ref{})
	set(isAdvised, r.treasury != 0)
	set(hasReason, r.reason != slip.None)
	set(hasMemo, r.memo != "")
	r.trade = m.Trade
	set(hasTrade, r.trade != nil)
	set(isUnproved, m.MemoUnproved)
	set(isCut, m.MemoCut || len(m.Memo) > MaxMemo)
	if m.Place != nil {
		r.fields, r.place = r.fields|hasPlace, *m.Place
	}
	switch {
	case m.ID == "":
	case m.ID == lastID:
		r.fields |= hasLastID
	case keyed.IsPayID(m.ID):
		r.fields |= hasDrawnID
		_, _ = hex.Decode(r.drawn[:], []byte(m.ID[len(drawnPrefix):])) // IsPayID has checked the digits
	default:
		r.fields, r.id = r.fields|hasID, m.ID
	}
}

// lastTime ends the year 9999, past which JSON can write no time.
const lastTime = 253402300799999

// TimeOf returns the time of an encoded record, or the zero time if there is none.
func TimeOf(data []byte) time.Time {
	milliseconds, n := binary.Uvarint(data)
	if n <= 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(min(milliseconds, lastTime)))
}

var errDangling = errors.New("a movement names an address or an asset that its record lacks")

// Decode reads a record. The desks may be those of any later version of the account.
func Decode(data []byte, desks []format.Address) (*Record, error) {
	var p packed
	err := codec.Decode(data, &p)
	if err != nil {
		return nil, err
	}
	party := func(number uint16) format.Address {
		table := [...][]format.Address{p.addresses, desks}[number%2]
		if i := (int(number) - 1) / 2; number > 0 && i < len(table) {
			return table[i]
		} else if number > 0 {
			err = errDangling
		}
		return format.Address{}
	}
	record := &Record{Time: TimeOf(data), Movements: make([]Movement, len(p.rows))}
	lastID := ""
	for i := range p.rows {
		r := &p.rows[i]
		if int(r.asset) >= len(p.assets) {
			return nil, errDangling
		}
		m := Movement{
			Kind: r.kind, Party: party(r.party), Asset: p.assets[r.asset], Amount: r.amount, ID: r.fullID(lastID),
			Direct: r.fields&isDirect != 0, Via: party(r.via), Payee: party(r.payee), Ref: r.ref, Trade: r.trade,
			Treasury: format.Hash(party(r.treasury)), Entry: r.entry, Reason: r.reason,
			Memo: r.memo, MemoUnproved: r.fields&isUnproved != 0, MemoCut: r.fields&isCut != 0,
		}
		if m.MemoCut {
			m.Memo = codec.WholeLetters(m.Memo)
		}
		if r.fields&hasPlace != 0 {
			m.Place = &r.place
		}
		if r.fields&isAdvised != 0 {
			m.Time = time.UnixMilli(int64(min(r.time, lastTime)))
		}
		record.Movements[i], lastID = m, m.ID
	}
	if err != nil {
		return nil, err
	}
	return record, nil
}

func (r *row) fullID(last string) string {
	switch {
	case r.fields&hasLastID != 0:
		return last
	case r.fields&hasDrawnID != 0:
		return drawnPrefix + hex.EncodeToString(r.drawn[:])
	}
	return r.id
}
