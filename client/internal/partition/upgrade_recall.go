package partition

// errEarlierPayment refuses the recall of a payment that a release before tellers made, even if a desk passed it on after the upgrade.
// It was final when it was made, and no teller can see that its payee used its key under such a release.
const errEarlierPayment = finalPayment("an earlier release made this payment, so it is final")
