# Freed state memory served only records of the same size

Found by a tester model. After all accounts with long names were emptied, accounts with shorter names got `NOSPACE`
until a restart.

**Cause.** The arena reused a free block only within its size class.

**Fix.** Once a sixteenth is free, each allocation without a block of its class moves some free blocks to a bitmap,
where neighbors merge, and searches it for a bounded time. Records do not move, so gaps between live records serve only
records that fit. `NOSPACE` still refuses writes that would shrink a full state.

**Test.** `ArenaReuseTest`.
