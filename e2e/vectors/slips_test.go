package vectors

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/offerlink"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/slip/sliptest"
	"noterelay.example/noterelay/internal/testnet/try"
)

var purchase = slip.Payment{Payer: alice.Address(), Payee: bob.Address(), Ref: sliptest.Ref, Asset: "USD", Amount: 300}

// slipNotes seals slips for Bob, as one bundle of Alice's, or each as a direct note.
func slipNotes(direct bool, slips ...slip.Slip) (notes []*format.Note) {
	var bundle []seal.Unsealed
	for i, s := range slips {
		note := format.NewNote(bob.Address(), noteTime, &format.Stamp{Partition: alice.Address(), Number: 2, Index: uint16(i)})
		if direct {
			note.Stamp = nil
		}
		bundle, notes = append(bundle, seal.Unsealed{Note: &note, Slip: s}), append(notes, &note)
	}
	must(seal.NewSealer(home, alice).Bundle(bundle))
	return notes
}

func slipFields(from format.Address, s slip.Slip) fields {
	got := fields{"from": from.String(), "slip": encode(&slip.Any{Slip: s})}
	if order, ok := s.(*slip.Order); ok {
		got["terms"] = fmt.Sprintf("%x", order.Terms())
	} else if deal, ok := s.(slip.Deal); ok {
		got["terms"] = fmt.Sprintf("%x", slip.TermsOf(deal))
	}
	return got
}

func slips() (vectors []vector) {
	for _, sample := range sliptest.Samples(alice.Address(), bob.Address()) {
		vectors = append(vectors, good(sample.Name, encode(slipNotes(sample.Direct, sample.Slip)[0]), slipFields(alice.Address(), sample.Slip)))
	}
	transfer := &slip.Transfer{Payment: purchase}
	for i, note := range slipNotes(false, transfer, transfer, transfer) {
		vectors = append(vectors, good(fmt.Sprintf("note %d of a bundle of three", i), encode(note), slipFields(alice.Address(), transfer)))
	}
	changed := func(change func(*format.Note)) string {
		note := slipNotes(false, transfer)[0]
		change(note)
		note.Identify(home)
		return encode(note)
	}
	says := func(direct bool, s slip.Slip) string { return encode(slipNotes(direct, s)[0]) }
	stolen := format.NewNote(bob.Address(), noteTime, &format.Stamp{Partition: alice.Address(), Number: 2})
	must(seal.NewSealer(home, bob).Bundle([]seal.Unsealed{{Note: &stolen, Slip: transfer}}))
	return append(vectors,
		bad("a plain note", encode(sealed(bob, nil, dollars)), "unreadable"),
		bad("a flipped bit", changed(func(n *format.Note) { n.Sealed[50] ^= 1 }), "unreadable"),
		bad("another place among the outputs", changed(func(n *format.Note) { n.Stamp.Index++ }), "unreadable"),
		bad("another salt", changed(func(n *format.Note) { n.Sealed[32] ^= 1 }), "unreadable"),
		bad("signed by a key that did not pay it", encode(&stolen), "forged"),
		bad("a transfer in a direct note", says(true, transfer), "bad_content"),
		bad("an advice in a direct note", says(true, new(slip.Advice)), "bad_content"),
		bad("an order in an output", says(false, &slip.Order{Payee: bob.Address(), Asset: "USD", Amount: 1}), "bad_content"),
		bad("an order of nothing", says(true, &slip.Order{Payee: bob.Address(), Asset: "USD"}), "bad_content"),
		bad("an order for an unusable key", says(true, &slip.Order{Asset: "USD", Amount: 1}), "bad_content"),
		bad("a memo beside an enclosure", says(false, &slip.Transfer{Payment: purchase, Memo: []byte{1}, Enclosure: []byte{1}}), "bad_content"),
		bad("a return with no reason", says(false, &slip.Return{Payment: purchase}), "bad_content"),
		bad("an advice of an unknown event", says(false, &slip.Advice{Event: slip.Settled + 1}), "bad_content"),
		bad("an advice that tells of a later one", says(false, &slip.Advice{Entry: 1}), "bad_content"),
		bad("an advice with a balance of 0", says(false, &slip.Advice{Balances: ledger.Balances{{Asset: "USD"}}}), "bad_content"),
		bad("an offer with no price", says(true, &slip.Offer{Asset: "EUR", Amount: 1, For: "USD", Price: slip.Price{Give: 1}}), "bad_content"),
		bad("an offer of an asset for itself", says(true, &slip.Offer{Asset: "EUR", Amount: 1, For: "EUR", Price: slip.Price{Give: 1, Want: 1}}), "bad_content"),
		bad("a take that asks for nothing", says(true, &slip.Take{Asset: "USD", Amount: 1, For: "EUR"}), "bad_content"),
		bad("a list with a price of 0", says(false, &slip.List{Quotes: []slip.Quote{{}}}), "bad_content"),
		bad("a list in a direct note", says(true, new(slip.List)), "bad_content"),
		bad("a sweep of a debt of 0", says(false, &slip.Sweep{Debts: []slip.Holding{{Asset: "USD"}}}), "bad_content"),
	)
}

func readSlip(_ *testing.T, input string) (fields, error) {
	var note format.Note
	must(decode(input, &note))
	opened := seal.NewOpener(home, bob).OpenSlips([]*format.Note{&note})[0]
	if opened.Err != nil {
		return nil, opened.Err
	}
	return slipFields(opened.From, opened.Slip), nil
}

