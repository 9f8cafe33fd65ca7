# Under the shipped systemd unit, every node was killed as soon as it had work

**Who found it.** An independent test of the operator's tools, by a model. It expanded the unit's own filter with `systemd-analyze`, and started the unchanged binary under that with seccomp.

**How it showed.** Three idle nodes were well. Six seconds after load began, all three died of SIGSYS, with nothing in their logs. Release 0.4 has the bug, and 0.3 does not.

**The cause.** A node that uses over a tenth of its cores calls `mincore`, to find the pages that it may join into huge ones. That call is not in `@system-service`, and the unit had the kernel kill a process at any other call. The unit had never been run under load.

**The fix.** The unit allows `mincore`, and any other call now fails with `EPERM`. So the next such call costs what it was for, and not the cluster.
To read `/proc/self/pagemap` instead would have mended units that are installed already. But that says only which pages of the program have been touched, so its code would no longer be joined. An operator must therefore install the unit again, which the changelog says.

**The test** is `TestTheUnitAllowsTheSystemCallsThatANodeMakesItself`, in [`deploy_test.go`](../../deploy/deploy_test.go). It holds the calls that the source makes by number against the unit. The fix costs nothing.
