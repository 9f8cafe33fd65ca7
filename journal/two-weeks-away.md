# Two weeks away

A node of two cores let in one long backlog at a time, and deciding one kept Go from looking at the network. It now lets in six, which yield to all other work.
