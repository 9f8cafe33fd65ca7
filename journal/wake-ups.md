# What waking up costs a node

## The problem

On 30 real nodes of four cores, 40,000 live edits a second took 830 µs each, and Go's profiles showed only 719. The profiler does not see Go's monitor thread, nor much of a switch between threads.
`/proc/PID/task/*/schedstat` does. On three nodes with 700 edits a second each, on a busy virtual machine, an edit made 11 switches. The monitor made five of them, and took 150 of 980 µs.

## The monitor

The monitor takes a core back from a goroutine that is stuck in a system call. It looks every 20 µs, and slows down only after 50 looks that have found nothing to do.
It sleeps while all cores are idle, and the next system call wakes it at full speed. A node with live edits goes idle and then syncs its log 200 times a second.

| Option | Result |
|---|---|
| A millisecond of timer slack on every thread | Saves most, but [eight cores then do the work of two](idle-cores.md#timer-slack) |
| Hide the calls on peers' sockets from the scheduler, as those of devices are | Not built. The syncs alone would wake it as often, and they must give up their core |
| Write the monitor's `timerslack_ns` in `/proc` | It needs `CAP_SYS_NICE`, which containers lack. We used it for trials: 100 and 300 µs saved little, and a millisecond saved two thirds of the monitor's time |
| Send the monitor a signal whose handler sets its slack | Not built. It needs assembly for each processor |
| **Give every thread a millisecond, and have goroutines take it from each thread that they run on** | Built. The monitor is then the only busy thread that keeps it |

The monitor now notices a blocked call within 2 ms. It used to take between 40 µs and 20 ms, and the longer when every core was busy, which is when that matters (by reading the runtime).
