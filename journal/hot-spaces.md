# One busy space on several cores

One goroutine decides a space. In `hot-crew-merging.yaml` it was busy for 11.1 s of the 11.3 s that the crew took to sync, and 7.7 s of that went on the heads of single fields.
Those have nothing in common, so other goroutines now resolve them ahead. That left it 3.8 s, on a shared machine.
