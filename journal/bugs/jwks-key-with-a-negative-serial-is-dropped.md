# A provider's key was dropped for a fault in its certificate

**Found by** an independent test of the services around a node.

**How it showed.** A provider rotated to a key whose certificate had a negative serial number. Every token of that key got 401, and nothing said why.

**Cause.** The library refuses a whole JWK if it cannot parse `x5c` or `x5t`, or if a number has padding, and `parseJWKS` passes over what it refuses.

**Fix.** No certificate is ever checked, so those members are left out before the key is parsed, and padding is trimmed. To let Go accept negative serials would have mended only one of the three faults.

**Test.** `TestAKeyWorksWhateverItsCertificateOrPadding` in [providers_test.go](../../internal/edge/auth/providers_test.go).

**Cost.** None.
