# A tab with a dead URL kept every other tab offline

**Found by** an independent test of devices.

**How it showed.** A newer tab with a working URL stayed `offline` beside an older one whose URL led nowhere.

**Cause.** A tab gave up the connection's lock only when a server refused it.

**Fix.** Tabs tell each other their URLs. One that gets no Welcome gives way if another has different ones. To give way after every failure would have had each tab try in turn during an outage.

**Test.** [tabs.test.ts](../../js/client/test/tabs.test.ts).

**Cost.** None.
