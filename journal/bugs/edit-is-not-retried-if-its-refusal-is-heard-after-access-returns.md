# An edit is not retried if its refusal is heard after access has returned

**Found by** an independent test of the core, by a model. Release 0.4 has it too. It is open.

**How it shows.** Ana's token may not write to a space. Her edit is refused, and the link drops before the verdict comes. She reconnects with a token that may write, hears `forbidden` from the receipt, and the SDK does not retry the edit until it next connects or renews its token. The edit is kept and listed. `lab/open/core/edit-is-not-retried-if-its-refusal-is-heard-after-access-returns.mjs` shows it. The Go client was not tried.

**Cause.** The SDK asks which edits a token allows only before a connection and at a renewal.

**Why it is open.** It was found late, and no fix was tried. The link should also ask after such a verdict, once for each token, so that a token which the server reads differently cannot make it retry for ever.
