# The time that `make test` takes

`make test` must finish in ten minutes on two cores, in a fresh clone with empty caches. It had reached 586 s, and tests were still being added.

## Where the time went

We ran each step alone with empty caches, on a busy machine, and counted CPU seconds. Half of them went on compiling and linting.

| Step | CPU seconds | What changed |
|---|---|---|
| Building the binary | 211 | 189, since the compiler collects no garbage below 800 MiB |
| Building Go's tests | 128 | The same setting |
| Building staticcheck | 87 | 38. `go tool` ignores `GOFLAGS`, so it compiled the standard library a second time. `go run` does not |
| Running staticcheck and vet | 106 | |
| Running Go's tests | 343 | |
| The SDK's tests | 176 | 145, since files share a process. Three random comparisons with Go are also shorter, and run longer than before in `make test-long` |
| The short audit | 86 | |
| Examples, console, other linters, installs and SQLite | 165 | |

No fault test changed.

## How many jobs

We then ran four fresh clones at once on one machine, each on its own two cores, and stopped them at 620 s. The long audit ran beside
them, so all were slower than they would be alone. This is one run of each.

| | Finished | Cores in use |
|---|---|---|
| Before, with 2 jobs | No. The examples and staticcheck were still to run | 87% |
| After, with 2 jobs | No. The examples were running | 88% |
| After, with 3 jobs | No | 89% |
| After, with 4 jobs | In 611 s | 95% |

From the CPU that it still needed, we estimate that the first would have taken 740 s. So `make test` now runs two more jobs than it has cores.
The cores are then nearly full, and any further gain must come from using less CPU.

## What we left

- One program could run vet's analyzers and staticcheck's in one pass, which might save 30 CPU seconds. Some of vet's need files that staticcheck does not give them. Reasoned, not tried.
- The simulator's tests take 46 CPU seconds, and their profile is flat.
- Compiling staticcheck without optimization saved 6 CPU seconds, and would slow its run.