// A longBytes codes the bytes of an enclosure, or of an id.
type longBytes []byte

func (b *longBytes) Code(c *codec.Coder) { c.Bytes((*[]byte)(b), slip.MaxEnclosure) }

func enclosures() []vector {
	enclosed := func(payer format.Key) *longBytes {
		return new(longBytes(try.Value(seal.NewSealer(home, payer).Enclose(purchase, []byte("order 17")))))
	}
	cheaper := purchase
	cheaper.Amount--
	return []vector{
		good("a memo", encode(&purchase, enclosed(alice)), fields{"memo": hex.EncodeToString([]byte("order 17"))}),
		good("no memo", encode(&purchase, new(longBytes)), fields{"memo": ""}),
		bad("moved to another payment", encode(&cheaper, enclosed(alice)), "unreadable"),
		bad("cut short", encode(&purchase, new((*enclosed(alice))[:47])), "unreadable"),
		bad("not the payer's", encode(&purchase, enclosed(bob)), "forged"),
	}
}

func readEnclosure(t *testing.T, input string) (fields, error) {
	var p slip.Payment
	var enclosure longBytes
	must(decode(input, &p, &enclosure))
	memo, err := seal.NewOpener(home, bob).OpenEnclosure(p, enclosure)
	if err == nil {
		own, again := try.Value(seal.NewSealer(home, alice).OpenOwnEnclosure(p, enclosure)), try.Value(seal.NewSealer(home, alice).Enclose(p, memo))
		if !bytes.Equal(own, memo) || !bytes.Equal(again, enclosure) {
			t.Errorf("Alice reads %q, and encloses it as %x", own, again)
		}
	}
	return fields{"memo": hex.EncodeToString(memo)}, err
}

func offerLinks() []vector {
	link := offerlink.Link{Treasury: trustedTreasury, Maker: bob.Address(), Offer: sliptest.Offer}
	input := func(text string) string { return encode(new(longBytes(text))) }
	text, read := link.String(), fields{"link": encode(&link)}
	return []vector{
		good("a link", input(text), read),
		good("in a page", input(link.In("https://example.org/wallet")), read),
		bad("cut short", input(text[:len(text)-1]), "malformed"),
		bad("with a letter changed", input(strings.Replace(text, "AAAA", "AABA", 1)), "malformed"),
	}
}

func readOfferLink(_ *testing.T, input string) (fields, error) {
	var text longBytes
	must(decode(input, &text))
	link, err := offerlink.Parse(string(text))
	if err != nil {
		return nil, err
	}
	return fields{"link": encode(link)}, nil
}

var trustedTreasury, someTerms = format.Hash{1, 31: 2}, format.Hash{3}

func sources() []vector {
	id := func(treasury format.Hash) string {
		return keyed.Source{Treasury: treasury, Ref: sliptest.Ref}.ID(home, alice, someTerms)
	}
	input := func(id string, terms format.Hash) string { return encode(new(longBytes(id)), &terms, &trustedTreasury) }
	from := func(treasury format.Hash) fields {
		return fields{"treasury": treasury.String(), "ref": sliptest.Ref.String()}
	}
	return []vector{
		good("from a treasury", input(id(trustedTreasury), someTerms), from(trustedTreasury)),
		good("from the own balance", input(id(format.Hash{}), someTerms), from(format.Hash{})),
		bad("for another payment", input(id(trustedTreasury), format.Hash{4}), "other_payment"),
		bad("from a treasury that begins alike", input(id(format.Hash{1}), someTerms), "other_payment"),
		bad("from a treasury that is not trusted", input(id(format.Hash{5}), someTerms), "other_treasury"),
		bad("in upper case", input("nrpay2."+strings.ToUpper(id(trustedTreasury)[7:]), someTerms), "malformed"),
	}
}

func readSource(_ *testing.T, input string) (fields, error) {
	var id longBytes
	var terms, treasury format.Hash
	must(decode(input, &id, &terms, &treasury))
	source, err := keyed.SourceOf(home, alice, string(id), terms, []format.Hash{treasury})
	return fields{"treasury": source.Treasury.String(), "ref": source.Ref.String()}, err
}

// reasons goes as far as the first number that has no words.
func reasons() []vector {
	all := []vector{bad("past a byte", "8002", "malformed")}
	for reason, known := slip.None, true; known; reason++ {
		all = append(all, good(fmt.Sprint(uint8(reason)), encode(&reason), fields{"words": reason.String()}))
		known = !strings.HasPrefix(reason.String(), "reason ")
	}
	return all
}

func readReason(_ *testing.T, input string) (fields, error) {
	var reason slip.Reason
	err := decode(input, &reason)
	return fields{"words": reason.String()}, err
}

func bindings() []vector {
	to := func(name string, treasury format.Hash) vector {
		binding := keyed.Source{Treasury: treasury, Ref: sliptest.Ref}.Bind(bob.Address(), someTerms)
		return good(name, encode(binding), fields{"treasury": treasury.String(), "ref": sliptest.Ref.String()})
	}
	own := to("to the own balance", format.Hash{})
	return []vector{to("to a treasury", trustedTreasury), own, bad("with a treasury of zeros", own.Input+format.Hash{}.String(), "malformed")}
}

func readBinding(_ *testing.T, input string) (fields, error) {
	var binding keyed.Binding
	err := decode(input, &binding)
	return fields{"treasury": binding.Treasury.String(), "ref": slip.Ref(binding.Note[:]).String()}, err
}
