# A checkpoint could be labelled with too low a view

- **Found by:** A review of a204583, by reading.
- **Symptom:** Not seen. A replica that restarts during a view change or a recovery can label entries with an earlier
  view than the one that committed them.
- **Cause:** A sync marker stores the commit point without its view.
- **Fix:** None, since no loss follows. A majority has promised the later view, so at most f replicas still act in the
  earlier one, and they commit nothing. Every later view change includes a log of the later view. By the code, a
  recovering replica that takes such entries and then copies from the deposed leader could stop as `diverged` until its
  restart; that remains open.
- **Cost:** None.
- **Test:** None.
- **Tried without success:** A higher label was rejected by reading: a replay drops a log whose last normal view is
  below its checkpoint's.
