# An earlier program skipped acknowledged writes

Found by a tester model. After a return to a program that lacked one command, the replay skipped each batch with that
command, and the cluster served without its writes.

**Cause.** A batch that a replica could not decode committed without effect, also in a replay.

**Fix.** Every replica decodes a proxy's batch on arrival, and drops it if it has an unknown command or version. So such
a batch in a log was accepted by another program, and the replica stops with an error that names the index. Stopping
alone would have let one bad batch from a proxy halt the cluster for good. Cost: the ordering thread decodes each
command once more.

Batches of versions 2 and 3 are still skipped, because existing logs may hold ones that never had an effect.

**Tests.** `UnknownCommandTest`, `Scenario.BatchWithAnUnknownCommandEntersNoLog`.
