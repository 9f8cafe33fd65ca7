package wire

// Release is the number of this release, which the server and the Go client report. CONTRIBUTING.md says what else changes with it.
const Release = "0.5.0"
