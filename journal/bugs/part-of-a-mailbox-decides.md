# The start of a mailbox was taken for all of it

**Found by** models testing the clients and the tellers.

**How it showed.** Behind 200 KB of anyone's messages, TypeScript's `seen` let a purchase be paid twice, and `payRequest` called a paid request refused. Go bound an id to a treasury that lacked the money, behind 3 MB or after an old device had consumed the advices.

**Cause.** Looks stop early, so that junk cannot stop payments. Three callers took what such a look had not seen for what had not happened.

**Fix.** A partial look shows only what did happen. In TypeScript it is `History.skim`, whose type says so. `seen` reads on. A request's refusal is believed only after a whole look. An id is bound at once only if a whole look shows a source that covers it, or there is no choice. Otherwise the tellers are asked, and nothing is bound while a silent one may have the money. `seen` also counts payments from the key's own balance now. [The options](../whole-looks.md).

**A fault of the first fix.** It asked only the tellers that a balance would ask. A model testing it showed wages that waited for another one. Now every usable treasury is asked.

**Tests.** `client/whole_looks_test.go`, for both languages.

**Cost.** A payment with `seen`, and a refused request, read the whole mailbox. An overdraft with several sources takes an inquiry, and up to 5 s if a teller is down.

**What is left.** With a full mailbox no look is whole, since advices are missing from it. `seen` then misses those payments, TypeScript can take an old refusal of a request for a new one, and Go uses up the request's tries.
