package tracing

import (
	"cmp"
	"errors"
	"fmt"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A wallet's decisions are TypeScript's too. testdata/vectors/outcomes.json holds both clients to them.

// decisionIn returns what a movement says of the order, the offer or the take that made it. A payment has KindPlain.
// The outcome is InDoubt if the movement is no verdict.
func decisionIn(m *movement.Movement) (api.Kind, api.Outcome) {
	switch {
	case m.Kind == movement.Paid:
		return api.KindPlain, api.Saved
	case m.Kind == movement.Offered:
		return api.KindOffer, api.Saved
	case m.Kind == movement.Gave:
		return api.KindTake, api.Saved
	case m.Kind != movement.Refused:
		return api.KindPlain, api.InDoubt
	case m.Trade == nil:
		return api.KindPlain, api.Refused
	case m.Trade.Taker:
		return api.KindTake, api.Refused
	}
	return api.KindOffer, api.Refused
}

func isVerdict(m *movement.Movement) bool {
	_, outcome := decisionIn(m)
	return outcome != api.InDoubt
}

// MadeNone is why the cancel of an id that was never an offer's is refused.
const MadeNone = "this key has made none under that id"

// WhyNoOffer returns why a wallet's cancel by id is refused, or "". Its teller has found no open offer, and has closed
// the Ref if that had no verdict. With unused, only a cancel has bound the id.
func WhyNoOffer(kind api.Kind, made, unused bool) string {
	switch {
	case !made && unused:
		return MadeNone
	case made && kind != api.KindOffer:
		return "the id is that of a take or a payment, which stands"
	}
	return ""
}

var errTakeBeforeRecovery = errors.New("the take is from before the network's recovery, which may have lost it " +
	"or its answer: the next close names any money that is missing")

// VerdictOnTake returns the outcome of a desk's take that has committed. With no ending it is in doubt, for any cause.
// A teller answers only once, so its silence is no fault if the last recovery came after the take.
func VerdictOnTake(sent api.Result, ending *money.Ending, cause error, recovered slip.Time) api.Result {
	cause = cmp.Or(cause, api.ErrTellerSilent)
	old := recovered != 0 && (api.StandsIn(sent.NoteID) || slip.At(sent.NoteID.Time()) <= recovered)
	switch {
	case ending == nil && old && errors.Is(cause, api.ErrTellerSilent):
		sent.Outcome, sent.Err = api.InDoubt, fmt.Errorf("%w: %w", api.ErrInDoubt, errTakeBeforeRecovery)
	case ending == nil:
		sent.Outcome = api.InDoubt
		sent.Err = fmt.Errorf("%w: the take is sent, and its answer has yet to come: %w", api.ErrInDoubt, cause)
	case ending.Reason != slip.Filled:
		sent.Outcome, sent.Err = api.Refused, api.RefusalError(sent.NoteID, ending.Reason).Err
	}
	return sent
}
