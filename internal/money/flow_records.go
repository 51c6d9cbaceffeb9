package money

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Each transition writes its flows as one short page. Now and then the pages are added to the totals, and deleted.
// So the table always adds up to all the member's flows, and the chain tells what each transition added.
const (
	// FlowTable has all those records. The key that is only this letter holds a flowState.
	FlowTable    = "F"
	pagePrefix   = FlowTable + "p"
	totalPrefix  = FlowTable + "t"
	strangersKey = FlowTable + "s"

	maxStrangers = 16 // that are named. A desk that believes anyone must not keep a total for each.
	totalBytes   = 64 // of a total's edit, besides its asset
)

// FoldEvery is how many transitions' pages a writer lets gather.
const FoldEvery = 128

// PageKey holds the flows of one transition.
func PageKey(number uint64) string { return string(binary.AppendUvarint([]byte(pagePrefix), number)) }

func totalKey(c Channel) string {
	return totalPrefix + string([]byte{byte(c.Way)}) + string(c.Party[:]) + c.Asset
}

type flowState struct {
	since    uint64 // the first transition that noted its flows
	unfolded uint64 // the first whose page has not been looked at again
}

func (s *flowState) Code(c *codec.Coder) {
	codec.Uint(c, &s.since)
	codec.Uint(c, &s.unfolded)
}

// FlowsSince returns the first transition that noted its flows, or 0, given the record under FlowTable.
func FlowsSince(record []byte) uint64 {
	var state flowState
	if codec.Decode(record, &state) != nil {
		return 0
	}
	return state.since
}

// RecordFlows writes the flows of a member's transition. It must come once, after the last step.
func (d *Draft) RecordFlows(number, foldEvery uint64) {
	if d.facts.Account == nil {
		return
	}
	if d.facts.isTeller() {
		d.goOnRecording(number)
	}
	state, begun := load[flowState](d, FlowTable)
	if begun {
		d.flowOfTheRest(d.before)
	} else { // all that it had is an earlier release's
		d.flowOfTheRest(nil)
		state = flowState{number, number}
		d.put(FlowTable, &state)
	}
	if d.flowCount == 0 { // such a transition may have to stay small
		return
	}
	flows := d.flows[:d.flowCount]
	d.forgetStrangers(flows)
	if !d.facts.LowDisks && number-state.unfolded >= foldEvery {
		state.unfolded = d.fold(min(state.unfolded, number), min(number, state.unfolded+4*foldEvery))
		d.put(FlowTable, &state)
	}
	d.Change -= d.pageRoom
	d.put(PageKey(number), &page{d.facts.Account, merged(flows)})
}

type strangers []format.Address

func (s *strangers) Code(c *codec.Coder) { codec.List(c, (*[]format.Address)(s), maxStrangers) }

func (d *Draft) forgetStrangers(flows []Flow) {
	var named strangers
	for i := range flows {
		f := &flows[i]
		if f.Way != Deposited || d.facts.PaysOutTo(f.Party) {
			continue
		}
		if named == nil {
			named, _ = load[strangers](d, strangersKey)
		}
		switch {
		case slices.Contains(named, f.Party):
		case len(named) < maxStrangers:
			named = append(named, f.Party)
			d.put(strangersKey, &named)
		default:
			f.Party = format.Address{}
		}
	}
}

// merged sorts flows in place, and adds up those that are alike.
func merged(flows []Flow) []Flow {
	slices.SortFunc(flows, func(a, b Flow) int {
		if a.Asset != b.Asset {
			return strings.Compare(a.Asset, b.Asset)
		}
		return cmp.Or(cmp.Compare(a.Way, b.Way), a.Party.Compare(b.Party), cmp.Compare(a.Number, b.Number))
	})
	kept := flows[:1]
	for _, f := range flows[1:] {
		if last := &kept[len(kept)-1]; last.Channel == f.Channel && last.Number == f.Number {
			last.add(f)
		} else {
			kept = append(kept, f)
		}
	}
	return kept
}

