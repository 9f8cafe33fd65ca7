# By default, tokens and records crossed the network in the clear

**Found by** an independent reading of the documents.

**How it showed.** A node with only `--auth-key` listens on every address, and served plain http there. This was read in the code and the guide.

**Cause.** TLS between nodes had to be set up or waived, and TLS for devices did not.

**Fix.** Beyond loopback, `serve` needs `--tls-cert` or `--tls-proxy`. That holds under `--no-auth` too, since the records are the same.

**Test.** [settings.txtar](../../internal/ops/cli/testdata/settings.txtar).

**Cost.** A node behind a proxy does not start after the upgrade until it has `--tls-proxy`, or `SHAPESHIFT_TLS_PROXY=true`.
