# The check of ordinary use

The figures are being taken.
