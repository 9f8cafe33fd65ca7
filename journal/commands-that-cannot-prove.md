# A command that cannot prove its result

## An erasure after a loss
