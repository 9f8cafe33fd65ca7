# The scripts of earlier bugs, played again

One script could no longer be played, because of [a refusal that came too early](../former-stores-and-founding.md#founding-a-cluster-unasked).