// fold adds the pages in [from, to) to the totals while there is room, and returns where it stopped.
func (d *Draft) fold(from, to uint64) uint64 {
	sums, bytes := map[Channel]*Flow{}, 0
	for ; from < to; from++ {
		key, more := PageKey(from), 0
		flows := FlowsIn(d.facts.Account, key, d.get(key))
		for _, f := range flows {
			more += totalBytes + len(f.Asset)
		}
		if more == 0 || more > paymentRoom.change/2 { // so large a page stays, and counts as it is
			continue
		}
		if d.Change+bytes+more > paymentRoom.change {
			break
		}
		for _, f := range flows {
			sum := sums[f.Channel]
			if sum == nil {
				sum, bytes = new(Flow), bytes+totalBytes+len(f.Asset)
				sums[f.Channel] = sum
			}
			sum.add(f)
		}
		d.set(key, nil)
	}
	for channel, sum := range sums {
		old, _ := load[total](d, totalKey(channel))
		sum.add(Flow(old))
		d.put(totalKey(channel), (*total)(sum))
	}
	return from
}

// FlowsIn returns the flows in a record of the FlowTable. One that only a thief could have written has none.
func FlowsIn(account *format.Account, key string, value []byte) []Flow {
	const partyAt = len(totalPrefix) + 1
	const assetAt = partyAt + len(format.Address{})
	switch {
	case value == nil:
	case strings.HasPrefix(key, pagePrefix):
		if p := (page{account: account}); codec.Decode(value, &p) == nil {
			return p.flows
		}
	case strings.HasPrefix(key, totalPrefix) && len(key) > assetAt:
		t := total{Channel: Channel{Way(key[partyAt-1]), format.Address([]byte(key[partyAt:])), key[assetAt:]}}
		if codec.Decode(value, &t) == nil && t.isValid() {
			return []Flow{Flow(t)}
		}
	}
	return nil
}

func (c *Channel) isValid() bool { return c.Way < ways && ledger.CheckAsset(c.Asset, 1) == nil }

type total Flow

func (t *total) Code(c *codec.Coder) {
	codec.Uint(c, &t.Count)
	(*ledger.Sum)(&t.Sum).Code(c)
}

// A page is in every transition that moves money, so each flow leaves out what it shares with the one before.
type page struct {
	account *format.Account
	flows   []Flow
}

// A flow's first byte is its way, and these.
const (
	newAsset = 8 << iota
	newParty
	hasNumber
	isLong // its count is not 1, or its sum has over 64 bits
)

func (p *page) Code(c *codec.Coder) {
	var last Flow
	codec.Each(c, &p.flows, format.MaxChange, func(c *codec.Coder, f *Flow) {
		head := uint8(f.Way) | flagIf(f.Asset != last.Asset, newAsset) | flagIf(f.Party != last.Party, newParty) |
			flagIf(f.Number > 0, hasNumber) | flagIf(f.Count != 1 || f.Sum.Hi > 0, isLong)
		codec.Uint(c, &head)
		if c.Decoding() {
			*f = Flow{Channel: Channel{Way(head % newAsset), last.Party, last.Asset}, Count: 1}
		}
		if head&newAsset != 0 {
			c.Text(&f.Asset, ledger.MaxAsset)
		}
		if head&newParty != 0 {
			p.codeParty(c, &f.Party)
		}
		if f.Channel != last.Channel {
			last.Number = 0
		}
		if head&hasNumber != 0 {
			f.Number -= last.Number
			codec.Uint(c, &f.Number)
			f.Number += last.Number
		}
		if head&isLong != 0 {
			(*total)(f).Code(c)
		} else {
			codec.Uint(c, &f.Sum.Lo)
		}
		if c.Decoding() && !f.isValid() {
			c.Fail(errors.New("a flow has a bad asset"))
		}
		last = *f
	})
}

func flagIf(holds bool, flag uint8) uint8 {
	if holds {
		return flag
	}
	return 0
}

func (p *page) codeParty(c *codec.Coder, party *format.Address) {
	var place uint16
	if !c.Decoding() {
		place = uint16(p.account.Index(*party) + 1)
	}
	codec.Uint(c, &place)
	switch {
	case place == 0:
		party.Code(c)
	case int(place) > len(p.account.Partitions):
		c.Fail(errors.New("a flow names no member"))
	default:
		*party = p.account.Partitions[place-1]
	}
}
