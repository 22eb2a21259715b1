# Warning before the disk is full

The warning came at four reserves of free space, 16 GiB, and writes stop at one. At 300,000 writes a second the
12 GiB between them last under 4 minutes, whatever the disk's size.

| Option | Result |
|---|---|
| A share of the disk | Still no bound on the time, and a permanent warning for a large disk in a steady state |
| `predict_linear` in the alert rule | Not in `status` or the log. A regression also takes one large allocation for a trend |
| The replica extrapolates (chosen) | One source for the log, `status` and the alert |

The replica samples the free space every 10 s, keeps 10 minutes, and takes the lower of the rates in the two halves.
In the unit test, a single allocation of 300 GB out of 1 TB raises no warning, and 100 MB/s raises one 163 minutes
ahead. The warning starts below 4 hours and ends above 6.

The forecast does not know about retention limits. It can warn while a log grows towards its limit, or during a merge
that writes for more than 5 minutes. It has not been run against a disk that filled over hours.
