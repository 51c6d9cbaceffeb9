package workload

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// A Kind says who sends a note to whom.
type Kind uint8

// The kinds of note. The first is a direct note, and the others are outputs.
const (
	WalletToDesk Kind = iota
	DeskToWallet
	DeskToDesk
	WalletPays  // from a shopper to a desk
	WalletTakes // a backed shopper buys from a desk's offer
)

// LeastTake is the smallest amount that buys something from an offer.
const LeastTake = 2

// A Request is the notes that one sender offers at one moment.
type Request struct {
	Due   time.Duration // since the clock started; 0 in a closed loop
	Kind  Kind
	From  int // a wallet, a shopper or a desk
	Notes []Note
	// Of a purchase:
	Dropped bool // its answer is lost, and it is repeated
	Rival   *int // the shop of a second purchase with the same money
}

// A Note is one planned note.
type Note struct {
	To        int // a desk or a wallet
	Bytes     int
	Duplicate bool // also goes through a second operator
	Late      bool // goes again after LateDuplicates.After
}

// weights draws an index in proportion to its weight. It holds running sums.
type weights []float64

func newWeights(n int, weight func(int) float64) weights {
	sums, sum := make(weights, n), 0.0
	for i := range sums {
		sum += weight(i)
		sums[i] = sum
	}
	return sums
}

// zipf stands in for rand.Zipf, which takes no exponent of 1 or less.
func zipf(n int, exponent float64) weights {
	return newWeights(n, func(i int) float64 { return popularity(i, exponent) })
}

func popularity(rank int, exponent float64) float64 { return math.Pow(float64(rank+1), -exponent) }

func (w weights) draw(r *rand.Rand) int {
	x := r.Float64() * w[len(w)-1]
	return sort.Search(len(w)-1, func(i int) bool { return w[i] > x })
}

// A Plan holds a workload's distributions. Goroutines may share it.
type Plan struct {
	*Workload
	kinds, sizes, desks, wallets weights
}

// Plan prepares the workload's traffic.
func (w *Workload) Plan() *Plan {
	shares := []float64{w.Mix.WalletToDesk, w.Mix.DeskToWallet, w.Mix.DeskToDesk, w.Mix.WalletPays, w.Mix.WalletTakes}
	return &Plan{
		Workload: w,
		kinds:    newWeights(len(shares), func(k int) float64 { return shares[k] / float64(w.batch(Kind(k))) }),
		sizes:    newWeights(len(w.Payloads), func(i int) float64 { return w.Payloads[i].Weight }),
		desks:    zipf(w.Desks, w.DeskZipf),
		wallets:  zipf(w.Wallets, w.WalletZipf),
	}
}

func (w *Workload) batch(k Kind) int {
	switch k {
	case WalletToDesk:
		return w.NotesPerRequest
	case WalletPays, WalletTakes:
		return 1
	}
	return w.DeskNotesPerRequest
}

// A Source is one seeded stream of draws from a Plan, for one goroutine.
type Source struct {
	*rand.Rand
	plan *Plan
	hot  int
}

// Source returns the stream with this number.
func (p *Plan) Source(stream uint64) *Source {
	return &Source{Rand: p.Rand(stream), plan: p}
}

// Wallet draws a wallet by popularity.
func (s *Source) Wallet() int { return s.plan.wallets.draw(s.Rand) }

// Bytes draws a payload's size.
func (s *Source) Bytes() int { return s.plan.Payloads[s.plan.sizes.draw(s.Rand)].Bytes }

// Desk draws a desk by popularity.
func (s *Source) Desk() int {
	switch desk := s.plan.desks.draw(s.Rand); desk {
	case 0:
		return s.hot
	case s.hot:
		return 0
	default:
		return desk
	}
}

// Request draws the next request, with no due time.
func (s *Source) Request() Request {
	w := s.plan
	r := Request{Kind: Kind(w.kinds.draw(s.Rand))}
	switch r.Kind {
	case WalletToDesk:
		r.From = s.Wallet()
	case WalletPays:
		r.From = s.IntN(w.Shoppers)
	case WalletTakes:
		r.From = w.Unbacked() + s.IntN(w.Shoppers-w.Unbacked())
	default:
		r.From = s.Desk()
	}
	r.Notes = make([]Note, w.batch(r.Kind))
	for i := range r.Notes {
		r.Notes[i] = s.note(r)
	}
	if r.Kind == WalletPays || r.Kind == WalletTakes {
		s.addMishap(&r)
	}
	return r
}

// Faultless is Request without duplicates, lost answers or double spends.
func (s *Source) Faultless() Request {
	r := s.Request()
	r.Dropped, r.Rival = false, nil
	for i := range r.Notes {
		r.Notes[i].Duplicate, r.Notes[i].Late = false, false
	}
	return r
}

// addMishap draws nothing for a workload that has none, so that a seed gives it the same traffic as ever.
func (s *Source) addMishap(r *Request) {
	w := s.plan
	if w.Money != nil && r.Kind == WalletPays && s.Float64() < w.Money.TwiceShare && r.From >= w.Unbacked() {
		r.Rival = new(s.deskOtherThan(r.Notes[0].To))
	} else if w.Visits != nil {
		r.Dropped = s.Float64() < w.Visits.DropShare
	}
}

func (s *Source) deskOtherThan(taken int) int {
	for {
		if desk := s.Desk(); desk != taken {
			return desk
		}
	}
}

// Employers draws the different desks that pay a shopper before the clock starts, by popularity.
func (s *Source) Employers(count int) []int {
	var drawn []int
	for len(drawn) < count {
		desk := s.Desk()
		if slices.Contains(drawn, desk) { // drawing until it is new could take for ever, under a steep skew
			desk = newWeights(s.plan.Desks, func(i int) float64 {
				if slices.Contains(drawn, i) {
					return 0
				}
				return popularity(i, s.plan.DeskZipf)
			}).draw(s.Rand)
		}
		drawn = append(drawn, desk)
	}
	return drawn
}

func (s *Source) note(r Request) Note {
	n := Note{Bytes: s.Bytes()}
	switch r.Kind {
	case WalletToDesk:
		n.To = s.Desk()
		n.Duplicate = s.Float64() < s.plan.DuplicateShare
		n.Late = s.Float64() < s.plan.LateDuplicates.Share
	case WalletPays, WalletTakes:
		n.To = s.Desk()
	case DeskToWallet:
		n.To = s.Wallet()
	case DeskToDesk:
		n.To = s.deskOtherThan(r.From)
	}
	return n
}

// OpenLoop yields the requests of the workload's rate steps, evenly spaced and in order.
func (s *Source) OpenLoop() iter.Seq[Request] {
	return func(yield func(Request) bool) {
		steps := s.plan.Rate
		for i, step := range steps {
			end := s.plan.Duration
			if i+1 < len(steps) {
				end = min(end, steps[i+1].At)
			}
			s.hot = step.HotDesk
			rate := step.NotesPerS
			for sent := 0.0; sent < float64(end-step.At)*rate; {
				r := s.Request()
				r.Due = (step.At + Seconds(sent/rate)).Duration()
				if !yield(r) {
					return
				}
				sent += float64(len(r.Notes))
			}
		}
	}
}

// Collects reports whether a wallet is among those that come online when paid.
func (w *Workload) Collects(wallet int) bool {
	return rand.New(rand.NewPCG(^w.Seed, uint64(wallet))).Float64() < w.WalletCollectShare
}
