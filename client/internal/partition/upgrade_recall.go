package partition

// errEarlierPayment refuses the recall of a payment that a release before tellers made, even if a desk passed it on after the upgrade.
// It was final when it was made, and no teller can see that its payee used its key under such a release.
var errEarlierPayment error = earlierPayment{}

type earlierPayment struct{}

func (earlierPayment) Error() string { return "an earlier release made this payment, so it is final" }

// Unwrap gives the reason for which any final payment is refused.
func (earlierPayment) Unwrap() error { return ErrClaimed }
