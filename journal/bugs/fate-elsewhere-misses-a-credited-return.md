# `fate` in another folder called a returned payment consumed

**Found by.** A model that tested the clients, by reading.

**How it showed.** A desk's payment came back, and was credited. Asked from another state folder, `fate` said `consumed`, with a warning that only the first folder could tell.

**Cause.** The chain records a return by the payment's place among its transition's outputs, and `Find` did not work that place out.

**Fix.** It does, if every output of that transition is a payment with an id.

**Test.** `TestFateFindsTheCreditedReturnOfAnotherFoldersPayment`.

**Left at first.** Other transitions, and direct notes, had only the warning until [a later fix](fate-only-warns-of-a-missed-return.md).

**Cost.** Such a `fate` reads the chain twice.
