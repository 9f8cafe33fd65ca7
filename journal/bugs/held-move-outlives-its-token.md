# A held move was made after its token had been revoked

**Who found it.** An independent test of the holds after a restore, by a model, from reading. No release has it.

**How it showed.** A queued move returned before the create of its record, and was held. The operator revoked its user's tokens. When the record came back, it was moved all the same, to a space with other readers.

**Cause.** A held move is released under the rights that its token had when it was held, and nothing asked about revocations.

**Fix.** The node that releases a held edit asks whether its subject's tokens have been revoked since it was held. If so it moves nothing, and the edit is rejected as `forbidden` and kept, so an admin can still apply it.
The token's own date is not kept, and is not needed: it was valid at the hold, so any later cutoff covers it.

Other held edits are still released, as the guide to rules says. They were delivered under a valid token, as applied ones were, and a revocation is most often for a lost tablet whose work is wanted.

**Test.** `TestAHeldMoveIsNotMadeOnceItsTokenHasBeenRevoked` in `internal/ops/backup`.

**Cost.** An honest move of a user whose tokens are revoked needs a retry. The withdrawal of a signing key is not noticed, since the edit does not name its key.
