# Time-ordered request IDs without filters

## Problem

Filters take 2.75 bytes an ID: 71 GB for a day at the peak. An ID that contains its time could be found by that time
instead. But the time comes from clients, and deferral must be a function of the log: every replica has to reach the same
verdict on a collision, without a disk read, whether or not it has dropped a filter yet.

## Options

| Who decides which IDs lose their filters | Verdict |
|---|---|
| Each batch's wall time marks the IDs near it (8bd7fb76, never compiled) | A clock value would reach deduplication |
| A running median of the IDs marks them | Repairing one run would need the estimator's state at that position |
| One horizon for all times | A stale filter cannot tell whether its match is older than the horizon |
| The leader logs a period's range of times afterwards, and retires it later | Chosen |

A record stores its ID's time, which a repair can compute again. The leader's sample is only policy, so any entry is safe.
The merge that takes a period to the last tier writes two runs: the IDs in its range, and the outliers. Retiring then only
omits the first from the filter, and a stale match is recognized by its run. If a replica has not split a retired period yet,
it reads the disk to classify a match. So the layout affects speed only. Only the chosen design was built.

A key's older record can outlast its newer one as a cause of collisions. So a run keeps one record for each key and period.
The periods are in the manifest and not in the state hash, like the streams. A restored log's origin covers them.

## Measurements

`dedup_benchmark`, on tmpfs. The machine had a load of 100 to 200 on 32 cores in the last two rows, so elapsed times mean little.
The ordered run has 1% outliers, and periods of 2^24 instead of 2^29.

| IDs | Bytes of filters and block indexes an ID | Of disk | CPU time of a load with stored filters | Without |
|---|---|---|---|---|
| 100 million, random | 3.01, and 2.79 after a load | 43.5 | 1.01, 1.33 s | 1.53, 1.54 s |
| 300 million, random | 2.80 | 43.4 | 1.30, 1.15 s | 4.90, 4.74 s |
| 300 million, ordered | 1.10, and 0.56 after a load and further periods | 48.5 | 0.63, 0.56 s | 3.54, 2.88 s |

The ordered run's merges lagged behind, and so did retirement. The whole process was resident with 0.8 to 0.9 GB in the first
row, 1.3 GB in the second, and 0.9 to 1.3 GB in the third, since its heap never shrinks. So a gain in resident memory was not
shown at this size.

**0.3 bytes is an extrapolation.** Two to three periods and the first keep their filters, which is at most 4.5 GB, and block
indexes take about 0.05 bytes an ID. For a day that is 0.22 bytes, plus 0.03 for each percent of outliers. 45 days would take
about 63 GB and 2,200 periods, if nearly no ID were an outlier. Some loops over runs are linear or quadratic, and were not
measured at that count.

Three real replicas, built with periods of 2^18, took 7 million UUIDv7 IDs while one restarted. Each retired the same
3,655,831. One pipelined client then got the original replies of 5,000 old IDs at 18,000 to 26,000 a second, and committed new IDs
with retired times at 18,000 to 20,000 a second, before and after a restart of the cluster.

## Limits

Nothing undoes a retirement. Periods do not return to a restore from a history alone. `cidrel bench` sends random IDs, so no
run at peak load has used this.
