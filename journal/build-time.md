# Build time

## Problem

CI must finish in 90 minutes on 2 cores, and the demo compiles the binary before it shows anything.
The first cold builds, of about 290 files, took these CPU times:

| Build | CPU minutes |
|---|---|
| Release, the binary | 22.5 |
| Release, tests and benchmarks on top | 10.8 |
| ASan and UBSan, everything | 38.1 |

With clang-tidy (45 CPU minutes for the whole tree), TSan, the fuzzers and the test that builds a fresh
clone, compiling alone would have used the whole limit. Every figure here comes from a 32-core machine
with a load average of 25 to 80, and the tree grew between measurements, so compare ratios only.

## What was tried

**Compiling fmt once.** Debian has no static fmt, so the project began with the header-only mode. That
instantiates and optimizes the whole formatter in each file that builds an `Error`.

| File, GCC -O3 | Header-only | Compiled once |
|---|---|---|
| `disk/file_util.cc` | 5.0 s | 2.0 s |
| `cli/key_command.cc` | 6.7 s | 4.9 s |
| `protocol/commit/follower.cc` | 3.9 s | 3.1 s |

The change moved GCC's inlining, and three more of its flow-based warnings then fired inside
`std::string`, `std::variant` and fmt. They are off.

**Precompiled headers**, for the sanitizer presets only: clang-tidy reads the release build's commands
and cannot load GCC's format, and one build should still find missing includes. Not measured alone.
With both changes and without the benchmarks, two incremental runs that together built the ASan preset
summed to 25 CPU minutes, and 17 for TSan.

**CLI11 in one file.** That file takes 15 s. Subcommands see a narrow wrapper instead.

**Sharding.** The simulator's scenarios take 30 s in the release build and 394 s under ASan, in
one process. Each test program now runs as 8 shards. TSan skips the simulator, which has one thread.

**Unity builds** came [later](#one-queue-and-groups-of-sources). We wrongly assumed that names in anonymous namespaces
would have to be unique in a directory.

The fuzzers and the clone test each need another full build, so `.ci/run` skips them, and says so, on a
machine with fewer than 8 jobs. There clang-tidy covers `src` only.

## Idle cores in CI

On 32 cores the stages ran one after another: lint 265 s, the model 42, release 269, ASan 438, TSan about 355, and the slow
tests 298. For about 1,050 s of that, most cores were idle: 610 s of cluster tests on 6 workers, the slow tests, and 135 s in which
two shards of the ASan scenarios ran alone. Those scenarios are 15 times slower than in the release build, with a flat profile.

Lint, the model, fuzzing, and the sanitizers' builds and unit tests now run at a lower priority beside the release's tests and the
slow tests. Cluster tests have 8 workers. The sanitizers' cluster tests and the million-command tests still have the machine to
themselves, since they have the least margin. A small machine runs everything in sequence.

## One queue, and groups of sources

At release 0.3.0, with 545 sources, CI took 38 minutes on 32 cores. These are single runs of each stage on 3 or 4 jobs, at load
averages of about 40, which inflate them.

| Stage | Minutes |
|---|---|
| Release build | 107 summed over its jobs, and 46 more for the fresh clone |
| clang-tidy, in groups | 75 of CPU time |
| ASan build, in groups | 41 of CPU time |
| ASan scenarios | 24 for 18 of the 29 shards. One scenario takes 199 s |
| Fuzzers, in groups | 27 of CPU time |
| TSan's binary, in groups | 13 of CPU time |
| Process tests, summed over workers | Release 50 without the million-command tests, ASan 22, TSan 26 |

That predicts 12 minutes for the stages that saturate the cores, 6 for the process tests on 16 workers, and 3 for the exclusive
tests. The ungrouped stages were not measured again, so the gain of grouping alone is unknown.

The first whole run shared the machine with other builds, and took 1,908 s: 1,124 s before the process tests, 649 s for
their queue and 135 s for the exclusive tests. With 16 workers, event loops waited up to 395 ms for a core, and
`test_execution_under_load_survives_view_changes_and_a_restart` failed under AddressSanitizer: its replicas were not all
ready within 60 s. It passed 3 of 3 times at a load average of about 40. The test is unchanged, and the queue has 12
workers, where the earlier schedule had 8.

**Groups.** `scripts/source_groups.py` keeps two sources apart if one mentions a name that is local to the other, so nothing had
to be renamed. It turns the binary's 353 sources into about 50 translation units. Its one miss in a build was a `-Wshadow` against
another member's header, so only the release build has that warning now. If a group fails, the build and clang-tidy process
the sources separately: a miss costs time, and does not change the result. In a group, `misc-unused-using-decls` can miss a
declaration that a later member uses. The release build has no groups, because they would change the shipped code.

**One queue.** The binary's path is a constant of the test harness, so one pytest process serves one preset. `tests/runner` starts
a process for each batch of about 30 s. A test uses about one core. A network namespace for each batch would have lifted the limit
on ports, but would hide core reservations, so that every cluster polled on the same cores. There are now 27 port ranges instead.

**Mutations.** A scratch build and its baseline would cost more than the release build. Linking one patched object ahead of the
finished libraries takes about 25 s for each patch, seeds included.

**Two cores.** The sum above is far beyond 90 minutes there, so with fewer than 4 jobs CI omits the sanitizers and clang-tidy, and
says so. The rest has not been timed on 2 cores.
