# Commands waited for a paused node, and a backup did so for ever

**Found** by an independent test of replication, by a model. Release 0.3 has it too.

**How it showed.** Given three nodes of which the first was paused, every command waited for 75 s. A backup whose node was paused in the middle of a shard never ended.

**Cause.** The only limit was on an answer's header, and it had to be long, since a sound node may work for a minute. A paused process's kernel keeps its connections open.

**Fix.** A client with several URLs that has waited for 3 s, to send, for a header or for more of a body, asks that node's `/readyz`. If it gets no 200 within 5 s while another node gives one, it ends the try and goes there. A shorter limit on silence was rejected, since it would break slow requests. Behind a load balancer there is no other node to ask, so the body of a backup may also be silent for two minutes at most.

**Tests.** `TestAFrozenNodeIsLeftForOneThatIsReady` and `TestABackupWhoseNodeFreezesFailsAndGoesOnAtAnother` in `internal/ops/admin`.

**Cost.** A request that takes long causes one small request more every 3 s.
