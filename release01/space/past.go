package space

// stopsBytes is room to note where a few thousand replays have stopped.
const stopsBytes = 1 << 20
