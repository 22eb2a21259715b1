# A state transfer does not finish in one simulator seed

**Open.** The simulator found it, as the only failure of the seeds 101 to 2,000. The seed exceeds the limit on real
time, also one of 280 s.

An empty replica's transfer is interrupted several times by a full disk. After all faults have ended, the others commit
under load, but that replica logs nothing more: neither `transfer_finished` nor an error. I followed it for 1.3 s of
simulated time. Both samples of the stack were in `ArchiveChecker::prepare_trim`, whose listings may be what makes the
run so slow.

I did not find the cause, and do not know whether the transfer is stuck or only slower than the log's growth. Any change
of the schedule moves the seed, so no test shows it.
