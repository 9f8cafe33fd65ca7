# Uploads that overlap

**Decision.** A device numbers its uploads, and sends the bytes of each file directly behind those of the last. The node answers each piece as it reads it, stores up to 64 files at once, and sends each outcome when it has it.

## The problem

200 photos of 8 kB took 38 s on a link of 60 ms with no limit on bandwidth. Each waited a round trip to hear where to begin, one or two for its bytes, and for two commits, a write to the store and a commit on the device.

## Options

| Option | Result |
|---|---|
| A small file goes whole with its request, which is answered when it is stored | Reasoned. The window sizes itself by how long answers take, so it would take the store's time for a queue, and never grow. And a whole file is too large a piece for a slow link |
| New calls that claim and confirm lists of files | Reasoned. They need a gate, and a leader already puts the work that waits for a space in one transaction |
| Several sockets | Reasoned. Each has a handshake and a window of its own, so their queues add up in front of the edits |
| **Answer pieces at once, and outcomes later** | Chosen. It serves files of any size, and nodes send each other nothing new |

A numbered upload begins at offset 0 without asking. If the server has a part of the file, the outcome says so a round trip later, and the device continues in the old way.
It also uses that way after a connection has failed, until a file is stored. Otherwise a link that carries less than a window might carry only bytes that the server has.

## Figures

These are for `photos-uploaded`, on a busy machine. The edits alone take 0.55 s.

| Change | Time | The nodes' CPU |
|---|---|---|
| Before | 38.6 s | 6.7 s |
| Overlapping uploads, and one commit on the device for the files of 20 ms | 1.4 to 1.6 s | 0.5 s |
| The socket opens beside the backlog, and small files are read ahead | 1.4 to 1.5 s | 0.7 s |

We expected 0.4 s from the last row. A trace shows that it does start the first file 0.15 s sooner, and keeps the window full. But the store then holds the files up, with three syncs for each on a shared disk.
The floor is about 1.15 s: the window doubles from 4 kB each round trip, as TCP's does, and 1.6 MB take nine of those.
