# A short hold makes an old closed hold count as recently closed (open)

- **Found by:** A tester model, in the forced expiry during `NOSPACE`.
- **Symptom:** An old hold closed, and 1,400 writes later another opened and closed. With a limit and a batch age of 100
  each, 67,400 request IDs stayed instead of 200.
- **Cause:** `ClosedPins` merges closings whose positions agree in 6 leading bits, and keeps the oldest opening and the
  newest closing. So a closing can count as later by up to 1/32 of the log's length. The 64 longest holds are now exact,
  which covers the reported case.
- **Why it is open:** No fix was tried; finer steps near the tail were proposed. The error only keeps IDs longer.
  `docs/deduplication.md` states the bound. It widens the known issue of a hold that has just closed.
- **Test:** `KnownIssueManyOldHoldsThatHaveJustClosedKeepLaterIds` is the expected failure of that known issue.
  This variant has no test of its own.
