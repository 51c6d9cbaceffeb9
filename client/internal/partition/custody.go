package partition

import (
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
)

// mustNameRecovery reports whether the writer has a recovery key that the chain has yet to name.
func (w *Writer) mustNameRecovery() bool {
	return w.options.Recovery != format.Address{} && api.ExtrasOf(w.Tip()).Custody == format.Custody{}
}

// checkRecovery stops a writer that would join without a recovery key, or whose recovery key the chain cannot take.
func (w *Writer) checkRecovery() {
	named := api.ExtrasOf(w.Tip()).Custody.Recovery
	switch wanted := w.options.Recovery; {
	case wanted == format.Address{} && w.Account() != nil && w.Tip().Number == 0:
		w.Core.Stop(api.Invalid(errors.New("joining an account needs WriterOptions.Recovery, or a thief of the desk's key could name the recovery key")))
	case wanted == format.Address{}:
	case w.Account() == nil:
		w.Core.Stop(api.Invalid(errors.New("only a desk's chain can have a recovery key")))
	case named != format.Address{} && named != wanted:
		w.Core.Stop(api.Invalid(errors.New("the desk's chain names another recovery key, and that cannot be changed")))
	}
}

// nextCustody returns the custody of the transition after the tip.
func (w *Writer) nextCustody() format.Custody {
	if w.mustNameRecovery() {
		return format.Custody{Recovery: w.options.Recovery}
	}
	return api.ExtrasOf(w.Tip()).Custody
}
